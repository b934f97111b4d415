package dev.vatline.kernel.session;

import dev.vatline.base.Names;
import dev.vatline.kernel.vat.Vats;
import dev.vatline.wire.session.Event;
import java.util.Arrays;
import java.util.List;

/**
 * Goes through a session's labels, a page at a time, as an incarnation begins or ends. Each is left to be claimed, and a new
 * incarnation is told of it. Until the last, no open call is given out or failed, and the client has no lease, so it is not yet ready.
 */
record LabelWalk(Vats vats, SessionRows rows, Claims claims, Events events, Leases leases) {
    static final int PAGE_ROWS = 256;

    private static final byte[] FIRST = SessionRows.labelKey("");

    /** Any earlier walk is given up. */
    void start(Session session) {
        session.labelsFrom = FIRST;
    }

    /** A little mail goes first, since no label can be seen to be unused while there is any. */
    boolean mayGoOn(Session session) {
        long mail = vats.edit(session.id).inbox.length();
        return events.hasRoom(session) && (mail == 0 || mail > PAGE_ROWS);
    }

    void takePage(Session session, byte[] from) {
        if (session.hasClaims && Arrays.equals(from, FIRST) && claims.forgetSomeProgress(session)) {
            return;
        }
        // A call in the inbox does not count as a reference.
        boolean mayRemove = session.hasClaims && vats.edit(session.id).inbox.isEmpty();
        List<Event.Published> page = rows.published(session, from, PAGE_ROWS);
        for (Event.Published each : page) {
            if (mayRemove && rows.isDerivedAndUnused(session, each)) {
                var _ = claims.claim(session, each.object());
                rows.publish(session, each.label(), Names.NONE);
                continue;
            }
            if (session.hasClaims) {
                claims.leaveUnclaimed(session, each.object());
            }
            events.add(session, each);
        }
        if (page.size() == PAGE_ROWS) {
            session.labelsFrom = SessionRows.labelKey(page.getLast().label() + '\0');
        } else {
            session.labelsFrom = null;
            leases.announce(session);
        }
    }
}
