package dev.vatline.gateway.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.api.Failure;
import dev.vatline.api.Failure.Certainty;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Limits;
import dev.vatline.client.Relay;
import dev.vatline.gateway.session.ResendGuard;
import dev.vatline.gateway.session.SharedCall;
import dev.vatline.gateway.session.Unfolding;
import dev.vatline.gateway.session.WebSessions;
import dev.vatline.gateway.web.Body;
import dev.vatline.gateway.web.HttpReply;
import dev.vatline.gateway.web.Rejection;
import dev.vatline.gateway.web.Request;
import dev.vatline.gateway.web.WebRoutes;
import dev.vatline.node.access.Tokens;
import dev.vatline.values.NameHandle;
import dev.vatline.values.Outcomes;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.Values;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.wire.Trace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One call, or one chain, as a POST of JSON to {@code /call}. With an {@code Idempotency-Key} it is safe to repeat, and its caller
 * can leave once it is saved, and ask for the outcome later. */
public final class PlainCall {
    private static final HttpReply.Content SAVED = json(202, Map.of("saved", true));

    /**
     * What a host says of the request itself. Its other failures also come as thrown: a lost shard's, or that of an earlier
     * attempt's result that has grown too large to send.
     */
    private static final Set<String> REFUSALS = Set.of("KeyReused", "NotAllowed", "BadName", "Refusal");

    private static final String ORIGIN = "gateway";
    private static final int MOST_HOPS = 1000;
    private static final String FORM = "send {\"vat\": NAME, \"method\": NAME, \"arguments\": [...]},"
            + " and optionally \"then\": [{\"method\": NAME, \"arguments\": [...]}, ...]";

    private record Hop(String method, List<?> arguments) {}

    private record Order(String vat, List<Hop> hops) {}

    private final SharedCall call;
    private final Relay relay;
    private final Body body;
    private final @Nullable Trace trace;
    private @Nullable String key;

    private PlainCall(Request request, WebSessions sessions, @Nullable String key) {
        this.key = key;
        body = request.body();
        trace = Relay.trace(request.header("traceparent"));
        call = new SharedCall(request, sessions);
        relay = call.relay();
    }

    public static void addRoutes(WebRoutes routes, WebSessions sessions) {
        WebRoutes.Handler unkeyed = new ResendGuard(
                sessions,
                request -> new PlainCall(request, sessions, null).start(true),
                (_, why) -> show(why).now());
        routes.sharedPost("/call", Limits.VALUE_BYTES, request -> {
            String key = RequestKeys.inHeader(request);
            return key == null
                    ? unkeyed.handle(request)
                    : new PlainCall(request, sessions, key).start(!RequestKeys.prefersNotToWait(request));
        });
        routes.sharedGet(RequestKeys.OUTCOMES + "*", request -> {
            List<String> keys = RequestKeys.inAddress(request);
            return new PlainCall(request, sessions, keys.getFirst()).look(keys);
        });
    }

    private CompletionStage<HttpReply> look(List<String> keys) {
        call.whenThereIsRoom(() -> answerFirstFound(
                keys,
                keys.stream()
                        .map(each -> call.hold(relay.frontDesk().resultsOfKey(each)))
                        .toList()));
        return call.reply();
    }

    /** It says {@code NoSuchKey} only if that is true of every key. */
    private void answerFirstFound(List<String> keys, List<Promise<Optional<FrontDesk.Keyed>>> answers) {
        for (Promise<?> answer : answers) {
            if (!answer.isSettled()) {
                call.whenSettled(answer, () -> answerFirstFound(keys, answers));
                return;
            }
        }
        List<Boolean> areMissing = answers.stream()
                .map(answer -> answer.failure().map(Failure::type).equals(Optional.of("NoSuchKey")))
                .toList();
        int index = Math.max(0, areMissing.indexOf(false));
        key = keys.get(index);
        Promise<Optional<FrontDesk.Keyed>> keyed = answers.get(index);
        if (keyed.succeeded()) {
            keyed.get()
                    .map(Promise::of)
                    .ifPresentOrElse(this::answer, () -> call.reply().complete(SAVED));
        } else {
            answer(Promise.failed(keyed.failure().orElseThrow()));
        }
    }

    private void acknowledge(String once, Promise<FrontDesk.Keyed> keyed) {
        if (keyed.succeeded()) {
            call.reply()
                    .complete(SAVED.with("Location", RequestKeys.locationOf(once))
                            .with("Preference-Applied", "respond-async"));
        } else {
            answer(keyed);
        }
    }

    private CompletionStage<HttpReply> start(boolean waits) {
        call.giveWayWith(Rejection::overloaded);
        call.whenThereIsRoom(() -> {
            // Parsed, it can be fifty times as large, so nothing waits in that form.
            Order order = order(read(body.bytes()));
            body.release();
            try {
                String once = key;
                if (once == null) {
                    List<Promise<?>> ends = together(() -> send(order));
                    ends.stream().distinct().forEach(call::hold);
                    answer(new Chain(ends.getFirst(), ends.getLast()));
                } else {
                    Promise<FrontDesk.Keyed> keyed = call.hold(together(() -> sendOnce(once, order)));
                    call.whenSettled(keyed, waits ? () -> answer(keyed) : () -> acknowledge(once, keyed));
                }
            } catch (IllegalArgumentException refusal) {
                call.reply().complete(show(Outcomes.toFailure(Outcomes.notRun(refusal, ORIGIN))));
            }
        });
        return call.reply();
    }

    private <T> T together(Supplier<T> calls) {
        return relay.traced(trace, () -> relay.together(calls));
    }

    /** Returns the first result and the last. */
    private List<Promise<?>> send(Order order) {
        List<Promise<?>> results = new ArrayList<>();
        Remote target = call.shardOf(order.vat).lookupUnordered(order.vat);
        for (Hop hop : order.hops) {
            results.add(References.call(target, hop.method, JsonValues.link(hop.arguments, relay.frontDesk())));
            target = results.getLast();
        }
        return List.of(results.getFirst(), results.getLast());
    }

    /** The fingerprint is of what the request means, so a retry may differ in its spaces and in the order of its keys. */
    private Promise<FrontDesk.Keyed> sendOnce(String once, Order order) {
        List<Packed> messages = new ArrayList<>();
        List<Object> meaning = new ArrayList<>(List.of(order.vat));
        for (Hop hop : order.hops) {
            List<?> arguments = JsonValues.link(hop.arguments, relay.frontDesk());
            messages.add(Packed.of(Values.message(hop.method, arguments, relay.scope()), relay.scope()));
            meaning.add(List.of(hop.method, hop.arguments));
        }
        // Format 1 saved only the second.
        String fingerprint = Stream.of(JsonValues.writeSorted(meaning), JsonValues.write(meaning))
                .distinct()
                .map(Tokens::digest)
                .collect(Collectors.joining(" "));
        return call.shardOf(once).callOnce(once, fingerprint, order.vat, messages);
    }

    private void answer(Promise<FrontDesk.Keyed> keyed) {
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

    private void answer(Chain chain) {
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
        Promise<Boolean> isFinal = failure.certainty() == Certainty.UNKNOWN ? askIfFinal(failure) : null;
        if (isFinal == null) {
            noteFailureShown();
            call.reply().complete(show(failure));
            return;
        }
        call.whenSettled(isFinal, () -> {
            noteFailureShown();
            call.reply().complete(isFinal.succeeded() && isFinal.get() ? show(410, failure) : show(failure));
        });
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
        String why = "the call has run, but this node has no memory for its result until earlier ones have been read";
        return show(new Failure(Certainty.UNKNOWN, "Overloaded", why, ORIGIN));
    }

    /** A type has a status of its own only if nothing ran: a vat may pass on a failure of any type after it has acted. */
    private static HttpReply show(Failure failure) {
        int status = switch (failure.certainty()) {
            case UNKNOWN -> 502;
            case THREW -> 422;
            case NOT_RUN ->
                switch (failure.type()) {
                    case "NotAllowed" -> 403;
                    case "NoSuchVat" -> 404;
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

    private static HttpReply.Content json(int status, Map<String, ?> content) {
        return HttpReply.of(status, HttpReply.JSON, (JsonValues.show(content, Map.of()) + "\n").getBytes(UTF_8));
    }

    private static Map<?, ?> read(byte[] body) {
        try {
            if (JsonValues.read(body) instanceof Map<?, ?> call) {
                return call;
            }
            throw malformed("it is not an object");
        } catch (IllegalArgumentException notJson) {
            throw malformed("it " + notJson.getMessage());
        }
    }

    private static Order order(Map<?, ?> call) {
        List<Hop> hops = hops(call);
        if (call.get("vat") instanceof String vat) {
            return new Order(vat, hops);
        }
        throw malformed("it names no vat");
    }

    private static List<Hop> hops(Map<?, ?> call) {
        List<Hop> hops = new ArrayList<>(List.of(hop(call, "vat", "then")));
        if (!(Objects.requireNonNullElse(call.get("then"), List.of()) instanceof List<?> later)
                || later.size() > MOST_HOPS) {
            throw malformed("\"then\" is not a list of up to " + MOST_HOPS + " calls");
        }
        later.forEach(next -> hops.add(hop(next)));
        return hops;
    }

    private static Hop hop(@Nullable Object json, String... otherKeys) {
        if (!(json instanceof Map<?, ?> call)) {
            throw malformed("a call is not an object");
        }
        for (Object key : call.keySet()) {
            if (!key.equals("method")
                    && !key.equals("arguments")
                    && !List.of(otherKeys).contains(key.toString())) {
                throw malformed(Values.quote(key.toString()) + " is not one of its keys");
            }
        }
        if (!(call.get("method") instanceof String method)) {
            throw malformed("a call names no method");
        }
        if (Objects.requireNonNullElse(call.get("arguments"), List.of()) instanceof List<?> arguments) {
            return new Hop(method, arguments);
        }
        throw malformed("\"arguments\" is not a list");
    }

    private static Rejection malformed(String why) {
        return new Rejection(400, "BadRequest", "the body is no call, because " + why + "; " + FORM);
    }
}
