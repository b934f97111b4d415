package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import dev.vatline.api.Timer;
import dev.vatline.values.directory.FrontDesk.Ticket;
import java.time.Duration;

/** The tickets that one host has given out, and that have not been used. */
record Tickets(Table<Long, Unused> tickets, Hosts hosts) implements Calls.OfTickets, Steps.OfTickets {
    record Unused(String holder, Timer expiry) {}

    private static final Duration SHORTEST_LIFETIME = Duration.ofMinutes(1);
    private static final Duration LONGEST_LIFETIME = Duration.ofMinutes(10);

    Promise<Ticket> issue(String holder) {
        long number = hosts.uniqueId();
        // A ticket stands in for a key, so it stays no longer than one, unless an upload would then have too little
        // time.
        Duration lifetime = Duration.ofMillis(
                Math.clamp(hosts.keyLifetime().toMillis(), SHORTEST_LIFETIME.toMillis(), LONGEST_LIFETIME.toMillis()));
        tickets.put(number, new Unused(holder, hosts.schedule(lifetime, steps -> steps.forgetTicket(number))));
        return Promise.of(new Ticket(hosts.ownKernel(), number));
    }

    @Override
    public Promise<Boolean> takeTicket(String holder, long number) {
        Unused ticket = tickets.get(number);
        if (ticket == null || !ticket.holder.equals(holder)) {
            return Promise.of(false);
        }
        ticket.expiry.cancel();
        tickets.remove(number);
        return Promise.of(true);
    }

    @Override
    public void forgetTicket(long number) {
        tickets.remove(number);
    }
}
