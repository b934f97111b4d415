package dev.vatline.kernel.frame;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;

/**
 * Bytes that count against a connection until the call that carries them is delivered or rejected.
 *
 * @param vat its maker is the kernel that keeps the count
 * @param connection the kernel that the vat sent to, or {@link #SESSION}
 */
public record Charge(long vat, int connection, long bytes) {
    /** All of a client's traffic is one connection. */
    public static final int SESSION = Names.MAX_KERNELS;

    void write(Encoder out) {
        out.name(vat).number(connection).number(bytes);
    }

    static Charge read(Decoder in) {
        return new Charge(in.name(), in.below(SESSION + 1), in.amount());
    }
}
