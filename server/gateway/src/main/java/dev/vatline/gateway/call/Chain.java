package dev.vatline.gateway.call;

import dev.vatline.api.Failure;
import dev.vatline.api.Failure.Certainty;
import dev.vatline.api.Promise;
import org.jspecify.annotations.Nullable;

/**
 * The results of calls that were each made on the result of the one before, and that their sender sees as one request.
 *
 * @param first null if it is not known, and then it is taken to have run
 */
public record Chain(@Nullable Promise<?> first, Promise<?> last) {
    /** A result that must settle before the request's outcome is known, or null. */
    public @Nullable Promise<?> awaited() {
        if (!last.isSettled()) {
            return last;
        }
        return first != null && !first.isSettled() && certainty(last) == Certainty.NOT_RUN ? first : null;
    }

    /** The last value. A failure says that the request did not run only if none of its calls did. */
    public @Nullable Object result() {
        Failure failure = last.failure().orElse(null);
        if (failure == null || failure.certainty() != Certainty.NOT_RUN) {
            return last.get();
        }
        Certainty start = first == null ? null : certainty(first);
        throw with(start == null ? Certainty.THREW : start, failure);
    }

    static Failure with(Certainty certainty, Failure failure) {
        return new Failure(certainty, failure.type(), failure.message(), failure.origin(), failure.details());
    }

    private static @Nullable Certainty certainty(Promise<?> result) {
        return result.failure().map(Failure::certainty).orElse(null);
    }
}
