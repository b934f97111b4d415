package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Hashes;
import dev.vatline.base.MalformedException;
import java.util.Arrays;

/**
 * A Bloom filter of names, which takes about one other name in a hundred for one of them. It has room for 10,000. It
 * then grows by layers, each twice as large as the last, up to 8 MiB and over three million names.
 */
final class TargetFilter {
    private static final int INDEX_BITS = 17;
    private static final int BYTES = (1 << INDEX_BITS) / Byte.SIZE;
    private static final int NAMES = 10_000;
    private static final int PROBES = 3;
    private static final int MOST_LAYERS = 9;

    /** With these a later layer errs once in 10,000 times, since the errors of all layers add up. */
    private static final int LATER_PROBES = 10;

    private static final int LATER_BITS_PER_NAME = 20;

    private byte[] bits;
    private int layers;
    private int roomNames = NAMES;

    TargetFilter() {
        this(new byte[BYTES], 1);
    }

    private TargetFilter(byte[] bits, int layers) {
        this.bits = bits;
        this.layers = layers;
    }

    void add(long name) {
        if (mayContain(name)) {
            return;
        }
        if (--roomNames < 0 && layers < MOST_LAYERS) {
            roomNames = (1 << (INDEX_BITS + layers)) / LATER_BITS_PER_NAME;
            bits = Arrays.copyOf(bits, bytesOf(++layers));
        }
        for (int probe = 0; probe < probesOf(layers - 1); probe++) {
            int index = indexOf(name, layers - 1, probe);
            bits[index / Byte.SIZE] |= (byte) (1 << (index % Byte.SIZE));
        }
    }

    boolean mayContain(long name) {
        for (int layer = 0; layer < layers; layer++) {
            if (mayContain(name, layer)) {
                return true;
            }
        }
        return false;
    }

    /** Its size, as a multiple of the first layer's. */
    int growth() {
        return bits.length / BYTES;
    }

    void write(Encoder out) {
        out.bytes(bits);
    }

    static TargetFilter read(Decoder in) {
        byte[] bits = in.bytes();
        int layers = Math.clamp(Integer.bitCount(bits.length / BYTES), 1, MOST_LAYERS);
        if (bits.length != bytesOf(layers)) {
            throw new MalformedException("a filter of stuck targets has " + bits.length + " bytes");
        }
        return new TargetFilter(bits, layers);
    }

    private boolean mayContain(long name, int layer) {
        for (int probe = 0; probe < probesOf(layer); probe++) {
            int index = indexOf(name, layer, probe);
            if ((bits[index / Byte.SIZE] & (1 << (index % Byte.SIZE))) == 0) {
                return false;
            }
        }
        return true;
    }

    private static int bytesOf(int layers) {
        return BYTES * ((1 << layers) - 1);
    }

    private static int probesOf(int layer) {
        return layer == 0 ? PROBES : LATER_PROBES;
    }

    private static int indexOf(long name, int layer, int probe) {
        long hash = Hashes.ofName(name);
        if (layer == 0) {
            return (int) (hash >>> (Long.SIZE - (probe + 1) * INDEX_BITS)) & ((1 << INDEX_BITS) - 1);
        }
        return bytesOf(layer) * Byte.SIZE + (int) (Hashes.ofName(hash + probe) >>> (Long.SIZE - INDEX_BITS - layer));
    }
}
