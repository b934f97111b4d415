package dev.vatline.platform.wire;

import java.util.Arrays;

/** A packet inside another, behind one byte. Each direction costs one copy. */
final class Tagged {
    private Tagged() {}

    static byte[] wrap(int tag, byte[] inner) {
        byte[] outer = new byte[inner.length + 1];
        outer[0] = (byte) tag;
        System.arraycopy(inner, 0, outer, 1, inner.length);
        return outer;
    }

    static byte[] unwrap(byte[] outer) {
        return Arrays.copyOfRange(outer, 1, outer.length);
    }
}
