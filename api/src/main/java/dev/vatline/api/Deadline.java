package dev.vatline.api;

import dev.vatline.api.spi.CurrentTurn;
import java.time.Instant;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives a vat's calls to services a time after which no attempt of them starts. It needs cluster version 6. */
public final class Deadline {
    private Deadline() {}

    /**
     * Runs a block, whose calls must all be to {@linkplain Directory#service services}. A call that has no answer at the deadline, and
     * no attempt under way, fails with {@code ServiceGaveUp}. Its certainty is {@code NOT_RUN} only if no attempt can have run it.
     */
    public static <T extends @Nullable Object> T at(Instant time, Supplier<T> calls) {
        return CurrentTurn.get().withDeadline(time, calls);
    }
}
