package dev.vatline.gateway.call;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Limits;
import dev.vatline.client.Relay;
import dev.vatline.gateway.session.ResendGuard;
import dev.vatline.gateway.session.SharedCall;
import dev.vatline.gateway.session.WebSessions;
import dev.vatline.gateway.web.Body;
import dev.vatline.gateway.web.HttpReply;
import dev.vatline.gateway.web.Rejection;
import dev.vatline.gateway.web.Request;
import dev.vatline.gateway.web.WebRoutes;
import dev.vatline.values.References;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.wire.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionStage;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One call, or one chain, as a POST of JSON to {@code /call}. With an {@code Idempotency-Key} it is safe to repeat, and its caller
 * can leave once it is saved, and ask for the outcome later. */
public final class PlainCall {
    private static final HttpReply.Content SAVED = CallAnswer.json(202, Map.of("saved", true));

    private final SharedCall call;
    private final Relay relay;
    private final Body body;
    private final @Nullable Trace trace;

    private PlainCall(Request request, WebSessions sessions) {
        body = request.body();
        trace = Relay.trace(request.header("traceparent"));
        call = new SharedCall(request, sessions);
        relay = call.relay();
    }

    public static void addRoutes(WebRoutes routes, WebSessions sessions) {
        WebRoutes.Handler unkeyed = new ResendGuard(
                sessions,
                request -> new PlainCall(request, sessions).start(null, true, calls -> routes.charge(request, calls)),
                (_, why) -> CallAnswer.show(why).now());
        routes.sharedPost("/call", Limits.VALUE_BYTES, request -> {
            String key = RequestKeys.inHeader(request);
            return key == null
                    ? unkeyed.handle(request)
                    : new PlainCall(request, sessions)
                            .start(key, !request.prefersNotToWait(), calls -> routes.charge(request, calls));
        });
        routes.sharedGet(RequestKeys.OUTCOMES + "*", request -> {
            List<String> keys = RequestKeys.inAddress(request);
            return new PlainCall(request, sessions).look(keys);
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
        var answer = new CallAnswer(call, keys.get(index));
        Promise<Optional<FrontDesk.Keyed>> keyed = answers.get(index);
        if (keyed.succeeded()) {
            keyed.get()
                    .map(Promise::of)
                    .ifPresentOrElse(answer::answer, () -> call.reply().complete(SAVED));
        } else {
            answer.answer(Promise.failed(keyed.failure().orElseThrow()));
        }
    }

    private void acknowledge(String once, Promise<FrontDesk.Keyed> keyed, CallAnswer answer) {
        if (keyed.succeeded()) {
            call.reply()
                    .complete(SAVED.with("Location", RequestKeys.locationOf(once))
                            .with("Preference-Applied", "respond-async"));
        } else {
            answer.answer(keyed);
        }
    }

    /** {@code charge} counts a chain's later calls toward its holder's rate. */
    private CompletionStage<HttpReply> start(@Nullable String key, boolean waits, IntConsumer charge) {
        call.giveWayWith(Rejection::overloaded);
        call.whenThereIsRoom(() -> {
            CallOrder order = CallOrder.of(CallOrder.read(body.bytes()));
            body.release();
            charge.accept(order.hops().size() - 1);
            var answer = new CallAnswer(call, key);
            if (key == null) {
                send(order, answer);
            } else if (waits) {
                new KeyedSender(call, trace).send(List.of(new KeyedSender.Item(key, order, answer)));
            } else {
                var keyed = new KeyedSender(call, trace).start(new KeyedSender.Item(key, order, answer));
                if (keyed != null) {
                    call.whenSettled(keyed, () -> acknowledge(key, keyed, answer));
                }
            }
        });
        return call.reply();
    }

    private void send(CallOrder order, CallAnswer answer) {
        try {
            List<Promise<?>> ends = relay.traced(trace, () -> relay.together(() -> firstAndLastResults(order)));
            ends.stream().distinct().forEach(call::hold);
            answer.answer(new Chain(ends.getFirst(), ends.getLast()));
        } catch (IllegalArgumentException refusal) {
            answer.refuse(refusal);
        }
    }

    private List<Promise<?>> firstAndLastResults(CallOrder order) {
        List<Promise<?>> results = new ArrayList<>();
        Remote target = call.hostToLookUp(order.vat()).lookupUnordered(order.vat());
        for (CallOrder.Hop hop : order.hops()) {
            results.add(References.call(target, hop.method(), JsonValues.link(hop.arguments(), relay.frontDesk())));
            target = results.getLast();
        }
        return List.of(results.getFirst(), results.getLast());
    }
}
