package dev.vatline.values;

import dev.vatline.base.CallId;
import dev.vatline.base.Names;
import java.util.UUID;

/** Ids in the form that the outside sees. */
public final class Uuids {
    private static final long VERSION_BITS = 0xF000;
    private static final long VERSION_4 = 0x4000;
    private static final long RFC_VARIANT = Long.MIN_VALUE;

    private Uuids() {}

    /** A UUID of RFC 9562's version 4, with 60 of the random bits, and the whole of the name's maker and serial number. */
    public static UUID of(long prefix, long name) {
        return new UUID((prefix & ~VERSION_BITS) | VERSION_4, RFC_VARIANT | name >>> 2);
    }

    /** The idempotency key of a call to a service. Its form goes by {@link CallId#kindAt}. */
    public static UUID keyOf(CallId id) {
        return Names.kind(id.name()) == Names.Kind.RECORD
                ? new UUID(id.prefix(), id.name())
                : of(id.prefix(), id.name());
    }
}
