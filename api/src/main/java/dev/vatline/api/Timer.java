package dev.vatline.api;

import dev.vatline.api.spi.CurrentTurn;

/** A step that waits for {@linkplain Durable#schedule a time} or {@linkplain Durable#whenCut a cut}. It can be saved, and any object of the same vat can cancel it. Its id cannot be guessed from that of another. */
public record Timer(long id) {
    /** Withdraws the step. If it has already run, this does nothing. */
    public void cancel() {
        CurrentTurn.get().cancel(this);
    }
}
