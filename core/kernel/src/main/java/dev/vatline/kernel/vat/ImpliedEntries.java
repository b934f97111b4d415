package dev.vatline.kernel.vat;

import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.UnreadBlob;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A call whose result is only awaited, by one step, has one row in its caller's vat: that step's. Nothing can use the result's
 * c-list entry before the answer comes, so it is made only then. The step has the result's serial number, by which the answer
 * finds it. This class shows such entries to those who read stored rows.
 */
public final class ImpliedEntries {
    private ImpliedEntries() {}

    /** The id of the one step that can stand for a promise's entry. */
    static long stepOf(long promise) {
        return Names.beside(promise, 0, Names.Kind.RECORD);
    }

    /** As {@link Rows#keys} for entries, with each key that a step may imply. */
    public static List<byte[]> keys(Rows rows, byte[] from, byte[] to, int limit) {
        Key first = Key.of(Arrays.copyOf(from, 1 + 2 * Long.BYTES));
        byte[] end = to.clone();
        end[0] = Space.CONTINUATIONS.code();
        NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
        keys.addAll(rows.keys(from, to, limit));
        for (byte[] step :
                rows.keys(Key.toBytes(Space.CONTINUATIONS, first.major(), stepOf(first.minor())), end, limit + 1)) {
            keys.add(Key.toBytes(
                    Space.ENTRIES,
                    Key.of(step).major(),
                    Names.beside(Key.of(step).minor(), 0, Names.Kind.PROMISE)));
        }
        return keys.subSet(from, to).stream().limit(limit).toList();
    }

    /** An entry's row, or the one that it would have if it were not implied. A witness's ticket is no program's promise, and is left out. */
    public static byte @Nullable [] row(Rows rows, byte[] key) {
        Key entry = Key.of(key);
        byte[] row = rows.get(key);
        if (row != null || !Names.isPromise(entry.minor())) {
            return row;
        }
        byte[] saved = rows.get(Key.toBytes(Space.CONTINUATIONS, entry.major(), stepOf(entry.minor())));
        Continuation step = saved == null ? null : Continuation.read(UnreadBlob.open(saved, _ -> new byte[0]));
        return step != null && step.impliesEntry && !StoryOutcomes.owns(step)
                ? step.impliedEntry().encode()
                : null;
    }
}
