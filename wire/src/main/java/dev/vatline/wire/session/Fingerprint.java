package dev.vatline.wire.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * What an idempotent request asks for, in a form that two processes agree on. Fingerprints are saved, so none of this
 * arithmetic can change.
 *
 * @param hash a sum, with a term for each of its values and references
 * @param own the same for what may differ when another process sends the same request: the shapes of its values, which an
 *     upgrade changes, and the client's own objects and promises. A decided promise counts as its outcome, and the others as
 *     numbers that no other process has. Before 0.5.0 it had no shapes or outcomes, and so was zero for most requests.
 * @param isExact false if another attempt at this request could have another hash, as when one of its promises has failed
 */
public record Fingerprint(long hash, long own, boolean isExact) {
    private static final int SHAPE_BITS = 40;

    /** The other bits of an {@code own} that has only shapes. Any number would do, if no earlier client's sum is likely to have it. */
    private static final long ONLY_SHAPES = 0x5A_9E5D;

    /** For a request that has none of the client's own objects and promises. */
    public static Fingerprint ofValues(long hash, long shapes, boolean isExact) {
        return new Fingerprint(hash, ONLY_SHAPES << SHAPE_BITS | shapes >>> (Long.SIZE - SHAPE_BITS), isExact);
    }

    private boolean hasOnlyShapes() {
        return own >>> SHAPE_BITS == ONLY_SHAPES;
    }

    /** How a request compares with the first that had its key. */
    public enum Match {
        SAME,
        OTHER,
        UNSURE
    }

    public Match compare(Fingerprint later, boolean isOfSameProcess) {
        boolean areAlike = own == later.own;
        boolean lacksShapes = !isOfSameProcess && (own == 0 || later.own == 0);
        // Equal hashes have the client's own things in the same places. So if only one says that there are none, the
        // other is an earlier client's, whose sum was not zero for a set of alike items.
        if (hash == later.hash && (areAlike || lacksShapes || hasOnlyShapes() != later.hasOnlyShapes())) {
            return Match.SAME;
        }
        boolean areComparable = isOfSameProcess || (areAlike && !lacksShapes);
        return areComparable && isExact && later.isExact ? Match.OTHER : Match.UNSURE;
    }

    /** What a thing with this identity adds to a sum, at a place. */
    public static long term(long place, long identity) {
        return place * mix(1, identity);
    }

    /** An odd hash of two numbers, in their order. */
    public static long mix(long first, long second) {
        return scramble(scramble(first) + second) | 1;
    }

    public static long hash(byte[] bytes) {
        long hash = scramble(bytes.length);
        long word = 0;
        for (int index = 0; index < bytes.length; index++) {
            word = word << Byte.SIZE | (bytes[index] & 0xFF);
            if (index % Long.BYTES == Long.BYTES - 1) {
                hash = scramble(hash + word);
            }
        }
        return mix(hash, word);
    }

    /** The identity of a settled promise. */
    public static long identity(Outcome outcome) {
        return switch (outcome) {
            case Outcome.Reference(long object) -> object;
            case Outcome.Data(Value value) ->
                Arrays.stream(value.references()).reduce(hash(value.bytes()), Fingerprint::mix);
            case Outcome.Failure failure -> hash(failure.type().getBytes(StandardCharsets.UTF_8));
        };
    }

    public void write(Encoder out) {
        out.number(hash).number(own).flag(isExact);
    }

    public static Fingerprint read(Decoder in) {
        return new Fingerprint(in.number(), in.number(), in.flag());
    }

    /** SplitMix64's step. */
    private static long scramble(long value) {
        long bits = value + 0x9E37_79B9_7F4A_7C15L;
        bits = (bits ^ (bits >>> 30)) * 0xBF58_476D_1CE4_E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D0_49BB_1331_11EBL;
        return bits ^ (bits >>> 31);
    }
}
