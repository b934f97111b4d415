package dev.vatline.kernel.session;

import dev.vatline.base.Names;
import dev.vatline.kernel.order.Entry;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.vat.ObjectStore;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.Event;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a session remembers across its incarnations: published objects, and the rows of its {@link IdempotencyKeys}. */
public record SessionRows(ObjectStore heap, Protocol protocol) {
    private static final byte LABEL = 1;
    static final byte ONCE = 2;
    /** When a key of format 3 was last repeated. Such rows are only removed. */
    static final byte REPEATED = 3;

    static final byte UNCLAIMED = 4;
    static final byte CLAIMED = 5;

    /** Only {@link WaitingKeys} has these. */
    static final byte DETOUR = 6;

    private static final byte[] WHEN_ENDED = {7};
    static final byte SWEEP = 8;

    /** The unfinished sum of a key's first request, until its promises have settled. From version 5. */
    static final byte OPEN_SUM = 9;

    void publish(Session session, String label, long object) {
        heap.put(session.id, session.id, labelKey(label), object == Names.NONE ? null : mentioning(object));
    }

    /** {@link Names#NONE} if nothing has the label. */
    long labelled(Session session, String label) {
        Value row = heap.row(session.id, labelKey(label));
        return row == null ? Names.NONE : row.references()[0];
    }

    List<Event.Published> published(Session session, byte[] fromKey, int limit) {
        return heap.rows(session.id, fromKey, new byte[] {LABEL + 1}, limit, false).stream()
                .map(row -> new Event.Published(
                        new String(row.key(), 1, row.key().length - 1, StandardCharsets.UTF_8),
                        row.value().references()[0]))
                .toList();
    }

    /** A derived label is only for the references that were given out under it. */
    boolean isDerivedAndUnused(Session session, Event.Published label) {
        return Event.Published.originOf(label.label()) != null && isHeldByOneRow(session, label.object());
    }

    private boolean isHeldByOneRow(Session session, long object) {
        Entry entry = protocol.clists.peek(session.id, object);
        return entry != null && protocol.exports.isHeldByOneRow(entry);
    }

    void setWhenEnded(Session session, byte[] message) {
        heap.put(session.id, session.id, WHEN_ENDED, new Value(message, Value.EMPTY.references()));
    }

    /** What its host must be told when it ends. */
    @Nullable
    Value whenEnded(Session session) {
        return session.isLasting ? heap.row(session.id, WHEN_ENDED) : null;
    }

    /** Removes some of its rows, and returns whether there may be more. */
    boolean remove(Session session) {
        return heap.removeRows(session.id, session.id);
    }

    static Value mentioning(long name) {
        return new Value(Value.EMPTY.bytes(), new long[] {name});
    }

    static byte[] labelKey(String label) {
        return key(LABEL, label);
    }

    static byte[] key(byte kind, String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(1 + bytes.length).put(kind).put(bytes).array();
    }
}
