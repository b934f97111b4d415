package dev.vatline.kernel.stream;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Hashes;
import dev.vatline.base.MalformedException;

/** A Bloom filter of names. With 10,000 in it, it takes one other name in a hundred for one of them. */
final class TargetFilter {
    private static final int INDEX_BITS = 17;
    private static final int BYTES = (1 << INDEX_BITS) / Byte.SIZE;
    private static final int PROBES = 3;

    private final byte[] bits;

    TargetFilter() {
        this(new byte[BYTES]);
    }

    private TargetFilter(byte[] bits) {
        this.bits = bits;
    }

    void add(long name) {
        for (int probe = 0; probe < PROBES; probe++) {
            int index = indexOf(name, probe);
            bits[index / Byte.SIZE] |= (byte) (1 << (index % Byte.SIZE));
        }
    }

    boolean mayContain(long name) {
        for (int probe = 0; probe < PROBES; probe++) {
            int index = indexOf(name, probe);
            if ((bits[index / Byte.SIZE] & (1 << (index % Byte.SIZE))) == 0) {
                return false;
            }
        }
        return true;
    }

    void write(Encoder out) {
        out.bytes(bits);
    }

    static TargetFilter read(Decoder in) {
        byte[] bits = in.bytes();
        if (bits.length != BYTES) {
            throw new MalformedException("a filter of stuck targets has " + bits.length + " bytes");
        }
        return new TargetFilter(bits);
    }

    private static int indexOf(long name, int probe) {
        return (int) (Hashes.ofName(name) >>> (Long.SIZE - (probe + 1) * INDEX_BITS)) & ((1 << INDEX_BITS) - 1);
    }
}
