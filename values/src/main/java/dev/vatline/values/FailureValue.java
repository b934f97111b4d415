package dev.vatline.values;

import dev.vatline.api.Failure;

/** A {@link Failure} as it is written. */
record FailureValue(Failure.Certainty certainty, String type, String message, String origin) {
    static FailureValue of(Failure failure) {
        return new FailureValue(failure.certainty(), failure.type(), failure.message(), failure.origin());
    }

    Failure toFailure() {
        if (certainty == null || type == null || message == null || origin == null) {
            throw ValueException.wrongType("a failure needs a certainty, a type, a message and an origin");
        }
        return new Failure(certainty, type, message, origin);
    }
}
