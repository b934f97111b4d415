package dev.vatline.examples.settlement;

import dev.vatline.api.Refusal;

/** An account's word that it did not take a deposit. */
public final class DepositRefused extends Refusal {
    public DepositRefused(String reason) {
        super(reason);
    }
}
