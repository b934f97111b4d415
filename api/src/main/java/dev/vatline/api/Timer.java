package dev.vatline.api;

import dev.vatline.api.spi.CurrentTurn;

/** A {@linkplain Durable#schedule scheduled} step. It can be saved, and any object of the same vat can cancel it. */
public record Timer(long id) {
    /** Withdraws the step. If it has already run, this does nothing. */
    public void cancel() {
        CurrentTurn.get().cancel(this);
    }
}
