package dev.vatline.log.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.util.Arrays;
import java.util.Objects;

/**
 * A value in terms of the one that it replaces, so that the log holds what changed in an object and not all of its fields.
 * It is the length of the end that both share, and then pairs: a count of bytes that stay as they were at the same
 * offset, and the new bytes that follow them.
 */
final class Patch {
    /** Fewer would not pay for their pair. */
    private static final int LEAST_KEPT_BYTES = 3;

    private Patch() {}

    /** Writes the patch between two rows' values. */
    static void write(Cell before, Cell after, Encoder out) {
        byte[] old = Objects.requireNonNull(before.values);
        byte[] now = Objects.requireNonNull(after.values);
        int shortest = Math.min(before.valueLength(), after.valueLength());
        int sharedEnd = 0;
        while (sharedEnd < shortest && old[before.valueTo - 1 - sharedEnd] == now[after.valueTo - 1 - sharedEnd]) {
            sharedEnd++;
        }
        out.number(sharedEnd);
        int shift = before.valueFrom - after.valueFrom;
        int end = after.valueTo - sharedEnd;
        int comparable = Math.min(end, after.valueFrom + shortest);
        for (int at = after.valueFrom; at < end; ) {
            int differs = Arrays.mismatch(now, at, comparable, old, at + shift, comparable + shift);
            int changed = differs < 0 ? comparable : at + differs;
            int same = 0;
            int next = changed;
            for (; next < comparable && same < LEAST_KEPT_BYTES; next++) {
                same = now[next] == old[next + shift] ? same + 1 : 0;
            }
            next = same < LEAST_KEPT_BYTES ? end : next - same;
            out.number(changed - at).number(next - changed).raw(now, changed, next - changed);
            at = next;
        }
    }

    /** Changes a row's value where it lies, if that leaves its length as it is. Returns whether it did. */
    static boolean applyInPlace(Cell row, Cell patch) {
        byte[] value = Objects.requireNonNull(row.values);
        byte[] pairs = Objects.requireNonNull(patch.values);
        Decoder in = new Decoder(pairs, patch.valueFrom, patch.valueLength());
        long length = in.count();
        while (in.remaining() > 0) {
            length += (long) in.count() + in.skipBytes();
        }
        if (length != row.valueLength()) {
            return false;
        }
        in = new Decoder(pairs, patch.valueFrom, patch.valueLength());
        in.count();
        for (int at = row.valueFrom; in.remaining() > 0; ) {
            at += in.count();
            for (int left = in.skipBytes(); left > 0; left--) {
                value[at++] = pairs[in.offset() - left];
            }
        }
        return true;
    }

    /** Writes the value that a patch makes of a row's. */
    static void apply(Cell before, Cell patch, Encoder out) {
        byte[] old = Objects.requireNonNull(before.values);
        byte[] pairs = Objects.requireNonNull(patch.values);
        Decoder in = new Decoder(pairs, patch.valueFrom, patch.valueLength());
        int sharedEnd = in.below(before.valueLength() + 1);
        while (in.remaining() > 0) {
            out.raw(old, before.valueFrom + out.size(), in.below(before.valueLength() - out.size() + 1));
            int length = in.skipBytes();
            out.raw(pairs, in.offset() - length, length);
        }
        out.raw(old, before.valueTo - sharedEnd, sharedEnd);
    }
}
