package dev.vatline.gateway.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Limits;
import dev.vatline.client.Relay;
import dev.vatline.gateway.session.Sessions;
import dev.vatline.gateway.web.Rejection;
import dev.vatline.gateway.web.Reply;
import dev.vatline.gateway.web.Request;
import dev.vatline.gateway.web.Routes;
import dev.vatline.node.access.Tokens;
import dev.vatline.runtime.host.KeyedCalls;
import dev.vatline.values.Handle;
import dev.vatline.values.Outcomes;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.ValueException;
import dev.vatline.values.Values;
import io.netty.channel.ChannelFutureListener;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One call, or one chain, as a POST of JSON to {@code /call}. With an {@code Idempotency-Key} it is safe to repeat. */
public final class PlainCall {
    private static final int KEY_CHARS = KeyedCalls.KEY_CHARS;
    private static final String ORIGIN = "gateway";
    private static final int MOST_HOPS = 1000;
    private static final String FORM = "send {\"vat\": NAME, \"method\": NAME, \"arguments\": [...]},"
            + " and optionally \"then\": [{\"method\": NAME, \"arguments\": [...]}, ...]";

    private record Hop(String method, List<?> arguments) {}

    private PlainCall() {}

    public static void addRoutes(Routes routes, Sessions sessions) {
        routes.sharedPost("/call", Limits.VALUE_BYTES, request -> answer(request, sessions));
    }

    private static CompletionStage<Reply> answer(Request request, Sessions sessions) {
        Map<?, ?> call = read(request.body());
        if (!(call.get("vat") instanceof String vat)) {
            throw malformed("it names no vat");
        }
        List<Hop> hops = hops(call);
        String key = key(request);
        var reply = new CompletableFuture<Reply>();
        Sessions.Shared session = sessions.join(request);
        var _ = reply.whenComplete((_, _) -> session.leave());
        Relay relay = session.relay();
        // A call that has been sent still runs if the caller goes away.
        ChannelFutureListener gone = _ -> reply.complete(Reply.text(499, "the caller has gone"));
        var _ = request.socket().closeFuture().addListener(gone);
        var _ = reply.whenComplete((_, _) -> request.socket().closeFuture().removeListener(gone));
        Supplier<Promise<?>> calls = () -> key == null ? send(relay, vat, hops) : sendOnce(relay, vat, hops, key);
        start(
                relay,
                () -> relay.traced(Relay.trace(request.header("traceparent")), () -> relay.together(calls)),
                reply);
        return reply;
    }

    private static void start(Relay relay, Supplier<Promise<?>> calls, CompletableFuture<Reply> reply) {
        if (reply.isDone() || !relay.hasRoom(() -> start(relay, calls, reply))) {
            return;
        }
        try {
            Promise<?> result = calls.get();
            Handle handle = Objects.requireNonNull(References.handleOf(result));
            var _ = reply.whenComplete((_, _) -> relay.drop(handle));
            relay.whenSettled(handle, () -> reply.complete(show(result)));
        } catch (IllegalArgumentException refusal) {
            reply.complete(show(Outcomes.toFailure(Outcomes.notRun(refusal, ORIGIN))));
        }
    }

    private static Promise<?> send(Relay relay, String vat, List<Hop> hops) {
        Promise<?> target = Promise.of(lookUp(relay, vat));
        for (Hop hop : hops) {
            target = References.call(target, hop.method, JsonValues.link(hop.arguments, name -> lookUp(relay, name)));
        }
        return target;
    }

    /** The fingerprint is of what the request means, so a retry may differ in its spaces. */
    private static Promise<?> sendOnce(Relay relay, String vat, List<Hop> hops, String key) {
        List<Packed> messages = new ArrayList<>();
        List<Object> meaning = new ArrayList<>(List.of(vat));
        for (Hop hop : hops) {
            List<?> arguments = JsonValues.link(hop.arguments, name -> lookUp(relay, name));
            messages.add(Packed.of(Values.message(hop.method, arguments, relay.scope()), relay.scope()));
            meaning.add(List.of(hop.method, hop.arguments));
        }
        return relay.frontDesk().callOnce(key, Tokens.digest(JsonValues.show(meaning)), vat, messages);
    }

    private static Remote lookUp(Relay relay, String vat) {
        return relay.frontDesk().lookup(vat, "");
    }

    private static Reply show(Promise<?> result) {
        try {
            return json(200, Collections.singletonMap("result", result.get()));
        } catch (Failure failure) {
            return show(failure);
        } catch (ValueException unreadable) {
            return show(Outcomes.toFailure(Outcomes.threw(unreadable, ORIGIN)));
        }
    }

    private static Reply show(Failure failure) {
        int status = switch (failure.type()) {
            case "NoSuchVat" -> 404;
            case "NotAllowed" -> 403;
            case "KeyReused" -> 409;
            default -> failure.certainty() == Failure.Certainty.UNKNOWN ? 502 : 422;
        };
        Map<String, String> error = new LinkedHashMap<>();
        error.put("type", failure.type());
        error.put("message", failure.message());
        error.put("certainty", failure.certainty().name());
        error.put("origin", failure.origin());
        return json(status, Map.of("error", error));
    }

    private static Reply json(int status, Map<String, ?> content) {
        return Reply.of(status, Reply.JSON, (JsonValues.show(content) + "\n").getBytes(UTF_8));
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
        if (!(json instanceof Map<?, ?> call && call.get("method") instanceof String method)) {
            throw malformed("a call names no method");
        }
        for (Object key : call.keySet()) {
            if (!key.equals("method")
                    && !key.equals("arguments")
                    && !List.of(otherKeys).contains(key.toString())) {
                throw malformed(Values.quote(key.toString()) + " is not one of its keys");
            }
        }
        if (Objects.requireNonNullElse(call.get("arguments"), List.of()) instanceof List<?> arguments) {
            return new Hop(method, arguments);
        }
        throw malformed("\"arguments\" is not a list");
    }

    /** The standard has it in quotes, and most tools send it bare. */
    private static @Nullable String key(Request request) {
        String header = request.header("idempotency-key");
        String key = header == null ? null : header.replaceFirst("^\"(.*)\"$", "$1");
        if (key != null && (key.isEmpty() || key.length() > KEY_CHARS)) {
            throw new Rejection(400, "BadRequest", "an Idempotency-Key must have 1 to " + KEY_CHARS + " characters");
        }
        return key;
    }

    private static Rejection malformed(String why) {
        return new Rejection(400, "BadRequest", "the body is no call, because " + why + "; " + FORM);
    }
}
