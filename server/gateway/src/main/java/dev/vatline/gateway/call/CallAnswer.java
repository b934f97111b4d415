package dev.vatline.gateway.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.api.Failure;
import dev.vatline.api.Failure.Certainty;
import dev.vatline.api.Promise;
import dev.vatline.client.Relay;
import dev.vatline.gateway.session.SharedCall;
import dev.vatline.gateway.session.Unfolding;
import dev.vatline.gateway.web.HttpReply;
import dev.vatline.values.NameHandle;
import dev.vatline.values.Outcomes;
import dev.vatline.values.References;
import dev.vatline.values.Values;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.FrontDesk.Reply;
import dev.vatline.wire.Value;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns the outcome of one chain of calls into its status and its JSON. */
public final class CallAnswer {
    /**
     * What a host says of the request itself. Its other failures also come as thrown: a lost shard's, or that of an earlier
     * attempt's result that has grown too large to send.
     */
    private static final Set<String> REFUSALS = Set.of("KeyReused", "NotAllowed", "BadName", "Refusal");

    private static final String ORIGIN = "gateway";

    private final SharedCall call;
    private final Relay relay;
    private final @Nullable String key;

    CallAnswer(SharedCall call, @Nullable String key) {
        this.call = call;
        this.key = key;
        relay = call.relay();
    }

    /** For a request whose values could not be sent. */
    void refuse(IllegalArgumentException refusal) {
        call.reply().complete(show(Outcomes.toFailure(Outcomes.notRun(refusal, ORIGIN))));
    }

    void answer(Reply reply) {
        call.guard(() -> {
            switch (reply) {
                case Reply.Result result -> answer(new Value(result.value(), Value.EMPTY.references()));
                case Reply.Failed(Failure failure) -> answerFailed(failure);
                case Reply.Refused(Failure failure) -> answer(Promise.<FrontDesk.Keyed>failed(failure));
                case Reply.Promised(Promise<FrontDesk.Keyed> keyed) -> call.whenSettled(keyed, () -> answer(keyed));
            }
        });
    }

    private void answer(Value plain) {
        Object result;
        try {
            result = Values.decode(plain, Object.class, relay.scope());
        } catch (RuntimeException error) {
            answerFailed((Failure) relay.scope().unreadable(error));
            return;
        }
        giveResult(result, Map.of());
    }

    /** The promise must have settled. */
    void answer(Promise<FrontDesk.Keyed> keyed) {
        Failure failure = keyed.failure().orElse(null);
        if (failure == null) {
            FrontDesk.Keyed results = keyed.get();
            results.unheld()
                    .ifPresentOrElse(
                            unheld -> whenKept(
                                    results.last(),
                                    () -> Unfolding.run(() -> answer(
                                            unheld, (Map<?, ?>) results.last().get()))),
                            () -> answer(new Chain(results.first().orElse(null), results.last())));
        } else if (key != null && failure.type().equals("TooLarge")) {
            Promise<Boolean> isUsed = call.hold(relay.frontDesk().mayHaveUsed(key));
            call.whenSettled(isUsed, () -> call.reply().complete(showTooLarge(failure, isUsed)));
        } else {
            call.reply().complete(showKeyFailure(failure));
        }
    }

    /**
     * Sending it again would not help. But what is too large may be an earlier attempt's result. That attempt may also have had
     * a larger node, and may still be on its way to the key's shard.
     */
    private static HttpReply showTooLarge(Failure failure, Promise<Boolean> isUsed) {
        if (isUsed.failure().isPresent()) {
            return showKeyFailure(failure);
        }
        return show(isUsed.get() ? 410 : 413, Chain.with(Certainty.UNKNOWN, failure));
    }

    /** What a host refuses, it refuses on every attempt. After any other failure an earlier one may have run. */
    static HttpReply showKeyFailure(Failure failure) {
        Failure shown = Chain.with(REFUSALS.contains(failure.type()) ? Certainty.NOT_RUN : Certainty.UNKNOWN, failure);
        if (failure.type().equals("NoSuchKey")) {
            return show(404, shown);
        }
        // A 502 would invite retries, one of which would run once the key is no longer refused.
        return Set.of("KeyLost", "NoLongerAllowed").contains(failure.type()) ? show(410, shown) : show(shown);
    }

    void answer(Chain chain) {
        Promise<?> awaited = chain.awaited();
        if (awaited != null) {
            call.whenSettled(awaited, () -> answer(chain));
            return;
        }
        Unfolding.run(() -> answerSettled(chain, null));
    }

    private void answer(FrontDesk.Unheld result, Map<?, ?> marks) {
        Unfolding.makeRoomFor(result.bytes().length);
        giveResult(relay.read(result), marks);
    }

    private void giveResult(@Nullable Object result, Map<?, ?> marks) {
        byte[] line = JsonValues.showLine(Collections.singletonMap("result", result), marks, call::hasRoomFor);
        call.reply().complete(line == null ? noRoom() : HttpReply.of(200, HttpReply.JSON, line));
    }

    /** @param marks null until the result's references have been kept. It is then read again, since it is large once read. */
    private void answerSettled(Chain chain, @Nullable Map<?, ?> marks) {
        NameHandle last = References.handleOf(chain.last());
        if (last != null) {
            Unfolding.makeRoomFor(relay, last);
        }
        try {
            Object result = chain.result();
            Promise<Map<String, Long>> kept =
                    marks == null ? JsonValues.keepReferences(result, relay.frontDesk()) : null;
            if (kept == null) {
                giveResult(result, marks == null ? Map.of() : marks);
            } else {
                whenKept(call.hold(kept), () -> Unfolding.run(() -> answerSettled(chain, kept.get())));
            }
        } catch (Failure failure) {
            answerFailed(failure);
        }
    }

    /**
     * A 502 asks for another attempt, and one of those would run the call again once its key has expired. So an unknown
     * outcome gets 410 if it is the key's own, and not that of this attempt alone.
     */
    private void answerFailed(Failure failure) {
        call.ifAnswered(this::noteFailureShown);
        Promise<Boolean> isFinal = failure.certainty() == Certainty.UNKNOWN ? askIfFinal(failure) : null;
        if (isFinal == null) {
            call.reply().complete(show(failure));
            return;
        }
        call.whenSettled(
                isFinal,
                () -> call.reply().complete(isFinal.succeeded() && isFinal.get() ? show(410, failure) : show(failure)));
    }

    /** Null if there is no key, or the session has ended. */
    private @Nullable Promise<Boolean> askIfFinal(Failure failure) {
        try {
            return key == null ? null : call.hold(relay.frontDesk().hasEndedUnknown(key, failure.type()));
        } catch (Failure _) {
            return null;
        }
    }

    /** A result is given only if its references can be sent back. */
    private void whenKept(Promise<?> kept, Runnable answer) {
        call.whenSettled(
                kept,
                () -> kept.failure().ifPresentOrElse(failure -> call.reply().complete(showUnkept(failure)), answer));
    }

    /** Another attempt would not help with what is too large. */
    static HttpReply showUnkept(Failure cause) {
        String why = "the call has run, but the references in its result could not be kept: " + cause.message();
        Failure failure = new Failure(Certainty.UNKNOWN, cause.type(), why, cause.origin());
        return Set.of("TooLarge", "ValueTooLarge").contains(cause.type()) ? show(410, failure) : show(failure);
    }

    private void noteFailureShown() {
        try {
            if (key != null) {
                relay.frontDesk().failureShown(key);
            }
        } catch (Failure _) {
            // The session has ended, which may itself be the failure. If the call's own stays unshown, it is listed.
        }
    }

    private static HttpReply noRoom() {
        String why =
                "the call has run, but this node has no memory for its result until earlier ones have been read, or in this batch";
        return show(new Failure(Certainty.UNKNOWN, "Overloaded", why, ORIGIN));
    }

    /** A type has a status of its own only if nothing ran: a vat may pass on a failure of any type after it has acted. */
    public static HttpReply show(Failure failure) {
        int status = switch (failure.certainty()) {
            case UNKNOWN -> 502;
            case THREW -> 422;
            case NOT_RUN ->
                switch (failure.type()) {
                    case "NotAllowed" -> 403;
                    case "NoSuchVat", "NoSuchService" -> 404;
                    case "KeyReused" -> 409;
                    case "ConnectionCut", "ConnectionRefused", "SessionEnded", "Unavailable", "Unreachable" -> 503;
                    default -> 422;
                };
        };
        return show(status, failure);
    }

    private static HttpReply show(int status, Failure failure) {
        Map<String, String> error = new LinkedHashMap<>();
        error.put("type", failure.type());
        error.put("message", failure.message());
        error.put("certainty", failure.certainty().name());
        error.put("origin", failure.origin());
        return json(status, Map.of("error", error));
    }

    static HttpReply.Content json(int status, Map<String, ?> content) {
        return HttpReply.of(status, HttpReply.JSON, (JsonValues.show(content, Map.of()) + "\n").getBytes(UTF_8));
    }
}
