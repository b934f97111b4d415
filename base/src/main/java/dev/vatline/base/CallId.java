package dev.vatline.base;

import java.util.UUID;

/**
 * What a client knows a call by, however often it is delivered.
 *
 * @param prefix the random bits that its kernel was opened with, or zero in a call from format 3 or before
 */
public record CallId(long prefix, long name) {
    private static final long VERSION_BITS = 0xF000;
    private static final long VERSION_4 = 0x4000;
    private static final long RFC_VARIANT = Long.MIN_VALUE;

    /** The kind of a new id's name. It says which form its {@link #key} has, so a call keeps its key across the raise and a restore. */
    public static Names.Kind kindAt(int clusterVersion) {
        return clusterVersion >= Versions.V6 ? Names.Kind.OBJECT : Names.Kind.RECORD;
    }

    /** A UUID of RFC 9562's version 4, with 60 of the random bits, and the whole of the name's maker and serial number. */
    public static UUID uuidOf(long prefix, long name) {
        return new UUID((prefix & ~VERSION_BITS) | VERSION_4, RFC_VARIANT | name >>> 2);
    }

    /** The idempotency key of a call to a service. */
    public UUID key() {
        return Names.kind(name) == Names.Kind.RECORD ? new UUID(prefix, name) : uuidOf(prefix, name);
    }

    /** That of the next message in a chain. */
    public CallId next() {
        return new CallId(prefix, Names.beside(name, 1, Names.kind(name)));
    }
}
