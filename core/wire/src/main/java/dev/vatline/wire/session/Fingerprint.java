package dev.vatline.wire.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What an idempotent request asks for, in a form that two processes agree on. Fingerprints are saved, so none of this
 * arithmetic can change.
 *
 * @param hash a sum, with a term for each of its values and references
 * @param own the same for what may differ when another process sends the same request: the shapes of its values, which an
 *     upgrade changes, and the client's own objects and promises. A decided promise counts as its outcome, and the others as
 *     numbers that no other process has. Before 0.5.0 it had no shapes or outcomes, and so was zero for most requests.
 * @param isExact false if another attempt at this request could have another hash, as when one of its promises has failed
 * @param details null before version 5
 * @param open for a request whose promises have not settled. The rest then means nothing.
 */
public record Fingerprint(
        long hash,
        long own,
        boolean isExact,
        @Nullable Details details,
        @Nullable OpenSum open) {
    /**
     * Further sums over the same request.
     *
     * @param values one in which all references are alike, and a decimal is no double
     * @param hasGivenObjects whether it uses objects that vats gave it, which may be new on each attempt
     * @param order one that counts the order of the sets and maps that have their own, or zero if none has
     * @param formerHash what an earlier client had for {@code hash}, or zero if that is the same
     * @param written one that counts the order of all sets and maps as they were written, or zero if there are none
     * @param whole one that counts all that must be equal, for comparing with an {@link OpenSum}. Keys do not keep it.
     * @param anyOrder one in which the order of calls and of lists' items does not count. It is zero if there is no such order, and
     *     before cluster version 7.
     */
    public record Details(
            long values,
            boolean hasGivenObjects,
            long order,
            long formerHash,
            long written,
            long whole,
            long anyOrder) {
        private boolean contradicts(Details other) {
            return values != other.values || (order != other.order && written != other.written);
        }

        /** A JVM chooses the order in which a program walks a {@code Map.of}, so a true retry can have another. */
        private boolean mayDifferOnlyInOrder(Details other, boolean isOfSameProcess) {
            return anyOrder == other.anyOrder
                    ? anyOrder != 0
                    : !isOfSameProcess && (anyOrder == 0 || other.anyOrder == 0);
        }

        private boolean mayDifferOnlyInNewObjects(Details other) {
            return values == other.values && hasGivenObjects && other.hasGivenObjects;
        }
    }

    /** The bits of its tag. */
    private static final int IS_EXACT = 1;

    private static final int HAS_DETAILS = 2;
    private static final int IS_OPEN = 4;
    private static final int HAS_ANY_ORDER = 8;

    private static final int SHAPE_BITS = 40;

    /** The other bits of an {@code own} that has only shapes. Any number would do, if no earlier client's sum is likely to have it. */
    private static final long ONLY_SHAPES = 0x5A_9E5D;

    public Fingerprint(long hash, long own, boolean isExact) {
        this(hash, own, isExact, null, null);
    }

    public static Fingerprint of(OpenSum open) {
        return new Fingerprint(0, 0, false, null, open);
    }

    /** As a key keeps it. */
    public Fingerprint withoutWhole() {
        return withWhole(0);
    }

    public Fingerprint withWhole(long whole) {
        return details == null
                ? this
                : with(new Details(
                        details.values,
                        details.hasGivenObjects,
                        details.order,
                        details.formerHash,
                        details.written,
                        whole,
                        details.anyOrder));
    }

    public Fingerprint with(@Nullable Details details) {
        return new Fingerprint(hash, own, isExact, details, open);
    }

    /** For a request that has none of the client's own objects and promises. */
    public static Fingerprint ofValues(long hash, long shapes, boolean isExact) {
        return new Fingerprint(hash, ONLY_SHAPES << SHAPE_BITS | shapes >>> (Long.SIZE - SHAPE_BITS), isExact);
    }

    public boolean hasOnlyShapes() {
        return own >>> SHAPE_BITS == ONLY_SHAPES;
    }

    /** How a request compares with the first that had its key. */
    public enum Match {
        SAME,
        OTHER,
        UNSURE
    }

    public Match compare(Fingerprint later, boolean isOfSameProcess) {
        if (later.open != null) {
            return Match.UNSURE;
        }
        if (details != null
                && later.details != null
                && (hash == later.hash
                        ? details.contradicts(later.details)
                        : details.mayDifferOnlyInNewObjects(later.details))) {
            return Match.UNSURE;
        }
        boolean areAlike = own == later.own;
        boolean lacksShapes = !isOfSameProcess && (own == 0 || later.own == 0);
        // Equal hashes have the client's own things in the same places. So if only one says that there are none, the
        // other is an earlier client's, whose sum was not zero for a set of alike items.
        if (later.hasHash(hash) && (areAlike || lacksShapes || hasOnlyShapes() != later.hasOnlyShapes())) {
            return Match.SAME;
        }
        boolean areComparable = isOfSameProcess || (areAlike && !lacksShapes);
        boolean mayBeReordered = details != null
                && later.details != null
                && details.mayDifferOnlyInOrder(later.details, isOfSameProcess);
        return areComparable && isExact && later.isExact && !mayBeReordered ? Match.OTHER : Match.UNSURE;
    }

    private boolean hasHash(long earlier) {
        return earlier == hash || (details != null && earlier != 0 && earlier == details.formerHash);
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
        if (open != null) {
            open.write(out.number(hash).number(own).tag(IS_OPEN));
            return;
        }
        long anyOrder = details == null ? 0 : details.anyOrder;
        out.number(hash)
                .number(own)
                .tag((isExact ? IS_EXACT : 0)
                        | (details == null ? 0 : HAS_DETAILS)
                        | (anyOrder == 0 ? 0 : HAS_ANY_ORDER));
        if (details != null) {
            out.number(details.values)
                    .flag(details.hasGivenObjects)
                    .number(details.order)
                    .number(details.formerHash)
                    .number(details.written)
                    .number(details.whole);
        }
        if (anyOrder != 0) {
            out.number(anyOrder);
        }
    }

    public static Fingerprint read(Decoder in) {
        long hash = in.number();
        long own = in.number();
        int tag = in.tag();
        if (tag == IS_OPEN) {
            return of(OpenSum.read(in));
        }
        if ((tag & ~(IS_EXACT | HAS_DETAILS | HAS_ANY_ORDER)) != 0) {
            throw Decoder.unknown("fingerprint", tag);
        }
        return new Fingerprint(
                hash,
                own,
                (tag & IS_EXACT) != 0,
                (tag & HAS_DETAILS) == 0
                        ? null
                        : new Details(
                                in.number(),
                                in.flag(),
                                in.number(),
                                in.number(),
                                in.number(),
                                in.number(),
                                (tag & HAS_ANY_ORDER) == 0 ? 0 : in.number()),
                null);
    }

    /** SplitMix64's step. */
    private static long scramble(long value) {
        long bits = value + 0x9E37_79B9_7F4A_7C15L;
        bits = (bits ^ (bits >>> 30)) * 0xBF58_476D_1CE4_E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D0_49BB_1331_11EBL;
        return bits ^ (bits >>> 31);
    }
}
