package dev.vatline.kernel.session;

import dev.vatline.base.Names;
import dev.vatline.kernel.store.Store;
import dev.vatline.wire.session.Event;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Lends clients serial numbers for their names. A busy client has two leases, each enough for the largest request. Most use
 * a few names, so they start with the end of one, and the next incarnation in this kernel goes on where one that has ended stopped.
 */
final class Leases {
    private static final int MOST_SPARES = 16_384;
    private static final int FIRST_SERIALS = 1 << 16;

    /** In place of a second lease. No name has such a serial number. */
    private static final long NO_LEASE = Names.SERIALS;

    /** No saved request has used a serial number of these leases after {@code lastSerial}. */
    record Spare(long lease, long nextLease, long lastSerial) {}

    private final Store store;
    private final Events events;

    /** Only this leader knows them. The next one takes new numbers. */
    private final Deque<Spare> spares = new ArrayDeque<>();

    Leases(Store store, Events events) {
        this.store = store;
        this.events = events;
    }

    /** Gives a new incarnation its leases, which are those that it was {@code lent} before, if any. */
    void lend(Session session, @Nullable Spare lent) {
        Spare spare = lent == null ? spares.poll() : lent;
        if (spare == null) {
            long first = store.takeSerials(FIRST_SERIALS);
            spare = new Spare(first + FIRST_SERIALS - Session.LEASE_SERIALS, NO_LEASE, first - 1);
        }
        session.lease = spare.lease;
        session.nextLease = spare.nextLease;
        session.lastSerial = Math.max(spare.lastSerial, spare.lease - 1);
    }

    /** Tells a new incarnation of its leases. A client takes the first as the sign that it has heard of all its labels. */
    void announce(Session session) {
        int left = leftOfFirst(session);
        if (left > 0) {
            events.add(session, new Event.Lease(session.lastSerial + 1, left));
        }
        if (session.nextLease != NO_LEASE) {
            events.add(session, new Event.Lease(session.nextLease, Session.LEASE_SERIALS));
        }
    }

    /**
     * Follows each request, and lends more if the client may soon need it.
     *
     * @param isAsked whether the request was empty, which is how a client says that it lacks names
     */
    void topUp(Session session, boolean isAsked) {
        if (session.lastSerial >= session.nextLease) {
            session.lease = session.nextLease;
        } else if (session.nextLease != NO_LEASE || !(isAsked || leftOfFirst(session) < FIRST_SERIALS / 2)) {
            return;
        }
        session.nextLease = store.takeSerials(Session.LEASE_SERIALS);
        if (session.labelsFrom == null) {
            events.add(session, new Event.Lease(session.nextLease, Session.LEASE_SERIALS));
        }
    }

    private static int leftOfFirst(Session session) {
        return (int) (session.lease + Session.LEASE_SERIALS - 1 - session.lastSerial);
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
