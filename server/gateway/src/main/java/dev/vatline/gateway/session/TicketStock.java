package dev.vatline.gateway.session;

import dev.vatline.api.Promise;
import dev.vatline.client.Relay;
import dev.vatline.platform.Loop;
import dev.vatline.values.NameHandle;
import dev.vatline.values.References;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.FrontDesk.Ticket;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;

/** One session's new tickets. It asks for a book ahead of need, so that a redirect seldom waits for a commit. */
final class TicketStock {
    private static final long SHELF_NANOS = FrontDesk.TICKET_SHELF_LIFE.toNanos();

    private record Spare(Ticket ticket, long orderedNanos) {}

    private final Relay relay;
    private final Loop loop;
    private final TicketQueue<SharedCall, Ticket> onDemand;
    private final ArrayDeque<Spare> spares = new ArrayDeque<>();
    private boolean isOrdering;

    TicketStock(Relay relay, Loop loop) {
        this.relay = relay;
        this.loop = loop;
        onDemand = new TicketQueue<>(relay, requests -> relay.frontDesk().newTickets(requests.size()));
    }

    /** Gives {@code then} a settled answer, unless the caller has gone. */
    void take(SharedCall call, Consumer<Promise<Ticket>> then) {
        while (!spares.isEmpty() && ageOf(spares.getFirst()) > SHELF_NANOS) {
            spares.removeFirst();
        }
        Spare spare = spares.poll();
        if (!isOrdering && (spares.size() < FrontDesk.BOOK_TICKETS / 2 || ageOf(spares.getLast()) > SHELF_NANOS / 3)) {
            order();
        }
        if (spare == null) {
            onDemand.ask(call, call, then);
        } else {
            then.accept(Promise.of(spare.ticket));
        }
    }

    private long ageOf(Spare spare) {
        return loop.steadyNanos() - spare.orderedNanos;
    }

    private void order() {
        long nowNanos = loop.steadyNanos();
        var tickets = relay.frontDesk().newTickets(FrontDesk.BOOK_TICKETS);
        NameHandle handle = Objects.requireNonNull(References.handleOf(tickets));
        isOrdering = true;
        relay.whenSettled(handle, () -> {
            isOrdering = false;
            if (tickets.succeeded()) {
                tickets.get().forEach(ticket -> spares.add(new Spare(ticket, nowNanos)));
            }
            relay.drop(handle);
        });
    }
}
