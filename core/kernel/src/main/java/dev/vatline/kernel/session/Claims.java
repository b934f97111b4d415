package dev.vatline.kernel.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.vat.ObjectStore;
import dev.vatline.wire.Value;
import java.nio.ByteBuffer;

/**
 * Which of the objects that earlier incarnations published the present one has taken up. Calls on the others are passed over.
 * Once one is claimed, it has a row that says how far its calls have been given, until none of those is left.
 */
public record Claims(ObjectStore heap) {
    void leaveUnclaimed(Session session, long object) {
        if (!isUnclaimed(session, object)) {
            heap.put(session.id, session.id, key(SessionRows.UNCLAIMED, object), Value.EMPTY);
            session.unclaimedObjects++;
        }
    }

    boolean isUnclaimed(Session session, long object) {
        return session.unclaimedObjects > 0 && heap.row(session.id, key(SessionRows.UNCLAIMED, object)) != null;
    }

    /** Returns whether it was unclaimed. */
    boolean claim(Session session, long object) {
        boolean wasUnclaimed = isUnclaimed(session, object);
        if (wasUnclaimed) {
            heap.put(session.id, session.id, key(SessionRows.UNCLAIMED, object), null);
            session.unclaimedObjects--;
        }
        return wasUnclaimed;
    }

    /** Whether a call on a claimed object was passed over, and has not been given since. */
    boolean isOwed(Session session, long object, long call) {
        Value row = session.isGoingBack() ? heap.row(session.id, key(SessionRows.CLAIMED, object)) : null;
        return row != null && call > Decoder.whole(row.bytes(), Decoder::name);
    }

    void noteGiven(Session session, long object, long upToCall) {
        Value row = new Value(new Encoder().name(upToCall).finish(), Value.EMPTY.references());
        heap.put(session.id, session.id, key(SessionRows.CLAIMED, object), row);
    }

    /** Removes a page of the rows of {@link #noteGiven}, and returns whether there may be more. */
    boolean forgetSomeProgress(Session session) {
        byte[] from = {SessionRows.CLAIMED};
        byte[] to = {SessionRows.CLAIMED + 1};
        var page = heap.rows(session.id, from, to, LabelWalk.PAGE_ROWS, false);
        page.forEach(row -> heap.put(session.id, session.id, row.key(), null));
        return page.size() == LabelWalk.PAGE_ROWS;
    }

    private static byte[] key(byte kind, long object) {
        return ByteBuffer.allocate(1 + Long.BYTES).put(kind).putLong(object).array();
    }
}
