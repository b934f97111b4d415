package dev.vatline.log.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The parts of a space that have been scanned. One small table that is listed then does not make all the others keep order. */
final class ScannedPrefixes {
    /** Each new one takes a pass over the space, so after this many the whole space counts. */
    private static final int MOST = 8;

    /** A space and a name. */
    private static final int LONGEST_BYTES = 1 + Long.BYTES;

    private final List<byte[]> prefixes = new ArrayList<>();

    ScannedPrefixes copy() {
        ScannedPrefixes copy = new ScannedPrefixes();
        copy.prefixes.addAll(prefixes);
        return copy;
    }

    /** Takes a range in, and returns whether that covers more keys than before. */
    boolean add(Cell from, Cell to) {
        int differs = Arrays.mismatch(from.keys, from.keyFrom, from.keyTo, to.keys, to.keyFrom, to.keyTo);
        int length = Math.min(differs < 0 ? from.keyLength() : differs, LONGEST_BYTES);
        // A session lists one kind of its rows, which must not put all its idempotency keys in order.
        boolean isOneKind = differs == LONGEST_BYTES
                && from.keyLength() > differs
                && to.keyLength() == differs + 1
                && (to.keys[to.keyFrom + differs] & 0xFF) == (from.keys[from.keyFrom + differs] & 0xFF) + 1;
        length += isOneKind ? 1 : 0;
        Cell shared = new Cell(from.keys, from.keyFrom, from.keyFrom + length, false);
        if (covers(shared)) {
            return false;
        }
        prefixes.addFirst(prefixes.size() < MOST ? shared.detachedKey() : new byte[0]);
        return true;
    }

    boolean covers(Cell key) {
        for (byte[] prefix : prefixes) {
            int end = key.keyFrom + Math.min(prefix.length, key.keyLength());
            if (Arrays.equals(prefix, 0, prefix.length, key.keys, key.keyFrom, end)) {
                return true;
            }
        }
        return false;
    }
}
