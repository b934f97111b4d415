package dev.vatline.examples.reservation;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.time.Duration;

/** A bank that sends money only to those who agree to take it, and does not wait long for them. */
public interface Payer extends Remote {
    /** How a payment ended. In all but the first case, the money is available again. */
    enum Verdict {
        SETTLED,
        DECLINED,
        TIMED_OUT
    }

    /**
     * The bank's own money.
     *
     * @param lateAnswers how many agreements came after their timeout, and were cancelled
     */
    record Funds(long available, long reserved, long lateAnswers) {}

    /** Reserves the money, asks the payee, and then settles or releases it. */
    Promise<Verdict> pay(Payee payee, long cents, Duration patience);

    Promise<Funds> funds();
}
