package dev.vatline.audit.vats;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;

/** What a caller was told of a call. */
public record Outcome(String certainty, String type) {
    public static final Outcome SUCCEEDED = new Outcome("", "");
    public static final Outcome REFUSED_BY_CUT = new Outcome("NOT_RUN", "ConnectionCut");

    public boolean isNotRun() {
        return certainty.equals("NOT_RUN");
    }

    public static Outcome of(Promise<?> settled) {
        return settled.failure().map(Outcome::of).orElse(SUCCEEDED);
    }

    public static Outcome of(Failure failure) {
        return new Outcome(failure.certainty().name(), failure.type());
    }
}
