package dev.vatline.bench.chaos.program;

import dev.vatline.api.Promise;

/** Holds money, and may be overdrawn. */
public interface Account extends Witness {
    /** Returns the new balance. */
    Promise<Long> deposit(String message, long cents);

    /** Returns the payee's new balance. The deposit that it sends is named by {@link #depositOf}. */
    Promise<Long> pay(String message, String payeeName, Account payee, long cents);

    static String depositOf(String payment) {
        return payment + "/deposit";
    }
}
