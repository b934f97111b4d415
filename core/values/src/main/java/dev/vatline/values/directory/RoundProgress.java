package dev.vatline.values.directory;

import dev.vatline.api.Failure;
import java.time.Instant;
import java.util.Optional;

/**
 * How far a {@linkplain RoundRequest round} has got. It goes through the vats in the order of their names.
 *
 * @param method empty if it migrates
 * @param last the name that it has come to
 * @param hasReachedAll whether no vat is left to call
 */
public record RoundProgress(
        String name,
        String vats,
        Optional<String> method,
        Instant started,
        String last,
        boolean hasReachedAll,
        long waiting,
        long succeeded,
        long failed) {
    /** A call that has failed, or else has no answer yet. */
    public record Straggler(String vat, Optional<Failure> failure) {}

    public boolean isFinished() {
        return hasReachedAll && waiting == 0;
    }

    public long called() {
        return waiting + succeeded + failed;
    }

    /** After more calls have been sent. */
    public RoundProgress reaching(String vat, boolean isLast, int calls) {
        return new RoundProgress(name, vats, method, started, vat, isLast, waiting + calls, succeeded, failed);
    }

    /** After one call has ended. */
    public RoundProgress answered(boolean hasSucceeded) {
        int good = hasSucceeded ? 1 : 0;
        return new RoundProgress(
                name, vats, method, started, last, hasReachedAll, waiting - 1, succeeded + good, failed + 1 - good);
    }
}
