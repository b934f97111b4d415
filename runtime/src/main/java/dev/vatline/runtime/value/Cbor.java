package dev.vatline.runtime.value;

import dev.vatline.kernel.turn.Limits;
import java.math.BigDecimal;
import java.math.BigInteger;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.dataformat.cbor.CBORFactory;

/** The tags and limits of the values' encoding, which is CBOR. */
final class Cbor {
    /** On an index into the value's references. */
    static final int REFERENCE_TAG = 39;

    /** On a null that is a promise's value, where a bare null would be no promise at all. */
    static final int SETTLED_NULL_TAG = 40_001;

    /** The first field of a record or enum constant that belongs to a sealed interface. */
    static final String TYPE_FIELD = "@type";

    static final String CONSTANT_FIELD = "@constant";

    static final int MAX_DEPTH = 100;

    /** One byte can be read as an object of fifty, so a limit on bytes alone would not bound memory. */
    static final int MAX_ITEMS = 1_000_000;

    /** Arithmetic on a number with a larger scale or more digits could take a kernel's thread for minutes. */
    static final int MAX_NUMBER_BITS = 4096;

    private static final int MAX_SCALE = 10_000;

    static final CBORFactory FACTORY = CBORFactory.builder()
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_DEPTH)
                    .maxNameLength(Limits.VALUE_BYTES)
                    .maxStringLength(Limits.VALUE_BYTES)
                    .build())
            .build();

    private Cbor() {}

    static BigDecimal bounded(BigDecimal number) {
        if (Math.abs((long) number.scale()) > MAX_SCALE) {
            throw new ValueException(ValueException.Kind.TOO_LARGE, "a decimal's scale is beyond " + MAX_SCALE);
        }
        bounded(number.unscaledValue());
        return number;
    }

    static BigInteger bounded(BigInteger number) {
        if (number.bitLength() > MAX_NUMBER_BITS) {
            throw new ValueException(
                    ValueException.Kind.TOO_LARGE, "a number has more than " + MAX_NUMBER_BITS + " bits");
        }
        return number;
    }

    static ValueException tooManyItems() {
        return new ValueException(
                ValueException.Kind.TOO_LARGE,
                "a value has more than " + MAX_ITEMS + " items: use a table, or several messages");
    }

    static ValueException tooDeep() {
        return new ValueException(
                ValueException.Kind.TOO_DEEP, "a value is nested more than " + MAX_DEPTH + " deep, or contains itself");
    }
}
