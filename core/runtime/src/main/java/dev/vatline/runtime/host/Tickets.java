package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Table;
import dev.vatline.api.Timer;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.FrontDesk.Ticket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** The tickets that one host has given out, and that have not been used. */
record Tickets(Table<Long, Unused> tickets, Hosts hosts) implements Calls.OfTickets, Steps.OfTickets {
    /**
     * What is left of a book.
     *
     * @param pages a bit for each ticket. Format 3 saved none, since each had its own row.
     */
    record Unused(String holder, Timer expiry, Optional<Long> pages) {}

    private static final Duration SHORTEST_LIFETIME = FrontDesk.TICKET_SHELF_LIFE.plusMinutes(1);
    private static final Duration LONGEST_LIFETIME = Duration.ofMinutes(10);

    Promise<List<Ticket>> issue(String holder, int count) {
        if (count < 1 || count > FrontDesk.BOOK_TICKETS) {
            throw new Refusal("a book has from 1 to " + FrontDesk.BOOK_TICKETS + " tickets, not " + count);
        }
        long number = hosts.uniqueId();
        // A ticket stands in for a key, so it stays no longer than one, unless an upload would then have too little
        // time.
        Duration lifetime = Duration.ofMillis(
                Math.clamp(hosts.keyLifetime().toMillis(), SHORTEST_LIFETIME.toMillis(), LONGEST_LIFETIME.toMillis()));
        Timer expiry = hosts.schedule(lifetime, steps -> steps.forgetTicket(number));
        tickets.put(number, new Unused(holder, expiry, Optional.of(-1L >>> (Long.SIZE - count))));
        return Promise.of(IntStream.range(0, count)
                .mapToObj(page -> new Ticket(hosts.ownKernel(), number, page))
                .toList());
    }

    @Override
    public Promise<List<Boolean>> takeTickets(String holder, List<Ticket> used) {
        Map<Long, Long> asked = new LinkedHashMap<>();
        used.forEach(ticket -> asked.merge(ticket.book(), pageOf(ticket), (some, other) -> some | other));
        asked.replaceAll((book, pages) -> take(holder, book, pages));
        Set<Ticket> seen = new HashSet<>();
        List<Boolean> areFirst = new ArrayList<>();
        used.forEach(ticket ->
                areFirst.add((asked.getOrDefault(ticket.book(), 0L) & pageOf(ticket)) != 0 && seen.add(ticket)));
        return Promise.of(areFirst);
    }

    @Override
    public Promise<Boolean> takeTicket(String holder, long number) {
        return Promise.of(take(holder, number, 1) != 0);
    }

    @Override
    public void forgetTicket(long number) {
        tickets.remove(number);
    }

    /** Returns those of a book's pages that were unused. */
    private long take(String holder, long number, long pages) {
        Unused book = tickets.get(number);
        if (book == null || !book.holder.equals(holder)) {
            return 0;
        }
        long unused = book.pages.orElse(1L);
        if ((unused & ~pages) == 0) {
            book.expiry.cancel();
            tickets.remove(number);
        } else {
            tickets.put(number, new Unused(holder, book.expiry, Optional.of(unused & ~pages)));
        }
        return unused & pages;
    }

    /** Its bit, or none if this host gives out no such ticket. */
    private long pageOf(Ticket ticket) {
        boolean isPossible =
                ticket.kernel() == hosts.ownKernel() && ticket.page() >= 0 && ticket.page() < FrontDesk.BOOK_TICKETS;
        return isPossible ? 1L << ticket.page() : 0;
    }
}
