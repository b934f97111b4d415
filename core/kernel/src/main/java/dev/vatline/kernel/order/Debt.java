package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.flow.Window;

/**
 * Bytes that a source has sent past its {@link Window}. It sends no more until it has waited them out at the slowest pace, or
 * is back within its window.
 */
public final class Debt {
    private int connection;
    private int kernel;
    private long bytes;
    private long paidUntilMillis;

    public int connection() {
        return connection;
    }

    /** Where the last of the bytes went. */
    public int kernel() {
        return kernel;
    }

    public long bytes() {
        return bytes;
    }

    public boolean isPaid() {
        return bytes <= 0;
    }

    public void add(int onConnection, int toKernel, long sentBytes, long nowMillis) {
        paidUntilMillis = isPaid() ? nowMillis : paidUntilMillis;
        connection = onConnection;
        kernel = toKernel;
        bytes += sentBytes;
    }

    /** Adds what a later turn owes. */
    public void add(Debt later) {
        if (!later.isPaid()) {
            add(later.connection, later.kernel, later.bytes, later.paidUntilMillis);
        }
    }

    public void forgive() {
        bytes = 0;
    }

    /** Pays for the time that has passed, and returns how many milliseconds the rest will take. */
    public long pay(long bytesPerSecond, long nowMillis) {
        long paid = (long) ((double) bytesPerSecond * (double) (nowMillis - paidUntilMillis) / 1000);
        if (paid > 0) {
            bytes = Math.max(0, bytes - paid);
            paidUntilMillis = nowMillis;
        }
        return bytes * 1000 / bytesPerSecond;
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
