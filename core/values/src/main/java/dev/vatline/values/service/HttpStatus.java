package dev.vatline.values.service;

import dev.vatline.api.Failure;
import java.time.Duration;

/** The failure of a post whose status asks for another attempt. Its details carry the pause, and release 0.5.0 ignores them. */
public final class HttpStatus {
    private static final String TYPE = "HttpStatus";

    private HttpStatus() {}

    public static Failure failure(int status, Duration pause, String origin) {
        return new Failure(
                Failure.Certainty.UNKNOWN, TYPE, Integer.toString(status), origin, Long.toString(pause.toMillis()));
    }

    public static boolean isTooLarge(Failure failure) {
        return failure.type().equals(TYPE) && failure.message().equals("413");
    }

    /** How long the receiver has asked to be left alone. It is zero for any other failure. */
    public static long pauseMillis(Failure failure) {
        return failure.type().equals(TYPE) && failure.details().matches("\\d{1,18}")
                ? Long.parseLong(failure.details())
                : 0;
    }
}
