package dev.vatline.values;

import org.jspecify.annotations.Nullable;

/**
 * Refuses to send a record that its own constructor would change, since the reader runs that again. The reader would
 * refuse it too, but only the sender can still undo its turn.
 */
final class SentRecords {
    private SentRecords() {}

    /** The record has been written, so it does not contain itself. */
    static void requireStable(Record record) {
        RecordType type = RecordType.of(record.getClass());
        if (type.isPlain()) {
            return;
        }
        @Nullable Object[] components = type.components(record);
        Snapshot before = Snapshot.of(components);
        @Nullable Object[] again;
        try {
            again = type.components(type.make(components));
        } catch (ValueException _) {
            // A reader that refuses it too says so.
            return;
        }
        if (before.isOutdated()) {
            throw RoundTrip.constructorWouldChange(record.getClass(), "a collection");
        }
        for (int i = 0; i < components.length; i++) {
            if (!Parts.areSame(components[i], again[i])) {
                throw RoundTrip.constructorWouldChange(
                        record.getClass(), type.names().get(i));
            }
        }
    }
}
