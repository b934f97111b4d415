package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;

/** Bytes that a source has sent on a crowded connection, and must now wait for. {@link Connections} pays them off. */
public final class Debt {
    int connection;

    /** Where the last of them went. */
    int kernel;

    long bytes;
    long paidUntilMillis;

    public boolean isPaid() {
        return bytes <= 0;
    }

    /** Adds what a later turn owes. */
    public void add(Debt later) {
        if (!later.isPaid()) {
            paidUntilMillis = isPaid() ? later.paidUntilMillis : paidUntilMillis;
            connection = later.connection;
            kernel = later.kernel;
            bytes += later.bytes;
        }
    }

    /** Makes this a token debt, which is paid at the same pace as an earlier one. */
    public void keepPlaceBehind(Debt earlier) {
        connection = earlier.connection;
        kernel = earlier.kernel;
        bytes = Connections.CALL_BYTES;
        paidUntilMillis = earlier.paidUntilMillis;
    }

    /** Starts to pay where an earlier debt ended, and takes over what was left of it. */
    public void follow(Debt earlier) {
        bytes += earlier.bytes;
        paidUntilMillis = Math.max(paidUntilMillis, earlier.paidUntilMillis);
    }

    public void write(Encoder out) {
        out.number(connection).number(kernel).number(bytes).number(paidUntilMillis);
    }

    public static Debt read(Decoder in) {
        Debt debt = new Debt();
        debt.connection = in.count();
        debt.kernel = in.count();
        debt.bytes = in.number();
        debt.paidUntilMillis = in.number();
        return debt;
    }
}
