package dev.vatline.node.metadata;

import dev.vatline.node.access.Tokens;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Makes one encoded metadata from another. It works on their bytes, so it needs no change when the metadata gains a field.
 *
 * @param digest of the result. After an override, two nodes may have different charters under one version.
 */
public record Difference(List<Piece> pieces, long digest) {
    /** Shorter runs of old bytes are not looked for. */
    private static final int BLOCK_BYTES = 16;

    /** About what the numbers of a piece take in a message, and those of the whole. */
    private static final int NUMBERS_BYTES = 10;

    /** Some new bytes, and then a run of the old ones. */
    public record Piece(byte[] added, int from, int length) {}

    public static Difference between(byte[] old, byte[] next) {
        Map<ByteBuffer, Integer> blocks = new HashMap<>();
        for (int at = 0; at + BLOCK_BYTES <= old.length; at += BLOCK_BYTES) {
            blocks.putIfAbsent(ByteBuffer.wrap(old, at, BLOCK_BYTES), at);
        }
        List<Piece> pieces = new ArrayList<>();
        int done = 0;
        for (int at = 0; at + BLOCK_BYTES <= next.length; at = Math.max(at + 1, done)) {
            Integer found = blocks.get(ByteBuffer.wrap(next, at, BLOCK_BYTES));
            if (found != null) {
                int start = at;
                int from = found;
                while (start > done && from > 0 && next[start - 1] == old[from - 1]) {
                    start--;
                    from--;
                }
                int same = Arrays.mismatch(old, from, old.length, next, start, next.length);
                int length = same < 0 ? next.length - start : same;
                pieces.add(new Piece(Arrays.copyOfRange(next, done, start), from, length));
                done = start + length;
            }
        }
        pieces.add(new Piece(Arrays.copyOfRange(next, done, next.length), 0, 0));
        return new Difference(pieces, digestOf(next));
    }

    /** Empty if it was not made from these bytes. */
    public Optional<byte[]> applyTo(byte[] old) {
        ByteArrayOutputStream next = new ByteArrayOutputStream(old.length);
        long reusedBytes = 0;
        for (Piece piece : pieces) {
            reusedBytes += piece.length;
            // The second limit keeps a small message from filling the heap.
            if (piece.length > old.length - piece.from || reusedBytes > 2L * old.length) {
                return Optional.empty();
            }
            next.writeBytes(piece.added);
            next.write(old, piece.from, piece.length);
        }
        return Optional.of(next.toByteArray()).filter(bytes -> digestOf(bytes) == digest);
    }

    public long sizeBytes() {
        return NUMBERS_BYTES
                + pieces.stream()
                        .mapToLong(piece -> NUMBERS_BYTES + piece.added.length)
                        .sum();
    }

    private static long digestOf(byte[] bytes) {
        return ByteBuffer.wrap(Tokens.sha256(bytes)).getLong();
    }
}
