package dev.vatline.kernel.vat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Delivery.SavedRow;
import dev.vatline.kernel.turn.TopicLog;
import dev.vatline.wire.TopicEntry;
import dev.vatline.wire.Value;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The forms of topics' rows. They are among objects' rows, with a vat's id in place of an object. A program's vat owns its heads and
 * entries, and the system vat owns the logs and pointers. A key is a kind and a topic, and then perhaps a zero and a number.
 */
record TopicRows(ObjectStore heap, long systemVat) {
    private static final byte HEAD = 'H';
    private static final byte ENTRY = 'E';
    private static final byte LOG = 'L';

    /** Where a log goes while it is not in use, so that no scan meets it. Heads have its positions, so it is never deleted. */
    private static final byte IDLE_LOG = 'I';

    private static final byte POINTER = 'P';

    /**
     * A vat's entries of one topic, which have the numbers from {@code first} to just before {@code next}.
     *
     * @param since where its present stay begins in this kernel's log. Its pointers before that are from an earlier one.
     * @param edition the log's, when an entry was last deleted
     */
    record Head(long first, long next, long since, long edition) {
        boolean isEmpty() {
            return first == next;
        }
    }

    /** Stands at {@code count} positions from {@code position} on, for as many entries from {@code number} on. Its key has the last. */
    record Pointer(long position, long count, long vat, long number, long timeMillis) {
        long end() {
            return position + count;
        }

        long numberAt(long other) {
            return number + other - position;
        }
    }

    TopicRows(ObjectStore heap, int kernel) {
        this(heap, Names.systemVat(kernel));
    }

    @Nullable
    Head head(long vat, String topic) {
        Value row = heap.row(vat, key(HEAD, topic));
        return row == null ? null : Decoder.whole(row.bytes(), TopicRows::readHead);
    }

    Map<String, Head> heads(long vat) {
        return all(vat, HEAD, TopicRows::readHead);
    }

    void put(long vat, String topic, Head head) {
        put(
                vat,
                key(HEAD, topic),
                out -> out.number(head.first)
                        .number(head.next)
                        .number(head.since)
                        .number(head.edition));
    }

    void removeHead(long vat, String topic) {
        heap.put(vat, vat, key(HEAD, topic), null);
    }

    TopicEntry entry(long vat, String name, String topic, long number) {
        Value row = Objects.requireNonNull(heap.row(vat, key(ENTRY, topic, number)), "a topic's entry is missing");
        return Decoder.whole(row.bytes(), in -> TopicEntry.readUnplaced(name, number, in));
    }

    void put(long vat, String topic, TopicEntry entry) {
        put(vat, key(ENTRY, topic, entry.number()), entry::writeUnplaced);
    }

    void removeEntry(long vat, String topic, long number) {
        heap.put(vat, vat, key(ENTRY, topic, number), null);
    }

    @Nullable
    TopicLog log(String topic) {
        Value row = heap.row(systemVat, key(LOG, topic));
        row = row == null ? heap.row(systemVat, key(IDLE_LOG, topic)) : row;
        return row == null ? null : Decoder.whole(row.bytes(), TopicLog::read);
    }

    Map<String, TopicLog> logsInUse() {
        Map<String, TopicLog> logs = all(systemVat, LOG, TopicLog::read);
        logs.values().removeIf(log -> !log.isInUse());
        return logs;
    }

    /** From cluster version 7 on. */
    void putIdle(String topic, TopicLog log) {
        heap.put(systemVat, systemVat, key(LOG, topic), null);
        put(systemVat, key(IDLE_LOG, topic), log::write);
    }

    void put(String topic, TopicLog log) {
        put(systemVat, key(LOG, topic), log::write);
    }

    /** The first ones that stand at a position or after it. */
    List<Pointer> pointers(String topic, long from, int limit) {
        return heap
                .rows(systemVat, key(POINTER, topic, from), key(POINTER, topic, Long.MAX_VALUE), limit, false)
                .stream()
                .map(TopicRows::pointerOf)
                .toList();
    }

    void put(String topic, Pointer pointer) {
        put(
                systemVat,
                key(POINTER, topic, pointer.end() - 1),
                out -> out.number(pointer.count)
                        .name(pointer.vat)
                        .number(pointer.number)
                        .number(pointer.timeMillis));
    }

    void remove(String topic, Pointer pointer) {
        heap.put(systemVat, systemVat, key(POINTER, topic, pointer.end() - 1), null);
    }

    private void put(long owner, byte[] key, Consumer<Encoder> writer) {
        Encoder out = new Encoder();
        writer.accept(out);
        heap.put(owner, owner, key, new Value(out.finish(), Value.EMPTY.references()));
    }

    private <T> Map<String, T> all(long owner, byte kind, Function<Decoder, T> reader) {
        Map<String, T> byTopic = new LinkedHashMap<>();
        for (SavedRow row :
                heap.rows(owner, new byte[] {kind}, new byte[] {(byte) (kind + 1)}, Integer.MAX_VALUE, false)) {
            byTopic.put(
                    new String(row.key(), 1, row.key().length - 1, StandardCharsets.UTF_8),
                    Decoder.whole(row.value().bytes(), reader));
        }
        return byTopic;
    }

    static byte[] startOfEntries(String topic) {
        return key(ENTRY, topic);
    }

    private static Head readHead(Decoder in) {
        return new Head(in.number(), in.number(), in.number(), in.number());
    }

    private static Pointer pointerOf(SavedRow row) {
        long last = ByteBuffer.wrap(row.key()).getLong(row.key().length - Long.BYTES);
        return Decoder.whole(row.value().bytes(), in -> {
            long count = in.number();
            return new Pointer(last + 1 - count, count, in.name(), in.number(), in.number());
        });
    }

    private static byte[] key(byte kind, String topic) {
        byte[] name = topic.getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(1 + name.length).put(kind).put(name).array();
    }

    private static byte[] key(byte kind, String topic, long number) {
        byte[] start = key(kind, topic);
        return ByteBuffer.allocate(start.length + 1 + Long.BYTES)
                .put(start)
                .put((byte) 0)
                .putLong(number)
                .array();
    }
}
