package dev.vatline.base;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Hashes of keys. Arrays.hashCode gives a million consecutive counters only about 16,000 of them. */
public final class Hashes {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long MIXER = 0x9E37_79B9_7F4A_7C15L;

    private Hashes() {}

    public static int of(byte[] bytes, int from, int to) {
        long hash = (long) to - from;
        int offset = from;
        for (; offset + Long.BYTES <= to; offset += Long.BYTES) {
            hash = mix(hash ^ (long) LONG.get(bytes, offset));
        }
        long tail = 0;
        for (; offset < to; offset++) {
            tail = tail << 8 | (bytes[offset] & 0xFF);
        }
        return (int) mix(hash ^ tail);
    }

    /** No two names have the same. Kernels must agree on it, so it is part of their protocol. */
    public static long ofName(long name) {
        long hash = name * MIXER;
        return (hash ^ hash >>> 32) * MIXER;
    }

    private static long mix(long value) {
        long product = (value ^ value >>> 32) * MIXER;
        return product ^ product >>> 32;
    }
}
