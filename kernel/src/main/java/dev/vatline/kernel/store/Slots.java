package dev.vatline.kernel.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A table's cached rows, by key. Every call looks here several times, so a slot is its own key and its own link in the
 * hash table, and consecutive minor keys get neighbouring buckets.
 */
final class Slots<V> {
    private static final int FIRST_BUCKETS = 8;

/** Comparing a reference with this has it read, and the processor always guesses the outcome. */
private static final Slot<?> NO_SLOT = new Slot<>(0, 0);

    /** One cached row. */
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

    private @Nullable Slot<V>[] buckets = newBuckets(FIRST_BUCKETS);
    private int size;
    private int hand;

    static int hash(long major, long minor) {
        long mixed = (major * 0x9E37_79B9_7F4A_7C15L + (minor >>> 6)) * 0xD6E8_FEB8_6659_FD93L;
        return (int) (mixed >>> 32) + (int) (minor & 63);
    }

    /** Fetches the slots of some keys together, and returns their values, with null for each that has none. */
List<@Nullable V> prefetch(Probes keys) {
  touchChains(keys);
  List<@Nullable V> values = new ArrayList<>(keys.count);
  for (int index = 0; index < keys.count; index++) {
    Slot<V> slot = find(keys.buckets[index], keys.majors[index], keys.minors[index]);
    values.add(slot == null ? null : slot.value);
  }
  return values;
}

/** Fetches the buckets of some keys together, and then the first two slots of each. */
@SuppressWarnings("ReferenceEquality")
void touchChains(Probes keys) {
  int[] indexes = keys.buckets;
  for (int index = 0; index < keys.count; index++) { indexes[index] = bucket(keys.majors[index], keys.minors[index]); }
  long sum = 0;
  for (int index = 0; index < keys.count; index++) { sum += buckets[indexes[index]] == NO_SLOT ? 1 : 0; }
  for (int index = 0; index < keys.count; index++) { sum += touch(buckets[indexes[index]]); }
  for (int index = 0; index < keys.count; index++) {
    Slot<V> first = buckets[indexes[index]];
    sum += first == null ? 0 : touch(first.next);
  }
  keys.touched(sum);
}

static <V> void touchAll(List<? extends @Nullable Slot<V>> slots, Probes sink) {
for (int index = 0; index < slots.size(); index++) { sink.touched(touch(slots.get(index))); } }

@SuppressWarnings("ReferenceEquality") private static long touch(@Nullable Slot<?> slot) { return slot == null || slot.next == NO_SLOT ? 0 : slot.major; }

private @Nullable Slot<V> find(int bucket, long major, long minor) {
  Slot<V> slot = buckets[bucket];
  while (slot != null && (slot.major != major || slot.minor != minor)) { slot = slot.next; }
  return slot;
}

@Nullable Slot<V> get(long major, long minor) {
 Slot<V> slot = find(bucket(major, minor), major, minor);
 if (slot != null) { slot.wasUsed = true;
            slot.isUnproven = false;
        }
        return slot;
    }

    /** Adds a slot for a key that has none. */
    Slot<V> add(long major, long minor) {
        if (++size > buckets.length / BUCKETS_FOR_A_SLOT) {
            rehash(buckets.length * 2);
        }
        Slot<V> slot = new Slot<>(major, minor);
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

    /** Gives memory back once a table has become much smaller than it was. */
    void trim() {
        if (buckets.length > FIRST_BUCKETS << 10 && size < buckets.length >> 6) {
            rehash(buckets.length >> 1);
        }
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
        return hash(major, minor) & (buckets.length - 1);
    }

    @SuppressWarnings("unchecked") // Java has no arrays of a generic type.
    private static <V> @Nullable Slot<V>[] newBuckets(int length) {
        return (Slot<V>[]) new Slot<?>[length];
    }
}
