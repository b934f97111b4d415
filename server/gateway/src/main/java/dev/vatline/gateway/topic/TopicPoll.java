package dev.vatline.gateway.topic;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.gateway.call.CallAnswer;
import dev.vatline.gateway.call.JsonValues;
import dev.vatline.gateway.session.SharedCall;
import dev.vatline.gateway.session.Unfolding;
import dev.vatline.gateway.session.WebSessions;
import dev.vatline.gateway.web.Access;
import dev.vatline.gateway.web.HttpReply;
import dev.vatline.gateway.web.Rejection;
import dev.vatline.gateway.web.Request;
import dev.vatline.gateway.web.WebRoutes;
import dev.vatline.platform.Loop;
import dev.vatline.values.Packed;
import dev.vatline.values.service.WorkerDesk;
import dev.vatline.values.service.WorkerDesk.Report;
import dev.vatline.values.topic.Batch;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One {@code POST /subscribers/NAME}. It acknowledges a reader's last batches and takes the next, as a worker of that service would. */
public final class TopicPoll {
    private static final String PATH = "/subscribers/";
    private static final int BODY_BYTES = 64 << 10;
    private static final int MOST_BATCHES = 64;
    private static final long LONGEST_WAIT_SECONDS = 20;

    /** How long past its wait a poll awaits an exchange. */
    private static final long PATIENCE_SECONDS = 10;

    private final SharedCall call;
    private final String subscriber;
    private boolean isAwaitingWork;
    private boolean isTimeUp;

    private TopicPoll(SharedCall call, String subscriber) {
        this.call = call;
        this.subscriber = subscriber;
    }

    public static void addRoutes(WebRoutes routes, WebSessions sessions) {
        routes.post(PATH + "*", Access.ANY_TOKEN, BODY_BYTES, request -> start(request, sessions));
    }

    private static CompletionStage<HttpReply> start(Request request, WebSessions sessions) {
        Map<?, ?> body = read(request.body().bytes());
        long seconds = number(Objects.requireNonNullElse(body.get("wait"), LONGEST_WAIT_SECONDS), LONGEST_WAIT_SECONDS);
        if (!(Objects.requireNonNullElse(body.get("acknowledge"), List.of()) instanceof List<?> numbers)) {
            throw malformed();
        }
        Packed nothing = new Packed(Value.EMPTY.bytes(), List.of());
        List<Report> reports = numbers.stream()
                .map(each -> new Report(number(each, Long.MAX_VALUE), nothing, null, null, true))
                .toList();
        var poll =
                new TopicPoll(new SharedCall(request, sessions), request.path().substring(PATH.length()));
        poll.exchange(reports);
        Loop.Timer timer = request.loop().schedule(TimeUnit.SECONDS.toNanos(seconds), poll::endWait);
        Loop.Timer limit = request.loop().schedule(TimeUnit.SECONDS.toNanos(seconds + PATIENCE_SECONDS), poll::giveUp);
        return poll.call.reply().whenComplete((_, _) -> {
            timer.cancel();
            limit.cancel();
        });
    }

    private void exchange(List<Report> reports) {
        isAwaitingWork = false;
        call.whenThereIsRoom(() -> {
            Promise<WorkerDesk.Batch> taken = call.hold(call.relay()
                    .together(() -> call.relay()
                            .frontDesk()
                            .joinService(subscriber)
                            .exchange(WorkerDesk.ofReader(reports), MOST_BATCHES, false)));
            call.whenSettled(
                    taken,
                    () -> taken.failure()
                            .ifPresentOrElse(
                                    failure -> call.reply().complete(CallAnswer.show(failure)),
                                    () -> take(taken.get())));
        });
    }

    private void take(WorkerDesk.Batch taken) {
        List<Long> numbers = new ArrayList<>();
        List<Batch> batches = new ArrayList<>();
        List<Report> refusals = new ArrayList<>();
        for (WorkerDesk.Job job : taken.jobs()) {
            Optional<Batch> batch = Batch.in(new Value(job.message().bytes(), Value.EMPTY.references()));
            if (batch.isPresent()) {
                numbers.add(job.number());
                batches.add(batch.get());
            } else {
                // Only a node of release 0.6.0 gives a reader a caller's call. That goes back, to wait for a worker.
                var refusal =
                        new Failure(Failure.Certainty.NOT_RUN, "UnknownMethod", "a poll only reads topics", "gateway");
                refusals.add(new Report(job.number(), null, null, refusal, false));
            }
        }
        if (!numbers.isEmpty() || (isTimeUp && refusals.isEmpty())) {
            reply(numbers, batches);
        } else if (!refusals.isEmpty() || taken.work().isEmpty()) {
            exchange(refusals);
        } else {
            isAwaitingWork = true;
            call.whenSettled(taken.work().get(), () -> exchange(List.of()));
        }
    }

    /** An exchange that is under way is awaited, since a reply says that the acknowledgements are saved. */
    private void endWait() {
        isTimeUp = true;
        if (isAwaitingWork) {
            reply(List.of(), List.of());
        }
    }

    private void giveUp() {
        call.reply()
                .complete(CallAnswer.show(new Failure(
                        Failure.Certainty.UNKNOWN,
                        "Timeout",
                        "the subscriber does not answer, and may be paused: send the same request again",
                        "gateway")));
    }

    /** The batches that there is no room for are offered again, like any that have not been acknowledged. */
    private void reply(List<Long> numbers, List<Batch> batches) {
        Unfolding.run(() -> {
            int count = batches.size();
            byte[] json = write(numbers, batches);
            while (json == null && count > 1) {
                count /= 2;
                json = write(numbers.subList(0, count), batches.subList(0, count));
            }
            if (json == null) {
                throw Rejection.noRoomForAnswer();
            }
            call.reply().complete(HttpReply.of(200, HttpReply.JSON, json));
        });
    }

    private byte @Nullable [] write(List<Long> numbers, List<Batch> batches) {
        batches.forEach(batch -> Unfolding.makeRoomFor(batch.entries().length));
        List<?> events =
                batches.stream().flatMap(batch -> batch.plain().stream()).toList();
        return JsonValues.writeLine(new TreeMap<>(Map.of("acknowledge", numbers, "events", events)), call::hasRoomFor);
    }

    private static long number(@Nullable Object json, long most) {
        long number = json instanceof Integer || json instanceof Long ? ((Number) json).longValue() : -1;
        if (number < 0 || number > most) {
            throw malformed();
        }
        return number;
    }

    private static Map<?, ?> read(byte[] body) {
        try {
            if ((body.length == 0 ? Map.of() : JsonValues.read(body)) instanceof Map<?, ?> fields
                    && List.of("acknowledge", "wait").containsAll(fields.keySet())) {
                return fields;
            }
        } catch (IllegalArgumentException _) {
            // The answer says what is wanted.
        }
        throw malformed();
    }

    private static Rejection malformed() {
        return new Rejection(
                400,
                "BadRequest",
                "send {\"acknowledge\": [NUMBERS], \"wait\": SECONDS}, with the last answer's numbers and at most %d seconds"
                        .formatted(LONGEST_WAIT_SECONDS));
    }
}
