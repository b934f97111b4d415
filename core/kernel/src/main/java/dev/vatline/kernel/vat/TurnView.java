package dev.vatline.kernel.vat;

import dev.vatline.base.CallId;
import dev.vatline.base.Names;
import dev.vatline.base.RowFetcher.Read;
import dev.vatline.base.Versions;
import dev.vatline.kernel.frame.Charge;
import dev.vatline.kernel.frame.Context;
import dev.vatline.kernel.frame.Sender;
import dev.vatline.kernel.frame.Stamp;
import dev.vatline.kernel.order.Actor;
import dev.vatline.kernel.order.Entry;
import dev.vatline.kernel.order.Export;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.RowOnDisk;
import dev.vatline.kernel.turn.TopicReader;
import dev.vatline.wire.Act;
import dev.vatline.wire.LabelId;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Requester;
import dev.vatline.wire.Trace;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one turn can read, and what it may use. It notes what the program did with that, for its {@link TurnAttempt}. */
abstract sealed class TurnView implements Delivery, Rules.Rights permits TurnAttempt {
    final Turns turns;
    final Vat vat;
    final Actor actor;
    Value message;
    final boolean isContinuation;
    private final byte @Nullable [] grant;
    private final long firstSerial;

    @Nullable
    List<Long> seenFailures;

    private Set<Long> listedRoots = Set.of();

    @Nullable
    Runnable whenSaved;

    private @Nullable Consumer<Boolean> whenDecided;
    long pardonedMillis;
    long stepId = Names.NONE;
    private long lastAwaited = Names.NONE;
    boolean isHandingOut;
    boolean hasReadTime;
    boolean isScout;

    /** Present while its program runs, if it must not wait for the disk. */
    @Nullable
    Scouting scouting;

    boolean isIdle;
    List<byte[]> idleRows = List.of();

    @Nullable
    Context context;

    HandOuts.@Nullable Plan standIns;

    TurnView(Turns turns, Vat vat, Actor actor, Value message, boolean isContinuation, byte @Nullable [] grant) {
        this.turns = turns;
        firstSerial = turns.store.nextSerial();
        this.vat = vat;
        this.actor = actor;
        this.message = load(message);
        this.isContinuation = isContinuation;
        this.grant = grant;
    }

    /** Whether a scout must take some rows for absent. A real turn ends instead. */
    private boolean lacks(Scouting found, @Nullable Read read) {
        boolean isOnDisk = !found.isAtHand(read);
        if (isOnDisk && !isScout) {
            throw new RowOnDisk();
        }
        return isOnDisk;
    }

    @Override
    public boolean isScout() {
        return isScout;
    }

    @Override
    public void noteTrusted() {
        scouting = null;
    }

    @Override
    public List<byte[]> idleRows() {
        return idleRows;
    }

    @Override
    public boolean isIdle() {
        return isIdle;
    }

    /** Only the first decision counts. */
    void decide(boolean tookEffect) {
        Consumer<Boolean> listener = whenDecided;
        whenDecided = null;
        if (listener != null) {
            listener.accept(tookEffect);
        }
    }

    @Override
    public void whenDecided(Consumer<Boolean> listener) {
        whenDecided = whenDecided == null ? listener : whenDecided.andThen(listener);
    }

    private Value load(Value value) {
        if (!value.isInMemory() && value.contentBytes() > turns.store.partBytes()) {
            turns.store.noteBytes(value.sizeBytes());
        } else if (!value.isInMemory()) {
            turns.store.noteLoaded(value.sizeBytes());
        }
        return value.inMemory();
    }

    @Override
    public void whenSaved(Runnable action) {
        Runnable earlier = whenSaved;
        whenSaved = earlier == null
                ? action
                : () -> {
                    earlier.run();
                    action.run();
                };
    }

    @Override
    public @Nullable Trace trace() {
        return actor.trace();
    }

    @Override
    public @Nullable Requester requester() {
        return actor.requester();
    }

    @Override
    public TopicReader topics() {
        return turns.effects.topics();
    }

    @Override
    public void record(@Nullable String key) {
        actor.record(key, vat.name);
    }

    @Override
    public void noteJar(String digest) {
        actor.digest = digest;
    }

    @Override
    public String vatName() {
        return vat.name;
    }

    @Override
    public int birthKernel() {
        return turns.protocol.homes.directoryKernelOf(vat.id);
    }

    @Override
    public String program() {
        return vat.program;
    }

    @Override
    public String earlierVersion() {
        return turns.protocol.homes.versionOf(vat.id);
    }

    @Override
    public long object() {
        return actor.object();
    }

    @Override
    public Value message() {
        return message;
    }

    @Override
    public boolean isContinuation() {
        return isContinuation;
    }

    @Override
    public byte @Nullable [] grant() {
        return grant;
    }

    @Override
    public long pardonedMillis() {
        return pardonedMillis;
    }

    @Override
    public long timeMillis() {
        return turns.protocol.homes.timeOf(vat.id, turns.store.timeMillis());
    }

    @Override
    public long readTime() {
        hasReadTime = true;
        return timeMillis();
    }

    @Override
    public boolean hasElapsed(long sinceMillis, long lengthMillis) {
        return turns.continuations.timers.hasElapsed(sinceMillis, lengthMillis);
    }

    @Override
    public @Nullable Value state() {
        Value state = turns.heap.state(vat.id, object());
        return state == null ? null : load(state);
    }

    @Override
    public @Nullable Value row(byte[] key) {
        Value row = scouting != null && lacks(scouting, turns.heap.readOf(object(), key))
                ? null
                : turns.heap.row(object(), key);
        turns.heap.prefetchEntry(vat.id, row);
        return row;
    }

    @Override
    public @Nullable Value hostRow(byte[] key) {
        return turns.heap.row(Names.host(turns.store.kernel()), key);
    }

    @Override
    public List<SavedRow> rows(byte[] from, byte[] to, int limit, boolean descending) {
        return scouting != null && lacks(scouting, ObjectStore.readOf(object(), from, to, limit, descending))
                ? List.of()
                : turns.heap.page(object(), from, to, limit, descending);
    }

    @Override
    public @Nullable Outcome outcome(long promise) {
        Entry entry = turns.protocol.clists.peek(vat.id, promise);
        if (entry != null && entry.isUnseenFailure()) {
            seenFailures = seenFailures == null ? new ArrayList<>() : seenFailures;
            seenFailures.add(promise);
        }
        Outcome outcome = entry == null ? null : entry.outcome();
        return outcome instanceof Outcome.Data(Value value) && !value.isInMemory()
                ? new Outcome.Data(load(value))
                : outcome;
    }

    @Override
    public void noteHandOut() {
        isHandingOut = true;
    }

    @Override
    public long timerOf(long step) {
        TimerSeal seal = timerSeal();
        return seal == null ? step : seal.seal(step);
    }

    @Override
    public long stepOf(long timer) {
        TimerSeal seal = timerSeal();
        return seal == null ? timer : seal.open(timer);
    }

    @Override
    public boolean isInVat(long object) {
        Export export = turns.protocol.exports.find(object);
        return export != null && export.vat() == vat.id;
    }

    @Override
    public boolean isAtHand(long object) {
        return isScout || turns.protocol.sending.isAtHand(vat.id, object);
    }

    @Override
    public boolean keepsLabels() {
        // A vat can bring labels before word of the raise.
        return turns.store.version() >= Versions.V6 || !turns.protocol.clists.labels.isEmpty();
    }

    @Override
    public boolean hasSweptKin() {
        return turns.protocol.kinSweep.isDone();
    }

    @Override
    public boolean mayHaveLabels() {
        return !turns.protocol.clists.labels.isEmpty();
    }

    @Override
    public long labelled(LabelId label) {
        return turns.protocol.clists.labels.find(vat.id, label);
    }

    @Override
    public boolean isLabelled(long reference) {
        return turns.protocol.clists.labels.covers(vat.id, reference);
    }

    @Override
    public Outcome.@Nullable Failure labelBreak(long reference) {
        return turns.protocol.clists.labels.breakOf(vat.id, reference);
    }

    @Override
    public boolean isUnsealedTimer(long timer) {
        TimerSeal seal = timerSeal();
        return seal != null && timer != stepId && seal.isNewerThan(turns.continuations.peek(vat.id, timer));
    }

    /** A host gives its timers to nobody. */
    @Nullable
    TimerSeal timerSeal() {
        if (vat.timerSeal == null && !Names.isHost(object())) {
            long secret = turns.surroundings.newSecret();
            vat.timerSeal = secret == 0 ? null : new TimerSeal(secret, timeMillis());
        }
        return vat.timerSeal;
    }

    @Override
    public long fresh(Names.Kind kind) {
        return turns.store.fresh(kind);
    }

    @Override
    public long freshStep(long[] promises, long deadlineMillis) {
        boolean isForOneResult = promises.length == 1
                && deadlineMillis == Act.Await.NEVER
                && Names.isPromise(promises[0])
                && isFresh(promises[0]);
        if (!isForOneResult || promises[0] <= lastAwaited) {
            return fresh(Names.Kind.RECORD);
        }
        lastAwaited = promises[0];
        return ImpliedEntries.stepOf(lastAwaited);
    }

    @Override
    public @Nullable CallId callId() {
        return context == null ? null : context.id();
    }

    @Override
    public @Nullable Charge charge() {
        return context == null ? null : context.charge();
    }

    @Override
    public Stamp stamp() {
        return context == null ? Stamp.NONE : context.stamp();
    }

    @Override
    public Stamp latestStamp() {
        return new Stamp(turns.protocol.endClock.value(), 0);
    }

    @Override
    public long committingMillis() {
        return turns.diskWaits.pressure.committingNanos() / 1_000_000;
    }

    @Override
    public boolean isChangeAtGate(String name) {
        return turns.protocol.namedRequests.isChangeWaiting(name);
    }

    @Override
    public @Nullable Sender sender() {
        return context == null ? null : context.sender();
    }

    @Override
    public long idPrefix() {
        return turns.idPrefix;
    }

    @Override
    public List<SavedObject> objects(long after, int limit) {
        List<SavedObject> page = Arrays.stream(turns.heap.objects(vat.id, after + 1, limit))
                .mapToObj(name -> new SavedObject(name, Objects.requireNonNull(turns.heap.state(vat.id, name))))
                .toList();
        listedRoots = page.stream().map(SavedObject::name).collect(Collectors.toSet());
        return page;
    }

    @Override
    public List<Resident> residents(long afterId, int limit) {
        List<Resident> page = Names.isHost(object()) ? turns.residents.after(afterId, limit) : List.of();
        listedRoots = page.stream()
                .flatMap(it -> it instanceof Resident.Named named ? Stream.of(named.root()) : Stream.empty())
                .collect(Collectors.toSet());
        return page;
    }

    @Override
    public boolean isFresh(long name) {
        return Names.maker(name) == turns.store.kernel()
                && Names.serial(name) >= firstSerial
                && Names.serial(name) < turns.store.nextSerial();
    }

    @Override
    public boolean holds(long name) {
        Entry entry = name == object() ? null : turns.protocol.clists.peek(vat.id, name);
        return name == object()
                || (entry != null && entry.isUsable())
                || listedRoots.contains(name)
                || (standIns != null && standIns.isStandIn(name));
    }

    @Override
    public long[] savedReferences() {
        return Objects.requireNonNullElse(turns.heap.state(vat.id, object()), Value.EMPTY)
                .references();
    }

    @Override
    public @Nullable Outcome settled(long promise) {
        return turns.protocol.clists.outcome(vat.id, promise);
    }

    @Override
    public boolean isStayingHere(long object) {
        Export export = turns.protocol.exports.find(object);
        return export != null && turns.protocol.exports.isHere(object) && !turns.moves.leaving.has(export.vat());
    }

    @Override
    public String objection(Act.OfClient act) {
        return "a vat is not a client";
    }
}
