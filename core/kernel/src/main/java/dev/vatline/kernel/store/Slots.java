package dev.vatline.kernel.store;

import dev.vatline.base.Names;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A table's cached rows, by key. Every call looks here several times, so a slot is its own key and its own link in the
 * hash table, and consecutive minor keys get neighbouring buckets.
 */
final class Slots<V> {
    private static final int FIRST_BUCKETS = 8;

    /** A search that passes another key's slot waits for memory once more. */
    private static final int BUCKETS_FOR_A_SLOT = 5;

    /** One cached row. */
    static final class Slot<V> {
        static final int CLEAN = -1;

        final long major;
        final long minor;

        @Nullable
        V value;

        /** Where it is in its table's list of changed rows, or {@link #CLEAN}. */
        int dirtyIndex = CLEAN;

        boolean isStored;

        /** That of the stored row. See {@link Table#withUsualForms}. */
        byte usualForm;

        int sizeBytes;
        List<Blobs.Blob> blobs = List.of();

        /** Whether nothing has used it since the batch that added it. */
        boolean isUnproven;

        private boolean wasUsed = true;
        private @Nullable Slot<V> next;

        Slot(long major, long minor) {
            this.major = major;
            this.minor = minor;
        }
    }

    private final boolean hasOwnMinors;
    private @Nullable Slot<V>[] buckets = newBuckets(FIRST_BUCKETS);
    private int size;
    /** Since it was last trimmed. */
    private int mostSize;

    private int hand;

    /** @param hasOwnMinors whether its minor keys are names that hardly two rows share. Rows that are made together then lie together. */
    Slots(boolean hasOwnMinors) {
        this.hasOwnMinors = hasOwnMinors;
    }

    static int hash(long major, long minor) {
        long mixed = (major * 0x9E37_79B9_7F4A_7C15L + (minor >>> 6)) * 0xD6E8_FEB8_6659_FD93L;
        return (int) (mixed >>> 32) + (int) (minor & 63);
    }

    @Nullable
    Slot<V> get(long major, long minor) {
        Slot<V> slot = buckets[bucket(major, minor)];
        while (slot != null && (slot.major != major || slot.minor != minor)) {
            slot = slot.next;
        }
        if (slot != null) {
            slot.wasUsed = true;
            slot.isUnproven = false;
        }
        return slot;
    }

    /** Reads a slot's bucket, to have that in the processor's cache. */
    int touch(Slot<V> slot) {
        return buckets[bucket(slot.major, slot.minor)] == null ? 0 : 1;
    }

    /** Adds a slot for a key that has none. */
    Slot<V> add(long major, long minor) {
        return add(new Slot<>(major, minor));
    }

    Slot<V> add(Slot<V> slot) {
        if (++size > buckets.length / BUCKETS_FOR_A_SLOT) {
            rehash(buckets.length * 2);
        }
        mostSize = Math.max(mostSize, size);
        link(slot);
        return slot;
    }

    void remove(Slot<V> slot) {
        int bucket = bucket(slot.major, slot.minor);
        Slot<V> before = Objects.requireNonNull(buckets[bucket]);
        if (before.equals(slot)) {
            buckets[bucket] = slot.next;
        } else {
            while (!slot.equals(before.next)) {
                before = Objects.requireNonNull(before.next);
            }
            before.next = slot.next;
        }
        slot.next = null;
        size--;
    }

    /** Removes a slot that has not been used since the hand last came by. There must be one to remove. */
    Slot<V> evict() {
        while (true) {
            hand = (hand + 1) & (buckets.length - 1);
            for (Slot<V> slot = buckets[hand]; slot != null; slot = slot.next) {
                if (!slot.wasUsed) {
                    remove(slot);
                    return slot;
                }
                slot.wasUsed = false;
            }
        }
    }

    /** Gives up buckets that the last batch did not need. The few of a table whose rows come and go then stay in the processor's cache. */
    void trim() {
        if (buckets.length > FIRST_BUCKETS << 3 && mostSize < buckets.length >> 4) {
            rehash(buckets.length >> 1);
        }
        mostSize = size;
    }

    private void rehash(int length) {
        @Nullable Slot<V>[] old = buckets;
        buckets = newBuckets(length);
        for (Slot<V> first : old) {
            for (Slot<V> slot = first; slot != null; ) {
                Slot<V> next = slot.next;
                link(slot);
                slot = next;
            }
        }
    }

    private void link(Slot<V> slot) {
        int bucket = bucket(slot.major, slot.minor);
        slot.next = buckets[bucket];
        buckets[bucket] = slot;
    }

    private int bucket(long major, long minor) {
        return (hasOwnMinors ? hash(Names.maker(minor), Names.serial(minor)) : hash(major, minor))
                & (buckets.length - 1);
    }

    @SuppressWarnings("unchecked") // Java has no arrays of a generic type.
    private static <V> @Nullable Slot<V>[] newBuckets(int length) {
        return (Slot<V>[]) new Slot<?>[length];
    }
}
