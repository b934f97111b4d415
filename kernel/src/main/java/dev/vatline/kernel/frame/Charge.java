package dev.vatline.kernel.frame;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;

/**
 * Bytes that count against a connection until the call that carries them is delivered or rejected.
 *
 * @param kernel where the vat was when it sent. If it has moved since, that kernel sends the credit on.
 * @param connection the kernel that the vat sent to, or {@link #SESSION}
 */
public record Charge(int kernel, long vat, int connection, long bytes) {
    /** All of a client's traffic is one connection. */
    public static final int SESSION = Names.MAX_KERNELS;

    private static final int CONNECTIONS = SESSION + 1;

    void write(Encoder out) {
        // Only a vat that is away from its maker takes the room for a kernel.
        int away = kernel == Names.maker(vat) ? 0 : kernel + 1;
        out.name(vat).number((long) away * CONNECTIONS + connection).number(bytes);
    }

    static Charge read(Decoder in) {
        long vat = in.name();
        int both = in.below(CONNECTIONS * CONNECTIONS);
        int away = both / CONNECTIONS;
        return new Charge(away == 0 ? Names.maker(vat) : away - 1, vat, both % CONNECTIONS, in.amount());
    }
}
