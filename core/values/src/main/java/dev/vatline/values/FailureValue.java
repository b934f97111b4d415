package dev.vatline.values;

import dev.vatline.api.Failure;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A {@link Failure} as it is written. */
record FailureValue(Failure.Certainty certainty, String type, String message, String origin, Optional<String> details) {
    /** The usual form, which has no details. */
    private record Plain(Failure.Certainty certainty, String type, String message, String origin) {}

    static Record of(Failure failure) {
        requireAll(failure.certainty(), failure.type(), failure.message(), failure.origin());
        return failure.details().isEmpty()
                ? new Plain(failure.certainty(), failure.type(), failure.message(), failure.origin())
                : new FailureValue(
                        failure.certainty(),
                        failure.type(),
                        failure.message(),
                        failure.origin(),
                        Optional.of(failure.details()));
    }

    Failure toFailure() {
        requireAll(certainty, type, message, origin);
        return new Failure(certainty, type, message, origin, details.orElse(""));
    }

    private static void requireAll(@Nullable Object... parts) {
        if (Arrays.asList(parts).contains(null)) {
            throw ValueException.wrongType("a failure needs a certainty, a type, a message and an origin");
        }
    }
}
