package dev.vatline.examples.reservation;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** A bank that takes money in two steps. Each payment that it has agreed to must be settled or cancelled. */
public interface Payee extends Remote {
    /**
     * The bank's own money.
     *
     * @param expected agreed to, and neither settled nor cancelled
     */
    record Takings(long received, long expected) {}

    /** Succeeds if the bank agrees to take the payment. That can take any time. */
    Promise<Void> ask(long payment, long cents);

    Promise<Void> settle(long payment);

    void cancel(long payment);

    Promise<Takings> takings();
}
