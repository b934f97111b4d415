package dev.vatline.client;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.platform.Loop;
import dev.vatline.values.Outcomes;
import dev.vatline.values.References;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.values.service.WorkerDesk;
import dev.vatline.values.service.WorkerDesk.Batch;
import dev.vatline.values.service.WorkerDesk.Job;
import dev.vatline.values.service.WorkerDesk.Notice;
import dev.vatline.values.service.WorkerDesk.Report;
import dev.vatline.wire.Outcome;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One of a service's workers. It takes calls while it has room, times each attempt, and reports how it ended. One exchange is
 * under way at a time, which also tells the service that the worker is alive.
 */
public final class Worker {
    static final int USUAL_ROOM = 16;
    static final String ORIGIN = "worker";
    private static final long HEARTBEAT_NANOS = 250_000_000;

    /** Less than this holds up no heartbeat for long, even on a slow link. */
    private static final int UPLOAD_BYTES = 16 << 10;

    /** Enough for ten minutes behind a download. A service that is out of reach gets all of them later. */
    private static final int MOST_UNANSWERED_BEATS = 2400;

    /** The service needs only one call that it still counts as this worker's. */
    private static final int MOST_VOUCHED_FOR = 64;

    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

    /** How long an attempt is waited for after its timeout. It may never end: see journal/bugs/given-up-attempt-ran-late.md. */
    private static final Duration LONGEST_OVERRUN = Duration.ofMinutes(1);

    /** One attempt at a call. Its methods are called on the loop. */
    public interface Attempt {
        /** The result completes once its thread no longer runs. */
        CompletableFuture<Void> cancel();

        /** After {@link #cancel}, this completes once the promise that it returned has settled, if there is one. */
        default CompletableFuture<Void> decided() {
            return CompletableFuture.completedFuture(null);
        }

        /** How long it has waited for its own process, which does not count toward its timeout. */
        default long excusedNanos() {
            return 0;
        }

        /** The service has its report, or never will. */
        default void forget() {}
    }

    /** Starts an attempt without blocking. */
    interface Attempts {
        Attempt start(Job job, ServicePolicy policy, Ending done);
    }

    /** Hears, on any thread, how an attempt has ended. {@code references} are those of the outcome. */
    interface Ending {
        void report(Outcome outcome, List<Held> references, boolean isFinal);
    }

    /** What a worker does with its jobs. */
    enum Task {
        SERVES,
        /** It is a node's. */
        POSTS,
        /** It takes only the batches of topics. */
        READS
    }

    /** What a worker takes, and how much. */
    record Role(int atOnce, CallMemory memory, Task task) {
        static Role ofProgram(int atOnce, Task task) {
            return new Role(atOnce, new CallMemory(32 << 20, 1, 1), task);
        }
    }

    private record Taken(UUID call, Attempt attempt, int callBytes, Loan arguments) {}

    private static final long JOIN_AGAIN_NANOS = 1_000_000_000;

    private final Incarnation session;
    private final Loop loop;
    private final Role role;
    private final CallMemory.Share memory;
    private final Attempts attempts;
    private final Caller caller = new Caller();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    /** The jobs that are running, or whose reports the service does not have yet. */
    private final Map<Long, Taken> taken = new HashMap<>();

    private final ArrayDeque<AttemptReport> unsent = new ArrayDeque<>();

    /** How many of the first of those go alone, since they were too large together. */
    private int suspects;

    /** The attempts that have timed out, and whose methods still run. */
    private int overrunning;

    /** For each call, how many have left only a promise. Those share a place, or one silent call's retries would take them all. */
    private final Map<UUID, Integer> undecided = new HashMap<>();

    /** The calls of those that a lane may be waiting for, now or under a later policy. */
    private final List<Long> awaitedOverruns = new ArrayList<>();

    private @Nullable WorkerDesk desk;
    private Loop.Timer heartbeat = () -> {};
    private @Nullable SecondLine secondLine;
    private long answers;
    private boolean isExchanging;
    private int unansweredBeats;
    private long lastSentMark;
    private long downloadProgress;
    private boolean hasReservedBatch;
    private boolean awaitsWork;
    private boolean isStopping;

    private Worker(Incarnation session, Loop loop, Role role, Attempts attempts) {
        this.session = session;
        this.loop = loop;
        this.role = role;
        this.attempts = attempts;
        memory = role.memory.new Share();
        caller.isLoop = true;
    }

    static Worker start(Incarnation session, Loop loop, String service, Role role, Attempts attempts) {
        Worker worker = new Worker(session, loop, role, attempts);
        var _ = session.ended.thenAccept(worker::fail);
        session.scope.intake.countWorkers(1);
        var _ = worker.ended.whenComplete((_, _) -> session.scope.intake.countWorkers(-1));
        session.onLoop(() -> worker.join(service));
        return worker;
    }

    private void join(String service) {
        if (isStopping) {
            ended.complete(null);
            return;
        }
        ask(() -> Promise.of(session.scope.directory().frontDesk().joinService(service)), joined -> {
            if (joined.failure().filter(why -> why.type().equals("Abandoned")).isPresent()) {
                // The name's shard is on its way to another kernel, which will know whether the service survived.
                loop.schedule(JOIN_AGAIN_NANOS, () -> session.onLoop(() -> join(service)));
                return;
            }
            desk = joined.get();
            exchangeIfDue();
            beatLater();
        });
    }

    Worker vouchedForBy(SecondLine line) {
        session.onLoop(() -> {
            secondLine = line;
            var _ = ended.whenComplete((_, _) -> line.close());
        });
        return this;
    }

    /**
     * Completes once the worker has been stopped, or its client closed. It fails if the client ends otherwise, if its token may
     * not serve, or if the service does not exist or no longer does.
     */
    public CompletableFuture<Void> ended() {
        return ended.whenCompleteAsync((_, _) -> {}, session.callbacks());
    }

    /**
     * Takes no more calls, and answers those that it has, so that none is repeated. It also waits for the attempts that have timed out
     * and still run, since their lanes may be waiting for them. The result is {@link #ended}.
     */
    public CompletableFuture<Void> stop() {
        session.onLoop(() -> {
            isStopping = true;
            exchangeIfDue();
        });
        return ended();
    }

    /** As {@link #stop()}, but it gives its calls up, and fails, once the service has not answered for a whole {@code patience}. */
    public CompletableFuture<Void> stop(Duration patience) {
        session.onLoop(() -> requireAnAnswerWithin(patience));
        return stop();
    }

    private void requireAnAnswerWithin(Duration patience) {
        long before = answers;
        loop.schedule(ProgramWaits.nanos(patience), () -> {
            if (answers != before) {
                requireAnAnswerWithin(patience);
            } else if (!ended.isDone()) {
                fail(ClientFailures.unknown("Unreachable", "the service does not answer"));
            }
        });
    }

    /** @param reported the jobs whose reports go along */
    private int room(List<Long> reported) {
        int places = role.atOnce - (taken.size() - reported.size()) - overrunning - undecided.size();
        if (!undecided.isEmpty()) {
            // A retry runs in the place that its call has kept.
            places += (int) taken.entrySet().stream()
                    .filter(job -> undecided.containsKey(job.getValue().call) && !reported.contains(job.getKey()))
                    .count();
        }
        return isStopping ? 0 : Math.clamp(memory.room(), 0, Math.max(0, places));
    }

    private boolean isIdle() {
        return taken.isEmpty() && awaitedOverruns.isEmpty();
    }

    private void exchangeIfDue() {
        if (!unsent.isEmpty() || (!awaitsWork && room(List.of()) > 0)) {
            exchangeSoon();
        } else if (isStopping && isIdle() && !isExchanging) {
            ended.complete(null);
        }
    }

    /** The reports that are already queued on the loop go along. */
    private void exchangeSoon() {
        if (desk != null && !isExchanging && !ended.isDone()) {
            isExchanging = true;
            session.onLoop(this::exchange);
        }
    }

    private void exchange() {
        if (ended.isDone()) {
            return;
        }
        List<AttemptReport> sent = takeUnsent();
        boolean isSuspect = suspects > 0;
        suspects -= isSuspect ? 1 : 0;
        int room = isSuspect
                ? 0
                : room(sent.stream()
                        .filter(each -> Notice.in(each.report()).isEmpty())
                        .map(each -> each.report().number())
                        .toList());
        reserveBatch(room > 0);
        beatLater();
        List<Report> reports = sent.stream().map(AttemptReport::report).toList();
        ask(() -> send(reports, room), answer -> {
            isExchanging = false;
            reserveBatch(false);
            Failure failure = answer.failure().orElse(null);
            if (failure != null && failure.type().equals("TooLarge") && !sent.isEmpty()) {
                sendAlone(sent, isSuspect, failure);
            } else {
                Batch batch = answer.get();
                sent.forEach(this::forget);
                take(batch);
            }
            exchangeIfDue();
            beatLater();
        });
    }

    private Promise<Batch> send(List<Report> reports, int room) {
        caller.isHeartbeat = reports.isEmpty();
        try {
            return Objects.requireNonNull(desk)
                    .exchange(
                            role.task == Task.READS ? WorkerDesk.ofReader(reports) : reports,
                            room,
                            role.task == Task.POSTS);
        } finally {
            caller.isHeartbeat = false;
            lastSentMark = session.scope.intake.mark();
        }
    }

    private List<AttemptReport> takeUnsent() {
        List<AttemptReport> reports = new ArrayList<>();
        long left = suspects > 0 ? 0 : WorkerDesk.BATCH_BYTES;
        while (!unsent.isEmpty() && (reports.isEmpty() || unsent.element().weight() <= left)) {
            left -= unsent.element().weight();
            reports.add(unsent.remove());
        }
        return reports;
    }

    /** A node with a small heap has a lower limit, which only its refusal shows. What it refuses even alone fails its call. */
    private void sendAlone(List<AttemptReport> refused, boolean wasAlone, Failure why) {
        for (AttemptReport report : refused.reversed()) {
            if (wasAlone) {
                report.references().end(session.scope.intake);
                unsent.add(AttemptReport.unsendable(report.report().number(), why.type(), why.message()));
            } else {
                unsent.addFirst(report);
                suspects++;
            }
        }
    }

    private void forget(AttemptReport report) {
        if (Notice.in(report.report()).isPresent()) {
            return;
        }
        Taken job = Objects.requireNonNull(taken.remove(report.report().number()));
        memory.remove(job.callBytes);
        job.attempt.forget();
        job.arguments.end(session.scope.intake);
        report.references().end(session.scope.intake);
    }

    private void take(Batch batch) {
        // A service that took this worker for dead may give it a job that it still has.
        batch.jobs().stream()
                .filter(job -> !taken.containsKey(job.number()))
                .forEach(job -> attempt(job, batch.policy()));
        batch.work().map(this::held).ifPresent(this::awaitWork);
        if (role.task == Task.POSTS) {
            // A node's client has no collector.
            session.scope.holdings.giveBack(batch.jobs().stream()
                    .flatMap(job -> argumentsOf(job).stream())
                    .distinct()
                    .toList());
        }
    }

    /** Otherwise any number of workers could ask for the same room at once. */
    private void reserveBatch(boolean isReserved) {
        if (isReserved && !hasReservedBatch) {
            memory.add(WorkerDesk.BATCH_BYTES);
        } else if (!isReserved && hasReservedBatch) {
            memory.remove(WorkerDesk.BATCH_BYTES);
        }
        hasReservedBatch = isReserved;
    }

    /** One that lacks memory also looks again, since other workers free that. */
    private void beatLater() {
        heartbeat.cancel();
        if (!ended.isDone() && (!isIdle() || isExchanging || memory.room() == 0)) {
            heartbeat = loop.schedule(HEARTBEAT_NANOS, this::beat);
        }
    }

    private void beat() {
        // A service that is out of reach must not keep the room of others.
        reserveBatch(false);
        if (secondLine != null && isExchanging && !isIdle() && !ended.isDone() && isHeldUp()) {
            secondLine.vouchFor(Stream.concat(taken.keySet().stream(), awaitedOverruns.stream())
                    .limit(MOST_VOUCHED_FOR)
                    .toList());
        }
        boolean isDownloading = session.line.downloadProgress() != downloadProgress;
        downloadProgress = session.line.downloadProgress();
        if (!isExchanging && isIdle()) {
            exchangeIfDue();
        } else if (!isExchanging) {
            exchangeSoon();
        } else if (isDownloading ? unansweredBeats < MOST_UNANSWERED_BEATS : unansweredBeats == 0 && !isIdle()) {
            // The exchange may be waiting behind the program's own calls. Or its answer, which may have jobs, is behind
            // a download.
            unansweredBeats++;
            ask(() -> send(List.of(), 0), answer -> {
                unansweredBeats--;
                take(answer.get());
            });
        }
        beatLater();
    }

    /** Whether its heartbeats wait in its own session: behind an upload, or behind calls that wait for their holder's rate. */
    private boolean isHeldUp() {
        WorkQueue intake = session.scope.intake;
        return intake.unsavedBytes() > UPLOAD_BYTES || (session.line.isOpen() && !intake.isSaved(lastSentMark));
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
                    if (isIdle()) {
                        beatLater();
                    }
                }));
    }

    /** A resolver is read as a promise that has settled to it. */
    private Held held(Promise<?> promise) {
        return session.scope.own(Objects.requireNonNull(
                References.handleOf(References.handleOf(promise) == null ? promise.get() : promise)));
    }

    private List<Held> argumentsOf(Job job) {
        return job.message().references().stream().map(this::held).toList();
    }

    private void attempt(Job job, ServicePolicy policy) {
        long number = job.number();
        Loan arguments = new Loan();
        arguments.takeArguments(argumentsOf(job));
        var timeout = new Timeout(number, job.id(), policy);
        var isReported = new AtomicBoolean();
        Ending done = (outcome, references, isFinal) -> {
            if (isReported.compareAndSet(false, true)) {
                var report = AttemptReport.of(number, outcome, references, isFinal, session.scope.intake);
                session.onLoop(() -> {
                    timeout.timer.cancel();
                    unsent.add(report);
                    exchangeIfDue();
                });
            }
        };
        Attempt attempt = attempts.start(job, policy, done);
        taken.put(number, new Taken(job.id(), attempt, job.message().bytes().length, arguments));
        memory.add(job.message().bytes().length);
        timeout.watch(attempt, done, 0);
    }

    /** The time that one attempt has. */
    private final class Timeout {
        private final long number;
        private final UUID call;
        private final Duration length;
        private Loop.Timer timer = () -> {};

        Timeout(long number, UUID call, ServicePolicy policy) {
            this.call = call;
            this.number = number;
            length = policy.timeout();
        }

        void watch(Attempt attempt, Ending done, long passedNanos) {
            long leftNanos = length.toNanos() + attempt.excusedNanos() - passedNanos;
            if (leftNanos > 0) {
                timer = loop.schedule(leftNanos, () -> watch(attempt, done, passedNanos + leftNanos));
                return;
            }
            done.report(
                    ClientFailures.unknown("Timeout", "no answer after " + length.toMillis() + " ms"),
                    List.of(),
                    false);
            CompletableFuture<Void> returned = attempt.cancel();
            CompletableFuture<Void> over = CompletableFuture.allOf(returned, attempt.decided());
            if (!over.isDone()) {
                awaitOverrun(returned, over);
            }
        }

        private void awaitOverrun(CompletableFuture<Void> returned, CompletableFuture<Void> over) {
            Loop.Timer patience = loop.schedule(LONGEST_OVERRUN.toNanos(), () -> {
                LOG.warn(
                        "An attempt has not ended {} s after its timeout. It may take effect after later calls of its lane",
                        LONGEST_OVERRUN.toSeconds());
                over.complete(null);
            });
            after(over, patience::cancel);
            overrunning++;
            after(returned, () -> {
                overrunning--;
                undecided.merge(call, 1, Integer::sum);
                after(over, () -> undecided.computeIfPresent(call, (_, count) -> count == 1 ? null : count - 1));
            });
            // This goes ahead of the timeout's report, which is still queued on the loop.
            unsent.add(AttemptReport.of(Notice.OVERRUNS, number));
            awaitedOverruns.add(number);
            after(over, () -> {
                awaitedOverruns.remove(Long.valueOf(number));
                unsent.add(AttemptReport.of(Notice.HAS_ENDED, number));
            });
        }

        private void after(CompletableFuture<Void> event, Runnable task) {
            var _ = event.thenRun(() -> session.onLoop(() -> {
                task.run();
                exchangeIfDue();
            }));
        }
    }

    /** Runs a task with the settled answer. Any exception ends the worker. */
    private <T extends @Nullable Object> void ask(Supplier<Promise<T>> question, Consumer<Promise<T>> then) {
        orFail(() -> {
            Promise<T> answer = question.get();
            Loan arrivals = new Loan();
            held(answer).arrivals = arrivals;
            var _ = held(answer)
                    .whenSettled()
                    .thenRun(() -> session.onLoop(() -> {
                        // To look at a failure keeps it from the operator's list.
                        var _ = answer.failure();
                        answers++;
                        if (!ended.isDone()) {
                            orFail(() -> then.accept(answer));
                        }
                        arrivals.end(session.scope.intake);
                    }));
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
        if (ended.isDone()) {
            return;
        }
        for (Taken job : taken.values()) {
            job.attempt.forget();
            job.arguments.end(session.scope.intake);
        }
        memory.clear();
        if (reason.type().equals(ClientFailures.CLOSED.type())) {
            ended.complete(null);
        } else {
            ended.completeExceptionally(Outcomes.toFailure(reason));
        }
    }
}
