package dev.vatline.gateway.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.client.Relay;
import dev.vatline.gateway.session.SharedCall;
import dev.vatline.gateway.session.WebSessions;
import dev.vatline.gateway.web.HttpReply;
import dev.vatline.gateway.web.Rejection;
import dev.vatline.gateway.web.Request;
import dev.vatline.gateway.web.WebRoutes;
import dev.vatline.runtime.host.KeyedCalls;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** Many keyed calls in one POST. Each is what a POST to {@code /call} with its key would be, and has its own outcome. */
public final class CallBatch {
    private static final int BODY_BYTES = 1 << 20;
    private static final int RESULTS_BYTES = 4 << 20;

    private static final String FORM =
            "send {\"calls\": [{\"key\": KEY, \"vat\": NAME, \"method\": NAME, \"arguments\": [...]}, ...]}";

    private CallBatch() {}

    public static void addRoutes(WebRoutes routes, WebSessions sessions) {
        routes.sharedPost(Request.BATCH_PATH, BODY_BYTES, request -> start(request, routes, sessions));
    }

    private static CompletionStage<HttpReply> start(Request request, WebRoutes routes, WebSessions sessions) {
        if (request.header(Request.KEY_HEADER) != null) {
            throw malformed("it has an Idempotency-Key, where each call needs its own");
        }
        var batch = new SharedCall(request, sessions);
        batch.giveWayWith(Rejection::overloaded);
        batch.whenThereIsRoom(() -> {
            List<?> calls = callsIn(CallOrder.read(request.body().bytes()));
            request.body().release();
            List<SharedCall> parts = batch.split(calls.size(), RESULTS_BYTES);
            List<KeyedSender.Item> items = new ArrayList<>();
            calls.forEach(call -> items.add(item(call, items.size(), parts.get(items.size()))));
            int hops =
                    items.stream().mapToInt(item -> item.order().hops().size()).sum();
            if (hops > CallOrder.MOST_HOPS) {
                throw tooMany();
            }
            routes.charge(request, Math.max(0, hops - 1));
            answerOnceAllAre(batch, parts);
            new KeyedSender(batch, Relay.trace(request.header("traceparent"))).send(items);
        });
        return batch.reply();
    }

    private static List<?> callsIn(Map<?, ?> body) {
        if (!body.keySet().equals(Set.of("calls")) || !(body.get("calls") instanceof List<?> calls)) {
            throw malformed("it is not an object that has only a list of calls");
        } else if (calls.size() > CallOrder.MOST_HOPS) {
            throw tooMany();
        }
        return calls;
    }

    private static KeyedSender.Item item(Object json, int index, SharedCall part) {
        if (!(json instanceof Map<?, ?> call
                && call.get("key") instanceof String key
                && RequestKeys.isSameInHeader(key))) {
            throw malformed(
                    "calls[%d] has no key of 1 to %d printable ASCII characters, without spaces or quotes around them"
                            .formatted(index, KeyedCalls.KEY_CHARS));
        }
        Map<?, ?> order = new LinkedHashMap<>(call);
        order.remove("key");
        try {
            return new KeyedSender.Item(key, CallOrder.of(order), new CallAnswer(part, key));
        } catch (Rejection rejection) {
            throw new Rejection(400, "BadRequest", "at calls[" + index + "], " + rejection.getMessage());
        }
    }

    private static void answerOnceAllAre(SharedCall batch, List<SharedCall> parts) {
        var _ = CompletableFuture.allOf(parts.stream().map(SharedCall::reply).toArray(CompletableFuture[]::new))
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        batch.guard(() -> batch.reply().complete(outcomesOf(parts)));
                    } else {
                        batch.reply().completeExceptionally(failure);
                    }
                });
    }

    /** Each part's body is one object on a line, which gains its status. */
    private static HttpReply outcomesOf(List<SharedCall> parts) {
        var out = new ByteArrayOutputStream();
        out.writeBytes("{\"outcomes\":[".getBytes(UTF_8));
        String separator = "";
        for (SharedCall part : parts) {
            var reply = (HttpReply.Content) part.reply().resultNow();
            out.writeBytes((separator + "{\"status\":" + reply.status() + ",").getBytes(UTF_8));
            out.write(reply.body(), 1, reply.body().length - 2);
            separator = ",";
        }
        out.writeBytes("]}\n".getBytes(UTF_8));
        return HttpReply.of(200, HttpReply.JSON, out.toByteArray());
    }

    private static Rejection tooMany() {
        return new Rejection(
                413, "TooLarge", "a batch may have " + CallOrder.MOST_HOPS + " calls, with those under \"then\"");
    }

    private static Rejection malformed(String why) {
        return new Rejection(400, "BadRequest", "the request is no batch, because " + why + "; " + FORM);
    }
}
