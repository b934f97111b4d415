package dev.vatline.values;

import dev.vatline.api.Failure;
import dev.vatline.api.Remote;
import dev.vatline.api.spi.Ready;
import dev.vatline.wire.Outcome;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Turns results and errors into the kernel's outcomes, and back. */
public final class Outcomes {
    /** Longer details are dropped, since a part of them could not be read. */
    public static final int DETAILS_CHARS = 16_000;

    private static final int MESSAGE_CHARS = 4000;
    private static final int LABEL_CHARS = 400;

    private Outcomes() {}

    /** The outcome of a method that returned this. It is never a failure: that would undo the method's turn. */
    public static Outcome of(@Nullable Object result, Scope scope) {
        return switch (result) {
            case null -> Outcome.Data.NOTHING;
            case Ready.Fulfilled<?> promise -> of(promise.value(), scope);
            case Ready.Rejected<?> promise ->
                new Outcome.Reference(scope.mention(scope.broken(threw(promise.error(), scope.origin()))));
            case NamedPromise<?> promise -> promise.asResult(scope);
            case Remote remote -> new Outcome.Reference(scope.mention(References.exported(remote, scope)));
            default -> new Outcome.Data(Values.encode(result, scope));
        };
    }

    /** The outcome of a method that threw. */
    public static Outcome.Failure threw(Throwable error, String origin) {
        return rejection(error, origin).asRan();
    }

    /** The outcome of a message that could not be delivered. */
    public static Outcome.Failure notRun(Throwable error, String origin) {
        return rejection(error, origin).asNotRun();
    }

    /** The outcome of a promise that a program rejects. A failure that it passes on keeps its certainty. */
    public static Outcome.Failure rejection(Throwable error, String origin) {
        Failure failure = error instanceof ValueException bad
                ? new Failure(Failure.Certainty.THREW, bad.failureType(), bad.getMessage(), origin)
                : Failure.of(error, origin);
        return new Outcome.Failure(
                Outcome.Certainty.valueOf(failure.certainty().name()),
                shorten(failure.type(), LABEL_CHARS),
                shorten(failure.message(), MESSAGE_CHARS),
                shorten(failure.origin(), LABEL_CHARS),
                failure.details().length() > DETAILS_CHARS ? "" : shorten(failure.details(), DETAILS_CHARS));
    }

    public static Failure toFailure(Outcome.Failure failure) {
        Failure.Certainty certainty =
                Failure.Certainty.valueOf(failure.certainty().name());
        return new Failure(certainty, failure.type(), failure.message(), failure.origin(), failure.details());
    }

    /** Text for people. Half of a surrogate pair becomes a question mark, so that a failure can always be saved. */
    public static String shorten(String text, int chars) {
        String start = text.length() <= chars
                ? text
                : text.substring(0, Character.isLowSurrogate(text.charAt(chars)) ? chars - 1 : chars) + "...";
        return new String(start.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8);
    }
}
