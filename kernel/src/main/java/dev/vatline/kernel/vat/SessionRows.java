package dev.vatline.kernel.vat;

import dev.vatline.base.Names;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.store.Store;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.Event;
import dev.vatline.wire.session.FromClient;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** What a session remembers across its incarnations: published objects, and idempotency keys with their results. */
final class SessionRows {
    private static final byte LABEL = 1;
    private static final byte ONCE = 2;
    private static final long[] NO_NAMES = {};

    private final Store store;
    private final Settings settings;
    private final Heap heap;
    private final Continuations continuations;

    SessionRows(Store store, Settings settings, Heap heap, Continuations continuations) {
        this.store = store;
        this.settings = settings;
        this.heap = heap;
        this.continuations = continuations;
    }

    void publish(Session session, String label, long object) {
        heap.put(session.id, session.id, key(LABEL, label), object == Names.NONE ? null : mentioning(object));
    }

    List<Event> published(Session session) {
        return heap.rows(session.id, new byte[] {LABEL}, new byte[] {LABEL + 1}, Integer.MAX_VALUE, false).stream()
                .<Event>map(row -> new Event.Published(
                        new String(row.key(), 1, row.key().length - 1, StandardCharsets.UTF_8),
                        row.value().references()[0]))
                .toList();
    }

    /** The result of the first request with this idempotency key, or {@link Names#NONE}. */
    long firstResult(Session session, String key) {
        Value row = heap.row(session.id, key(ONCE, key));
        return row == null ? Names.NONE : row.references()[0];
    }

    void remember(Session session, FromClient.Once once) {
        byte[] key = key(ONCE, once.key());
        heap.put(session.id, session.id, key, mentioning(once.result()));
        long deadlineMillis = store.timeMillis() + settings.idempotencyMillis();
        Continuation expiry =
                new Continuation(Names.NONE, new Value(key, NO_NAMES), NO_NAMES, deadlineMillis, null, false);
        continuations.keep(session.id, store.fresh(Names.Kind.RECORD), expiry);
    }

    void forget(Session session, Continuation expiry) {
        heap.put(session.id, session.id, expiry.message.bytes(), null);
    }

    /** Removes some of its rows, and returns whether there may be more. */
    boolean remove(Session session) {
        return heap.removeRows(session.id, session.id);
    }

    private static Value mentioning(long name) {
        return new Value(Value.EMPTY.bytes(), new long[] {name});
    }

    private static byte[] key(byte kind, String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(1 + bytes.length).put(kind).put(bytes).array();
    }
}
