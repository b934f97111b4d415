package dev.vatline.client;

import dev.vatline.api.Promise;
import dev.vatline.platform.Loop;
import dev.vatline.values.Outcomes;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.values.service.WorkerDesk;
import dev.vatline.values.service.WorkerDesk.Job;
import dev.vatline.values.service.WorkerDesk.Report;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One of a service's workers. It takes calls while it has room, times each attempt, and reports how it ended. One exchange is
 * under way at a time, which also tells the service that the worker is alive.
 */
public final class Worker {
    static final int USUAL_ROOM = 16;
    static final String ORIGIN = "worker";
    private static final long MOST_TAKEN_BYTES = 16 << 20;
    private static final long HEARTBEAT_NANOS = 250_000_000;

    /** Starts an attempt without blocking, and returns what cancels it. */
    interface Attempts {
        Runnable start(Job job, ServicePolicy policy, Ending done);
    }

    /** Hears, on any thread, how an attempt has ended. {@code references} are those of the outcome. */
    interface Ending {
        void report(Outcome outcome, List<Held> references, boolean isFinal);
    }

    private record Unsent(Report report, long weight) {}

    private final Incarnation session;
    private final Loop loop;
    private final int atOnce;
    private final boolean posts;
    private final Attempts attempts;
    private final Caller caller = new Caller();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    /** The sizes of the jobs that are running, or whose reports have not been sent. */
    private final Map<Long, Integer> taken = new HashMap<>();

    private long takenBytes;
    private final ArrayDeque<Unsent> unsent = new ArrayDeque<>();
    private @Nullable WorkerDesk desk;
    private Loop.Timer heartbeat = () -> {};
    private boolean isExchanging;
    private boolean awaitsWork;
    private boolean isStopping;

    private Worker(Incarnation session, Loop loop, int atOnce, boolean posts, Attempts attempts) {
        this.session = session;
        this.loop = loop;
        this.atOnce = atOnce;
        this.posts = posts;
        this.attempts = attempts;
        caller.isLoop = true;
    }

    static Worker start(Incarnation session, Loop loop, String service, int atOnce, boolean posts, Attempts attempts) {
        Worker worker = new Worker(session, loop, atOnce, posts, attempts);
        var _ = session.ended.thenAccept(worker::fail);
        session.onLoop(() -> worker.ask(
                () -> Promise.of(session.scope.directory().frontDesk().joinService(service)), joined -> {
                    worker.desk = joined;
                    worker.exchangeIfDue();
                }));
        return worker;
    }

    /**
     * Completes once the worker has been stopped, or its client closed. It fails if the client ends otherwise, if its token may
     * not serve, or if the service does not exist or no longer does.
     */
    public CompletableFuture<Void> ended() {
        return ended.whenCompleteAsync((_, _) -> {}, session.callbacks());
    }

    /** Takes no more calls, and answers those that it has, so that none is repeated. The result is {@link #ended}. */
    public CompletableFuture<Void> stop() {
        session.onLoop(() -> {
            isStopping = true;
            exchangeIfDue();
        });
        return ended();
    }

    private int room() {
        return isStopping || takenBytes >= MOST_TAKEN_BYTES ? 0 : atOnce - taken.size();
    }

    private void exchangeIfDue() {
        if (!unsent.isEmpty() || (!awaitsWork && room() > 0)) {
            exchangeSoon();
        } else if (isStopping && taken.isEmpty() && !isExchanging) {
            ended.complete(null);
        }
    }

    /** The reports that are already queued on the loop go along. */
    private void exchangeSoon() {
        WorkerDesk joined = desk;
        if (joined != null && !isExchanging && !ended.isDone()) {
            isExchanging = true;
            heartbeat.cancel();
            session.onLoop(() -> exchange(joined));
        }
    }

    private void exchange(WorkerDesk joined) {
        List<Report> reports = new ArrayList<>();
        for (long weight = 0; weight < WorkerDesk.BATCH_BYTES && !unsent.isEmpty(); weight += unsent.remove().weight) {
            reports.add(unsent.element().report);
            takenBytes -= Objects.requireNonNull(taken.remove(reports.getLast().number()));
        }
        int room = room();
        ask(() -> joined.exchange(reports, room, posts), batch -> {
            isExchanging = false;
            // A service that took this worker for dead may give it a job that it still has.
            batch.jobs().stream()
                    .filter(job -> !taken.containsKey(job.number()))
                    .forEach(job -> attempt(job, batch.policy()));
            batch.work().map(this::held).ifPresent(this::awaitWork);
            if (posts) {
                // A node's client has no collector.
                session.scope.holdings.giveBack(batch.jobs().stream()
                        .flatMap(job -> job.message().references().stream())
                        .map(this::held)
                        .distinct()
                        .toList());
            }
            if (!taken.isEmpty()) {
                heartbeat = loop.schedule(HEARTBEAT_NANOS, this::exchangeSoon);
            }
            exchangeIfDue();
        });
    }

    /** An earlier promise of work is the same, or is about to settle. */
    private void awaitWork(Held work) {
        if (awaitsWork) {
            session.scope.holdings.drop(work);
            return;
        }
        awaitsWork = true;
        var _ = work.whenSettled()
                .thenRun(() -> session.onLoop(() -> {
                    session.scope.holdings.drop(work);
                    awaitsWork = false;
                    exchangeIfDue();
                }));
    }

    /** A resolver is read as a promise that has settled to it. */
    private Held held(Promise<?> promise) {
        return session.scope.own(Objects.requireNonNull(
                References.handleOf(References.handleOf(promise) == null ? promise.get() : promise)));
    }

    private void attempt(Job job, ServicePolicy policy) {
        taken.put(job.number(), job.message().bytes().length);
        takenBytes += job.message().bytes().length;
        CompletableFuture<Unsent> first = new CompletableFuture<>();
        Ending done =
                (outcome, references, isFinal) -> first.complete(report(job.number(), outcome, references, isFinal));
        Runnable cancel = attempts.start(job, policy, done);
        Loop.Timer timeout = loop.schedule(policy.timeout().toNanos(), () -> {
            done.report(
                    ClientFailures.unknown(
                            "Timeout", "no answer after " + policy.timeout().toMillis() + " ms"),
                    List.of(),
                    false);
            cancel.run();
        });
        var _ = first.thenAccept(report -> session.onLoop(() -> {
            timeout.cancel();
            unsent.add(report);
            exchangeIfDue();
        }));
    }

    /** An answer that would make its exchange too large to send becomes a failure, since it would end each worker in turn. */
    private static Unsent report(long number, Outcome outcome, List<Held> references, boolean isFinal) {
        long bytes = outcome.sizeBytes();
        Set<Held> all = new HashSet<>();
        for (var rest = new ArrayDeque<>(references); !rest.isEmpty(); ) {
            Held held = rest.remove();
            Outcome settled = held.outcome();
            if (all.add(held) && settled != null) {
                bytes += settled.sizeBytes();
                rest.addAll(held.inside);
            }
        }
        if (bytes > WorkerDesk.MOST_BYTES || all.size() > WorkerDesk.MOST_REFERENCES) {
            return report(
                    number,
                    new Outcome.Failure(
                            Outcome.Certainty.THREW,
                            "TooLarge",
                            "a service's answer can have 4 MiB and 1000 references",
                            ORIGIN),
                    List.of(),
                    true);
        }
        List<Promise<?>> promises = references.stream()
                .<Promise<?>>map(held -> References.promise(held, Object.class))
                .toList();
        Report report = switch (outcome) {
            case Outcome.Data(Value value) -> new Report(number, new Packed(value.bytes(), promises), null, null, true);
            case Outcome.Reference _ -> new Report(number, null, promises.getFirst(), null, true);
            case Outcome.Failure failure -> Report.failed(number, failure, isFinal);
        };
        return new Unsent(report, WorkerDesk.weigh(bytes, all.size()));
    }

    /** Any failure ends the worker. */
    private <T extends @Nullable Object> void ask(Supplier<Promise<T>> question, Consumer<T> then) {
        orFail(() -> {
            Promise<T> answer = question.get();
            var _ = held(answer)
                    .whenSettled()
                    .thenRun(() -> session.onLoop(() -> orFail(() -> then.accept(answer.get()))));
        });
    }

    private void orFail(Runnable task) {
        try {
            session.scope.runAs(caller, task);
        } catch (RuntimeException error) {
            fail(Outcomes.rejection(error, ORIGIN));
        }
    }

    private void fail(Outcome.Failure reason) {
        if (reason.type().equals(ClientFailures.CLOSED.type())) {
            ended.complete(null);
        } else {
            ended.completeExceptionally(Outcomes.toFailure(reason));
        }
    }
}
