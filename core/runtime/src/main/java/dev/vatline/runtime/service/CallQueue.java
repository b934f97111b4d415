package dev.vatline.runtime.service;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.api.Table;
import dev.vatline.api.Timer;
import dev.vatline.api.spi.CurrentTurn;
import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.runtime.vat.TurnScope;
import dev.vatline.values.Outcomes;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.service.HttpStatus;
import dev.vatline.values.service.ServiceInfo;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.values.service.WorkerDesk;
import dev.vatline.values.service.WorkerDesk.Batch;
import dev.vatline.values.service.WorkerDesk.Job;
import dev.vatline.values.service.WorkerDesk.Notice;
import dev.vatline.values.service.WorkerDesk.Report;
import dev.vatline.values.topic.Subscriber;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Trace;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A service's calls, until each has its answer. The {@link Head} of each lane is in one of three tables, by its call's number:
 * ready, running or resting. The first final report answers it, whichever worker sends that.
 */
final class CallQueue extends Durable<QueueSteps> implements Service, QueueSteps {
    private static final long TICK_MILLIS = 250;
    /** Silence is counted in ticks, so that a failover or a backlog here is not taken for a worker's death. */
    private static final int TICKS_OF_SILENCE = 6;

    private static final long SLOWEST_TICK_MILLIS = 15_000;
    private static final int PAGE_ROWS = 1000;
    private static final int PAGE_OBJECTS = 200;

    /** More than one vat can accept, and few enough that JavaScript reads a number exactly until the year 2255. */
    private static final int NUMBERS_A_MILLISECOND = 1000;

    /** @param cluster that accepted it, which only release 0.4.0 reads */
    record Call(Resolver<Object> answer, long weight, long cluster) {}

    /** A call as its sender made it. */
    record Message(long number, UUID id, Packed message) {}

    record Expiry(long deadlineMillis, Timer timer) {}

    private final Table<Long, Call> calls = table();

    /** See {@link LaneLines}. */
    private final Table<Long, LaneLines.Next> nexts = table();

    private final Table<String, Long> lastInLane = table();
    private final Table<Long, LaneLines.Ahead> aheads = table();

    /** Apart from the calls, so that only a hand-out reads a large one. */
    private final Table<Long, Message> messages = table();

    /** The W3C {@code traceparent} of each call that is in a trace. From cluster version 6 on. */
    private final Table<Long, String> traces = table();

    private final Table<Long, Head> ready = table();
    private final Table<Long, Head> running = table();
    private final Table<Long, Head> resting = table();

    /** When each call's last rest began, or later by what its receiver asked to add. With zero or no row, it lasts only until its timer. */
    private final Table<Long, Long> restsBegun = table();

    /** The lane objects that have had a call refused, and may not have heard yet. */
    private final Table<Long, Boolean> breaking = table();

    /** For each call, the workers of its attempts that have timed out and still run. */
    private final Table<Long, List<Long>> overruns = table();

    /** The calls whose latest attempts began beside such a one, which may have taken effect since. */
    private final Table<Long, Boolean> contested = table();

    /** The calls that have failed during such an attempt. Their lanes wait for it. */
    private final Table<Long, Head> lingering = table();

    /** See {@link CallerRounds}. */
    private final Table<CallerRounds.Place, Boolean> places = table();

    private final Table<String, CallerRounds.Place> placesOfLanes = table();
    private final Table<String, String> lastServed = table();

    /** The calls that have deadlines of their own. From cluster version 6 on. */
    private final Table<Long, Expiry> expiries = table();

    /** The last object in each lane whose receipt has failed, which only the loss of a kernel causes. */
    private final Table<String, AnyMethod> stranded = table();

    /** See {@link RefusedCallers}. */
    private final Table<RefusedCallers.Caller, Long> refusalTimes = table();

    private final Table<Long, RefusedCallers.Caller> refusalRing = table();
    private final Table<String, RefusedCallers.Totals> refusalTotals = table();

    private final Map<Long, Integer> silentTicks = new TreeMap<>();
    private ServicePolicy policy;
    private long lastNumber;
    private long waitingCalls;
    private long waitingBytes;
    private int runningCalls;
    private @Nullable Timer nextTick;
    private boolean ticksQuickly;
    /** The first resting call that the policy has yet to be applied to, or zero. */
    private long unreviewed;
    /** What idle workers wait for. */
    private @Nullable Deferred<Void> work;

    CallQueue(ServicePolicy policy) {
        this.policy = policy;
    }

    @Override
    public Remote lane(String lane) {
        Lane made = new Lane(this, lane, lastNumber);
        made.joinKin(ServiceProgram.scope());
        return made;
    }

    @Override
    public WorkerDesk join() {
        return new Desk(this);
    }

    @Override
    public Promise<Void> configure(ServicePolicy next) {
        policy = next;
        unreviewed = 1;
        tickAfter(TICK_MILLIS);
        wakeWorkers();
        return Promise.done();
    }

    @Override
    public Promise<ServiceInfo> describe() {
        wakeIfMoved();
        Optional<Head> oldest = Stream.of(ready, running, resting, lingering)
                .flatMap(heads -> first(heads, 1).stream())
                .min(Comparator.comparing(Table.Row::key))
                .filter(_ -> waitingCalls > 0)
                .map(Table.Row::value);
        return Promise.of(new ServiceInfo(
                vatName(),
                policy,
                waitingCalls,
                runningCalls,
                oldest.map(head -> millis() - head.sinceMillis()).orElse(0L),
                oldest.map(this::troubleOf).orElse("")));
    }

    private String troubleOf(Head oldest) {
        if (isHeld()) {
            return "its node has hold_posts = true, as after a trial restore";
        }
        // A node posts a call again as soon as it is ready.
        boolean isBetweenPosts = policy.endpoint().isPresent() && oldest.attempts() > 0;
        return runningCalls == 0 && !first(ready, 1).isEmpty() && !isBetweenPosts
                ? "no worker takes its calls"
                : oldest.trouble();
    }

    @Override
    public void acceptFrom(AnyMethod source, String lane, UUID key, Packed message, Resolver<Object> answer) {
        if (!refuses(source, false, answer)) {
            add(lane, key, message, answer, Act.Await.NEVER);
        }
    }

    /** A refusal breaks its source. */
    private boolean refuses(AnyMethod source, boolean isBehindARefusal, Resolver<Object> answer) {
        boolean isBreaking = isBreaking(source);
        if (!isBreaking && !isBehindARefusal && !isFull()) {
            return false;
        }
        breakOff(source);
        resolve(
                answer,
                isBreaking || isBehindARefusal
                        ? Unattempted.behindARefusal()
                        : Unattempted.full(policy.backlogBytes()));
        return true;
    }

    private boolean isBreaking(AnyMethod source) {
        return breaking.containsKey(Lane.nameOf(source));
    }

    private void breakOff(AnyMethod source) {
        if (!isBreaking(source)) {
            breaking.put(Lane.nameOf(source), true);
            renew(source);
            source.breakOff();
        }
    }

    @Override
    public void hasRefused(Origin origin) {
        refusedCallers().add(origin, ++lastNumber);
    }

    private RefusedCallers refusedCallers() {
        return new RefusedCallers(refusalTimes, refusalRing, refusalTotals);
    }

    @Override
    public void acceptUntil(
            AnyMethod source, Origin origin, UUID key, Packed message, Resolver<Object> answer, long deadlineMillis) {
        if (refuses(source, refusedCallers().hasBroken(origin), answer)) {
            hasRefused(origin);
            return;
        }
        add(origin.lane(), key, message, answer, deadlineMillis);
    }

    /** An attempt that is under way may still answer. */
    @Override
    public void expire(long number) {
        Table<Long, Head> heads = ready.containsKey(number) ? ready : resting;
        Head head = heads.get(number);
        Call call = calls.get(number);
        if (head != null) {
            remove(heads, number, head);
            giveUp(number, head);
        } else if (call != null && !running.containsKey(number)) {
            if (lines().removeWaiting(number)) {
                forget(number);
            } else {
                // It came before cluster version 7, and stays until it is first. No clock may then allow an attempt.
                expiries.put(number, new Expiry(0, Objects.requireNonNull(expiries.get(number)).timer));
            }
            resolve(call.answer, Unattempted.gaveUp("the call's deadline passed behind others in its lane"));
        }
    }

    @Override
    public Service receipt() {
        renew(this);
        return this;
    }

    @Override
    public Service receiptBehind(Service other) {
        return other;
    }

    @Override
    public Promise<OldLanePage> oldLanes(long afterObject) {
        TurnScope scope = ServiceProgram.scope();
        List<Delivery.SavedObject> page = scope.delivery().objects(afterObject, PAGE_OBJECTS);
        List<Promise<Optional<OldLanePage.OldLane>>> answers = new ArrayList<>();
        for (Delivery.SavedObject object : page) {
            if (object.name() != scope.delivery().object() && Lane.hasSaved(object.state())) {
                AnyMethod lane = References.proxy(scope.handle(object.name()), AnyMethod.class);
                renew(lane);
                answers.add(lane.joinKinLate());
            }
        }
        Optional<Long> last = page.size() < PAGE_OBJECTS
                ? Optional.empty()
                : Optional.of(page.getLast().name());
        return answers.isEmpty() ? lanesJoined(answers, last) : after(answers).lanesJoined(answers, last);
    }

    @Override
    public Promise<OldLanePage> lanesJoined(List<Promise<Optional<OldLanePage.OldLane>>> answers, Optional<Long> last) {
        return Promise.of(new OldLanePage(
                answers.stream().flatMap(answer -> answer.get().stream()).toList(), last));
    }

    @Override
    public Promise<Void> flush(AnyMethod source, Origin origin, String caller) {
        if (!caller.isEmpty()) {
            callerRounds().attribute(origin.lane(), caller);
        }
        if (!isBreaking(source) && !refusedCallers().hasBroken(origin)) {
            return Promise.done();
        }
        // It may be the only message that names the sender of the calls before it.
        if (origin.caller() != Names.NONE) {
            breakOff(source);
            hasRefused(origin);
        }
        return Promise.failed(Outcomes.toFailure(Unattempted.behindARefusal()));
    }

    @Override
    public void keepLost(AnyMethod source, String lane) {
        stranded.put(lane, source);
    }

    @Override
    public void hasBroken(long source) {
        breaking.remove(source);
    }

    private boolean isFull() {
        return waitingBytes >= policy.backlogBytes();
    }

    @Override
    public void accept(String lane, Packed message, Resolver<Object> answer) {
        add(lane, globalId(), message, answer, Act.Await.NEVER);
    }

    @Override
    public Promise<Object> offer(String lane, Packed message) {
        // An earlier batch is of a subscription that has ended.
        var _ = withdraw(lane);
        Deferred<Object> answer = newPromise();
        accept(lane, message, answer.resolver());
        return answer.promise();
    }

    @Override
    public Promise<Void> withdraw(String lane) {
        Long last = lastInLane.get(lane);
        if (last != null && batchAt(last, lane).isPresent()) {
            giveUpSoon(last);
        }
        return Promise.done();
    }

    /** A batch has no deadline of its own. With this one it gets no further attempt, wherever it waits. */
    private void giveUpSoon(long batch) {
        if (!expiries.containsKey(batch)) {
            setDeadline(batch, 0);
        }
    }

    private void add(String lane, UUID key, Packed message, Resolver<Object> answer, long deadlineMillis) {
        if (isFull()) {
            resolve(answer, Unattempted.full(policy.backlogBytes()));
            return;
        }
        Call call = new Call(answer, weigh(message), ServiceProgram.cluster().fingerprint());
        // A number is also a position in a lane, so it must pass those of an earlier service or cluster.
        Delivery delivery = ServiceProgram.scope().delivery();
        lastNumber = Math.max(lastNumber + 1, delivery.timeMillis() * NUMBERS_A_MILLISECOND);
        Trace trace = delivery.trace();
        if (trace != null && ServiceProgram.cluster().clusterVersion() >= Versions.V6) {
            traces.put(lastNumber, trace.toHeader());
        }
        boolean hasDeadline = deadlineMillis != Act.Await.NEVER;
        boolean mayLeave = hasDeadline && ServiceProgram.cluster().clusterVersion() >= Versions.V7;
        if (lines().add(lane, new LaneLines.Next(lastNumber, millis()), mayLeave)) {
            makeReady(lastNumber, Head.of(lane, millis()));
        }
        calls.put(lastNumber, call);
        messages.put(lastNumber, new Message(lastNumber, key, message));
        waitingCalls++;
        waitingBytes += call.weight;
        if (nextTick == null) {
            tick();
        }
        if (hasDeadline) {
            setDeadline(lastNumber, deadlineMillis);
        }
    }

    private void setDeadline(long number, long deadlineMillis) {
        Timer timer =
                CurrentTurn.get().schedule(this, Instant.ofEpochMilli(deadlineMillis), steps -> steps.expire(number));
        expiries.put(number, new Expiry(deadlineMillis, timer));
    }

    private LaneLines lines() {
        return new LaneLines(nexts, lastInLane, aheads);
    }

    @Override
    public Promise<Batch> exchange(long worker, List<Report> reports, int room, boolean posts) {
        for (Report report : reports) {
            Notice.in(report)
                    .ifPresentOrElse(notice -> note(worker, notice, -report.number()), () -> take(worker, report));
        }
        if (posts != policy.endpoint().isPresent()) {
            wakeIfWork();
            return Promise.failed(new Failure(
                    Failure.Certainty.NOT_RUN,
                    "NotAllowed",
                    "the service's calls go to " + (posts ? "Java workers" : "an HTTP address"),
                    "service " + vatName()));
        }
        boolean onlyReads = Notice.ONLY_READS.isIn(reports);
        int most = Math.min(room, freePlaces());
        List<Job> jobs = handOut(worker, onlyReads ? readyBatches(most) : nextReady(most), onlyReads || posts);
        if (isAnyAttemptRunning()) {
            silentTicks.put(worker, 0);
            if (!ticksQuickly) {
                tickAfter(TICK_MILLIS);
            }
        }
        if (onlyReads ? !readyBatches(Math.min(1, freePlaces())).isEmpty() : hasWork()) {
            wakeWorkers();
            return Promise.of(new Batch(policy, jobs, Optional.empty()));
        }
        return Promise.of(new Batch(policy, jobs, Optional.of(promiseOfWork())));
    }

    private Promise<Void> promiseOfWork() {
        wakeIfMoved();
        Deferred<Void> awaited = work == null ? newPromise() : work;
        // An operator may have broken the earlier one, or abandoned the kernel where it was made.
        work = awaited.promise().isSettled() ? newPromise() : awaited;
        return work.promise();
    }

    @Override
    public void retry(long number) {
        Head head = resting.get(number);
        if (head == null) {
            return;
        }
        // The timer may be from before a change of the policy.
        long dueMillis = restsBegun.getOrDefault(number, 0L) + policy.delayMillisAfter(head.attempts());
        if (isSpent(number, head) && !isHeld()) {
            resting.remove(number);
            giveUp(number, head);
        } else if (dueMillis > millis()) {
            at(Instant.ofEpochMilli(dueMillis)).retry(number);
        } else {
            resting.remove(number);
            makeReady(number, head);
        }
    }

    private void reviewRests() {
        Table.Page<Long, Head> page = resting.read(resting.range(unreviewed, null), PAGE_ROWS);
        page.rows().forEach(row -> retry(row.key()));
        unreviewed = page.hasMore() ? page.rows().getLast().key() + 1 : 0;
    }

    /** Release 0.4.0 answers a call without removing its row. */
    private void forgetAnsweredRests() {
        List<Table.Row<Long, Long>> oldest =
                restsBegun.read(restsBegun.all(), 1).rows();
        if (!oldest.isEmpty() && !calls.containsKey(oldest.getFirst().key())) {
            restsBegun.read(restsBegun.all(), PAGE_ROWS).rows().stream()
                    .map(Table.Row::key)
                    .filter(number -> !calls.containsKey(number))
                    .forEach(restsBegun::remove);
        }
    }

    @Override
    public void tick() {
        if (!isHeld() && ServiceProgram.countsTick(vatName())) {
            countSilence();
        }
        if (unreviewed > 0) {
            reviewRests();
        }
        forgetAnsweredRests();
        if (policy.giveUpAfter().isPresent()) {
            List.of(ready, resting).forEach(this::giveUpOverdue);
        }
        wakeIfWork();
        ServiceInfo info = describe().get();
        ServiceProgram.publish(info);
        nextTick = null;
        ticksQuickly = false;
        if (isAnyAttemptRunning()) {
            tickAfter(TICK_MILLIS);
        } else if (waitingCalls == 0) {
            silentTicks.clear();
        } else if (unreviewed > 0 || policy.endpoint().isPresent()) {
            tickAfter(TICK_MILLIS);
        } else {
            long untilOverdue = policy.giveUpAfter()
                    .map(limit -> limit.toMillis() - info.oldestMillis())
                    .orElse(Long.MAX_VALUE);
            tickAfter(Math.clamp(untilOverdue, 0, Math.clamp(info.oldestMillis() / 10, 1000, SLOWEST_TICK_MILLIS)));
        }
    }

    private void tickAfter(long delayMillis) {
        if (nextTick != null) {
            nextTick.cancel();
        }
        nextTick = CurrentTurn.get().schedule(this, Instant.ofEpochMilli(millis() + delayMillis), QueueSteps::tick);
        ticksQuickly = delayMillis <= TICK_MILLIS;
    }

    /** @param takesPrograms false for a worker that may be a reader of release 0.6.0 */
    private List<Job> handOut(long worker, List<Table.Row<Long, Head>> next, boolean takesPrograms) {
        List<Job> jobs = new ArrayList<>();
        long weight = 0;
        long mostWeight = Math.min(WorkerDesk.BATCH_BYTES, ServiceProgram.mostWeight());
        for (Table.Row<Long, Head> row : next) {
            if (weight > 0 && weight + Objects.requireNonNull(calls.get(row.key())).weight > mostWeight) {
                break;
            }
            remove(ready, row.key(), row.value());
            callerRounds().noteServed(row.value().lane());
            if (isSpent(row.key(), row.value())) {
                giveUp(row.key(), row.value());
                weight += WorkerDesk.weigh(0, 0);
                continue;
            }

            Message job = Objects.requireNonNull(messages.get(row.key()));
            weight += weigh(job.message()) + 3L * row.value().lane().length();
            if (Lane.fitsABatch(job.message().unpack(ServiceProgram.scope()))) {
                running.put(row.key(), row.value().givenTo(worker));
                runningCalls++;
                if (overruns.containsKey(row.key())) {
                    contested.put(row.key(), true);
                } else if (row.value().attempts() > 0) {
                    contested.remove(row.key());
                }
                jobs.add(new Job(
                        job.number,
                        job.id,
                        takesPrograms || !isBatch(row) ? job.message : BatchCalls.withoutPrograms(job.message),
                        Optional.of(row.value().lane()),
                        Optional.ofNullable(traces.get(job.number))));
            } else {
                // A node with a larger heap accepted it.
                answer(row.key(), row.value(), Unattempted.tooLarge());
            }
        }
        // A call's promises may have settled to much more since it was accepted.
        ServiceProgram.scope().delivery().noteHandOut();
        return jobs;
    }

    /** A call that became ready at cluster version 5 has no place, and goes once it is the oldest. */
    private List<Table.Row<Long, Head>> nextReady(int most) {
        List<Table.Row<Long, Head>> oldest = first(ready, Math.min(most, 1));
        if (oldest.isEmpty() || !callerRounds().has(oldest.getFirst().value().lane())) {
            return first(ready, most);
        }
        return callerRounds().first(most).stream()
                .map(number -> new Table.Row<>(number, Objects.requireNonNull(ready.get(number))))
                .toList();
    }

    /** The next calls that are batches of topics. The search passes over a page of callers' calls at most. */
    private List<Table.Row<Long, Head>> readyBatches(int most) {
        List<Table.Row<Long, Head>> next =
                nextReady(most).stream().filter(this::isBatch).toList();
        return next.isEmpty() && most > 0
                ? first(ready, PAGE_ROWS).stream()
                        .filter(this::isBatch)
                        .limit(most)
                        .toList()
                : next;
    }

    private boolean isBatch(Table.Row<Long, Head> head) {
        return batchAt(head.key(), head.value().lane()).isPresent();
    }

    /** The lane's name spares reading most callers' messages, which can be large. */
    private Optional<Packed> batchAt(long number, String lane) {
        return Optional.ofNullable(Subscriber.mayBeFedIn(lane) ? messages.get(number) : null)
                .map(Message::message)
                .filter(BatchCalls::isBatch);
    }

    private void remove(Table<Long, Head> heads, long number, Head head) {
        heads.remove(number);
        callerRounds().remove(head.lane());
    }

    private CallerRounds callerRounds() {
        return new CallerRounds(places, placesOfLanes, lastServed);
    }

    private void take(long worker, Report report) {
        long number = report.number();
        Head held = running.get(number);
        if (!report.isFinal()) {
            if (held != null && held.worker() == worker) {
                Failure failure = Objects.requireNonNull(report.failure());
                if (batchAt(number, held.lane())
                        .filter(batch -> BatchCalls.mayBeTooLarge(batch, held.attempts(), failure))
                        .isPresent()) {
                    giveUpSoon(number);
                }
                endAttempt(
                        number,
                        held.failed(
                                failure.certainty() != Failure.Certainty.NOT_RUN,
                                failure.type() + ": " + failure.message()),
                        Math.clamp(
                                HttpStatus.pauseMillis(failure),
                                policy.delayMillisAfter(held.attempts()),
                                policy.longestDelay().toMillis()));
            }
            return;
        }
        Table<Long, Head> heads = held != null ? running : ready.containsKey(number) ? ready : resting;
        Head head = held != null ? held : heads.get(number);
        if (head != null) {
            remove(heads, number, head);
            runningCalls -= held == null ? 0 : 1;
            answer(number, head, outcomeOf(report));
        }
    }

    private void note(long worker, Notice notice, long number) {
        List<Long> workers = new ArrayList<>(overruns.getOrDefault(number, List.of()));
        switch (notice) {
            case OVERRUNS -> {
                if (calls.containsKey(number)) {
                    workers.add(worker);
                    setOverruns(number, workers);
                    silentTicks.put(worker, 0);
                }
            }
            case IS_ALIVE -> {
                Optional.ofNullable(running.get(number)).map(Head::worker).ifPresent(workers::add);
                workers.forEach(holder -> silentTicks.put(holder, 0));
            }
            case ONLY_READS -> {}
            case HAS_ENDED -> {
                if (workers.remove(Long.valueOf(worker))) {
                    setOverruns(number, workers);
                }
            }
        }
    }

    private void setOverruns(long number, List<Long> workers) {
        if (!workers.isEmpty()) {
            overruns.put(number, workers);
            return;
        }
        overruns.remove(number);
        Head head = lingering.get(number);
        if (head != null) {
            lingering.remove(number);
            advanceLane(number, head);
        }
    }

    private boolean isAnyAttemptRunning() {
        return runningCalls > 0 || !overruns.read(overruns.all(), 1).rows().isEmpty();
    }

    private void countSilence() {
        silentTicks.replaceAll((_, ticks) -> ticks + 1);
        if (silentTicks.values().removeIf(ticks -> ticks >= TICKS_OF_SILENCE)) {
            takeBackFromTheSilent();
        }
    }

    private void takeBackFromTheSilent() {
        forEachRow(
                overruns,
                (number, workers) -> setOverruns(
                        number,
                        workers.stream().filter(silentTicks::containsKey).toList()));
        forEachRow(running, (number, head) -> {
            if (!silentTicks.containsKey(head.worker())) {
                endAttempt(number, head.failed(true, "its worker's silence"), 0);
            }
        });
    }

    private static <V> void forEachRow(Table<Long, V> table, BiConsumer<Long, V> action) {
        Table.Page<Long, V> page = new Table.Page<>(List.of(), table.all(), true);
        while (page.hasMore()) {
            page = table.read(page.rest(), PAGE_ROWS);
            page.rows().forEach(row -> action.accept(row.key(), row.value()));
        }
    }

    private void endAttempt(long number, Head failed, long delayMillis) {
        running.remove(number);
        runningCalls--;
        if (isSpent(number, failed)) {
            giveUp(number, failed);
        } else {
            resting.put(number, failed);
            long askedMillis = delayMillis - policy.delayMillisAfter(failed.attempts());
            restsBegun.put(number, delayMillis == 0 ? 0 : millis() + askedMillis);
            at(Instant.ofEpochMilli(millis() + delayMillis)).retry(number);
        }
    }

    /** Each call that goes may make the next of its lane ready, so they are read one by one. */
    private void giveUpOverdue(Table<Long, Head> heads) {
        for (int count = 0; count < PAGE_ROWS; count++) {
            List<Table.Row<Long, Head>> oldest = first(heads, 1);
            if (oldest.isEmpty() || !isOverdue(oldest.getFirst().value())) {
                return;
            }
            remove(heads, oldest.getFirst().key(), oldest.getFirst().value());
            giveUp(oldest.getFirst().key(), oldest.getFirst().value());
        }
    }

    private boolean isOverdue(Head head) {
        return !isHeld()
                && policy.giveUpAfter()
                        .filter(limit -> millis() - head.sinceMillis() >= limit.toMillis())
                        .isPresent();
    }

    private boolean isSpent(long number, Head head) {
        return head.attempts() >= policy.attempts().orElse(Integer.MAX_VALUE) || isOverdue(head) || hasExpired(number);
    }

    private boolean hasExpired(long number) {
        Expiry expiry = expiries.get(number);
        return expiry != null && now().toEpochMilli() >= expiry.deadlineMillis;
    }

    private void giveUp(long number, Head head) {
        Outcome.Failure failure =
                Unattempted.gaveUp(head.attempts() == 0 ? "no worker took the call in time" : head.trouble());
        boolean isGivenBack = hasExpired(number) && batchAt(number, head.lane()).isPresent();
        answer(number, head, isGivenBack ? failure.withDetails(GIVEN_BACK) : failure);
    }

    /** After a success, an attempt that still runs is a repeat, which its key makes harmless. A failure may have stored no key. */
    private void answer(long number, Head head, Outcome outcome) {
        boolean isOverrun = overruns.containsKey(number);
        boolean isContested = isOverrun || contested.containsKey(number);
        settle(number, head, isContested && outcome instanceof Outcome.Failure failure ? failure.asUnknown() : outcome);
        if (isOverrun && outcome instanceof Outcome.Failure) {
            lingering.put(number, head.failed(true, "a failure, and the lane waits for an attempt that still runs"));
        } else {
            advanceLane(number, head);
        }
    }

    /** The head must have left its table. */
    private void settle(long number, Head head, Outcome outcome) {
        Call call = Objects.requireNonNull(calls.get(number));
        forget(number);
        if (!head.trouble().isEmpty()) {
            restsBegun.remove(number);
            contested.remove(number);
        }
        resolve(
                call.answer,
                outcome instanceof Outcome.Failure failure
                        ? Unattempted.asFarAsKnown(failure, head.mayHaveRun())
                        : outcome);
    }

    private void forget(long number) {
        waitingCalls--;
        waitingBytes -= Objects.requireNonNull(calls.get(number)).weight;
        calls.remove(number);
        messages.remove(number);
        if (traces.containsKey(number)) {
            traces.remove(number);
        }
        Expiry expiry = expiries.get(number);
        if (expiry != null) {
            expiry.timer.cancel();
            expiries.remove(number);
        }
    }

    private void advanceLane(long number, Head head) {
        LaneLines.Next next = lines().removeFirst(head.lane(), number);
        if (next == null) {
            callerRounds().forget(head.lane());
        } else {
            makeReady(next.number(), Head.of(head.lane(), next.sinceMillis()));
        }
    }

    private void makeReady(long number, Head head) {
        ready.put(number, head);
        if (ServiceProgram.cluster().clusterVersion() >= Versions.V6) {
            callerRounds().add(number, head.lane());
        }
        if (freePlaces() > 0) {
            wakeWorkers();
        }
    }

    /** While it is held, no attempt starts, and neither a call nor a worker is given up for the time that passes. */
    private boolean isHeld() {
        return policy.endpoint().isPresent() && ServiceProgram.holdsPosts();
    }

    private int freePlaces() {
        return isHeld() ? 0 : policy.concurrency() - runningCalls;
    }

    private boolean hasWork() {
        return freePlaces() > 0 && !first(ready, 1).isEmpty();
    }

    private void wakeIfWork() {
        if (work != null && hasWork()) {
            wakeWorkers();
        }
    }

    /** The workers ask again, and so no longer wait in a kernel that the service has left. */
    private void wakeIfMoved() {
        if (work != null && CurrentTurn.get().isLeftBehind(work)) {
            wakeWorkers();
        }
    }

    private void wakeWorkers() {
        if (work != null) {
            work.resolver().forward(Promise.done());
            work = null;
        }
    }

    /** Only giving up depends on the time being right. Otherwise a turn need not wait to have it confirmed. */
    private long millis() {
        return policy.giveUpAfter().isPresent()
                ? now().toEpochMilli()
                : ServiceProgram.scope().delivery().timeMillis();
    }

    private static List<Table.Row<Long, Head>> first(Table<Long, Head> heads, int most) {
        return most < 1 ? List.of() : heads.read(heads.all(), most).rows();
    }

    private static long weigh(Packed message) {
        TurnScope scope = ServiceProgram.scope();
        return WorkerDesk.weigh(
                Lane.bytesOf(message.unpack(scope), scope), message.references().size());
    }

    private static Outcome outcomeOf(Report report) {
        TurnScope scope = ServiceProgram.scope();
        if (report.value() != null) {
            return new Outcome.Data(report.value().unpack(scope));
        } else if (report.object() == null) {
            return Outcomes.rejection(Objects.requireNonNull(report.failure()), "");
        }
        // An object whose reference broke on the way comes as a failed promise.
        return Promise.of(report.object())
                .failure()
                .<Outcome>map(broken -> Outcomes.threw(broken, ""))
                .orElseGet(() -> Outcomes.of(report.object(), scope));
    }

    private static void resolve(Resolver<Object> answer, Outcome outcome) {
        ServiceProgram.scope().resolve(Objects.requireNonNull(References.handleOf(answer)), outcome);
    }
}
