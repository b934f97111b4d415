package dev.vatline.kernel.session;

import dev.vatline.kernel.store.Store;
import dev.vatline.wire.session.Event;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Lends clients serial numbers for their names. A client has two leases, each enough for the largest request, and most use
 * a few names of those. So the next incarnation in this kernel goes on where one that has ended stopped.
 */
final class Leases {
    private static final int MOST_SPARES = 16_384;

    /** No saved request has used a serial number of these leases after {@code lastSerial}. */
    private record Spare(long lease, long nextLease, long lastSerial) {}

    private final Store store;
    private final Events events;

    /** Only this leader knows them. The next one takes new numbers. */
    private final Deque<Spare> spares = new ArrayDeque<>();

    Leases(Store store, Events events) {
        this.store = store;
        this.events = events;
    }

    /** Gives a new incarnation its two leases. */
    void lend(Session session) {
        Spare spare = spares.poll();
        if (spare == null) {
            renew(session);
            renew(session);
            session.lastSerial = session.lease - 1;
            return;
        }
        session.lease = spare.lease;
        session.nextLease = spare.nextLease;
        session.lastSerial = Math.max(spare.lastSerial, spare.lease - 1);
        int left = (int) (session.lease + Session.LEASE_SERIALS - 1 - session.lastSerial);
        if (left > 0) {
            events.add(session, new Event.Lease(session.lastSerial + 1, left));
        }
        events.add(session, new Event.Lease(session.nextLease, Session.LEASE_SERIALS));
    }

    void renew(Session session) {
        session.lease = session.nextLease;
        session.nextLease = store.takeSerials(Session.LEASE_SERIALS);
        events.add(session, new Event.Lease(session.nextLease, Session.LEASE_SERIALS));
    }

    /** Takes back what an incarnation that is ending has not used. */
    void takeBack(Session session) {
        if (session.hasIncarnation && session.maker == store.kernel() && spares.size() < MOST_SPARES) {
            spares.add(new Spare(session.lease, session.nextLease, session.lastSerial));
        }
    }

    /** After a restore. The old cluster may have gone on to use them. */
    void forgetSpares() {
        spares.clear();
    }
}
