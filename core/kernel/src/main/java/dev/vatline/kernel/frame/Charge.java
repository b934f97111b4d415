package dev.vatline.kernel.frame;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;

/**
 * Bytes that count against a connection until the call that carries them is delivered or rejected.
 *
 * @param kernel where the vat was when it sent. If it has moved since, that kernel sends the credit on.
 * @param connection the kernel that the vat sent to, or {@link #SESSION}
 * @param tab names the call while it has unresolved promises or owes for their answers, and is otherwise {@link Names#NONE}
 * @param owedBytes the answers that it has gathered and that its source has not counted yet
 */
public record Charge(int kernel, long vat, int connection, long bytes, long tab, long owedBytes) {
    /** All of a client's traffic is one connection. */
    public static final int SESSION = Names.MAX_KERNELS;

    private static final int CONNECTIONS = SESSION + 1;

    public Charge(int kernel, long vat, int connection, long bytes) {
        this(kernel, vat, connection, bytes, Names.NONE, 0);
    }

    /** Another amount on the same connection, with no tab. */
    public Charge of(long otherBytes) {
        return new Charge(kernel, vat, connection, otherBytes);
    }

    public Charge onTab(long name, long owed) {
        return new Charge(kernel, vat, connection, bytes, name, owed);
    }

    /** A zero in place of the bytes says that they come later, after a tab. */
    public void write(Encoder out) {
        // Only a vat that is away from its maker takes the room for a kernel.
        int away = kernel == Names.maker(vat) ? 0 : kernel + 1;
        out.name(vat).number((long) away * CONNECTIONS + connection);
        if (tab != Names.NONE || bytes == 0) {
            out.number(0).name(tab).number(owedBytes);
        }
        out.number(bytes);
    }

    public static Charge read(Decoder in) {
        long vat = in.name();
        int both = in.below(CONNECTIONS * CONNECTIONS);
        int away = both / CONNECTIONS;
        Charge charge = new Charge(away == 0 ? Names.maker(vat) : away - 1, vat, both % CONNECTIONS, in.amount());
        if (charge.bytes != 0) {
            return charge;
        }
        long tab = in.name();
        long owedBytes = in.amount();
        return charge.of(in.amount()).onTab(tab, owedBytes);
    }
}
