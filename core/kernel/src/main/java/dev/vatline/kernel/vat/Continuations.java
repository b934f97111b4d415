package dev.vatline.kernel.vat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Steps;
import dev.vatline.kernel.order.Actor;
import dev.vatline.kernel.order.CLists;
import dev.vatline.kernel.order.Connections;
import dev.vatline.kernel.order.Entry;
import dev.vatline.kernel.order.Exports;
import dev.vatline.kernel.order.Homes;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.order.Sending;
import dev.vatline.kernel.order.TracedCalls;
import dev.vatline.kernel.order.Transit;
import dev.vatline.kernel.order.UnseenResults;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.Rosters;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.StepCounts;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.wire.Act;
import dev.vatline.wire.Requester;
import dev.vatline.wire.Trace;
import dev.vatline.wire.Value;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Saved messages: continuations, joins, races and timers. Each keeps its object and its references alive. */
public final class Continuations {
    private static final int MOST_WAITERS_READ = 64;

    public final CutWaits cutWaits;
    public final Timers timers;

    private final Store store;
    private final Vats vats;
    private final CLists clists;
    private final Exports exports;
    private final Homes homes;
    private final Sending sending;
    private final Transit transit;
    private final UnseenResults unseen;
    private final Connections connections;
    private final TracedCalls traced;
    private final Table<Continuation> continuations;
    private final StepCounts sharedHolds;
    private final Rosters<Entry.Waiter> waiters;

    public Continuations(Store store, Vats vats, Alarms alarms, Protocol protocol) {
        this.store = store;
        this.vats = vats;
        this.clists = protocol.clists;
        this.exports = protocol.exports;
        this.homes = protocol.homes;
        this.sending = protocol.sending;
        this.transit = protocol.transit;
        this.unseen = protocol.unseen;
        this.connections = protocol.connections;
        this.traced = protocol.traced;
        sharedHolds = new StepCounts(store);
        continuations = store.table(Space.CONTINUATIONS, Continuation::write, Continuation::read);
        cutWaits = new CutWaits(continuations, connections, sending, vats);
        timers = new Timers(store, vats, homes, alarms, continuations, protocol.links.backpressure);
        waiters = new Rosters<>(
                store, Space.WAITERS, Entry.Waiter::continuation, Entry.Waiter::write, Entry.Waiter::read);
    }

    public void add(Actor actor, Act.Await await) {
        boolean isTimer = await.promises().length == 0 && await.needed() > 0;
        Requester requester = actor.requesterOfStep(await.promises().length == 0);
        add(actor.vat(), await, actor.trace(), requester, isTimer ? Names.NONE : actor.timerObject);
    }

    /** For a step of the kernel's own. */
    public void add(long vat, Act.Await await) {
        add(vat, await, null);
    }

    /** For a step of the kernel's own in a story. */
    void add(long vat, Act.Await await, @Nullable Requester requester) {
        add(vat, await, null, requester, Names.NONE);
    }

    private void add(
            long vat, Act.Await await, @Nullable Trace trace, @Nullable Requester requester, long timerObject) {
        long[] listed = await.promises();
        long[] promises =
                listed.length < 2 ? listed : Arrays.stream(listed).distinct().toArray();
        long deadlineMillis = Math.max(0, await.deadlineMillis());
        Continuation continuation = new Continuation(
                        await.object(), await.message(), promises, deadlineMillis, trace, false)
                .askedBy(requester);
        continuation.timerObject = timerObject;
        continuation.impliesEntry = Uses.mayImplyEntry(await) && clists.peek(vat, listed[0]) == null;
        keep(vat, await.id(), continuation);
        if (continuation.impliesEntry) {
            continuation.missing = 1;
            return;
        }
        Map<Long, Integer> times = promises.length == listed.length ? Map.of() : count(listed);
        long missing = await.needed();
        for (long promise : promises) {
            Entry entry = clists.use(vat, promise);
            if (entry.isUnresolved()) {
                waiters.add(entry.waiters(), new Entry.Waiter(await.id(), times.getOrDefault(promise, 1)));
            } else {
                unseen.see(entry);
                missing -= times.getOrDefault(promise, 1);
            }
        }
        continuation.missing = Math.max(0, missing);
        if (missing <= 0) {
            vats.notice(vat, await.id());
        }
    }

    public void add(Actor actor, Act.AwaitCut await) {
        long vat = actor.vat();
        boolean isBroken = sending.isBroken(vat, await.reference());
        long[] watched = isBroken ? Value.EMPTY.references() : new long[] {await.reference()};
        Continuation continuation = new Continuation(
                        await.object(), await.message(), watched, Act.Await.NEVER, actor.trace(), false)
                .askedBy(actor.requesterOfStep(false));
        keep(vat, await.id(), continuation);
        if (isBroken) {
            vats.notice(vat, await.id());
        } else {
            continuation.connection = sending.homeOf(vat, await.reference());
            connections.awaitCut(vat, continuation.connection, await.id());
        }
    }

    /** Saves a message. Unless it has a deadline or waits for promises, only a notice will make it run. */
    public void keep(long vat, long id, Continuation continuation) {
        continuation.sinceMillis = homes.timeOf(vat, store.timeMillis());
        continuations.add(vat, id, continuation);
        followCall(vat, id, continuation, 1);
        traced.count(continuation.trace, 1);
        continuation.sharesHold = sharedHolds.hasRoom(vat, continuation.object);
        if (!continuation.sharesHold || sharedHolds.add(vat, continuation.object, 1) == 1) {
            exports.hold(continuation.object, 1);
        }
        if (continuation.impliesEntry) {
            clists.countImplied(1);
            for (long name : continuation.message.references()) {
                if (name != continuation.promises[0]) {
                    clists.mention(vat, name);
                }
            }
        } else {
            clists.mention(vat, continuation.message.references());
            clists.mention(vat, continuation.promises);
        }
        timers.set(vat, id, continuation);
    }

    /** How often a vat mentions an unresolved promise, apart from the steps that wait for it. If those are very many, it says never. */
    long lastingMentions(long vat, long promise) {
        Entry entry = clists.peek(vat, promise);
        if (entry == null || !entry.isUnresolved()) {
            return 0;
        }
        long[] steps = waiters.names(entry.waiters(), 0, MOST_WAITERS_READ);
        long mentions = entry.mentions();
        for (long id : steps) {
            Continuation step = continuations.peek(vat, id);
            mentions -= step == null
                    ? 0
                    : 1
                            + Arrays.stream(step.message.references())
                                    .filter(name -> name == promise)
                                    .count();
        }
        return steps.length < MOST_WAITERS_READ ? mentions : 0;
    }

    /** Makes a promise's entry, if that has been {@linkplain ImpliedEntries implied}. Its answer must follow. */
    public void expectAnswer(long vat, long promise) {
        Continuation step = continuations.peek(vat, ImpliedEntries.stepOf(promise));
        if (step != null && step.impliesEntry) {
            Objects.requireNonNull(continuations.edit(vat, ImpliedEntries.stepOf(promise))).impliesEntry = false;
            clists.addImplied(vat, step.impliedEntry());
        }
    }

    /** Null for one that has been cancelled, too. */
    @Nullable
    public Continuation peek(long vat, long id) {
        Continuation found = continuations.peek(vat, id);
        return found == null || found.isCancelled ? null : found;
    }

    /** Stores or removes a saved message of a vat that does not run here, with its alarm and its wait for a cut. */
    public void putCopy(long vat, long id, byte @Nullable [] row) {
        Continuation copy = row == null ? null : Decoder.whole(row, Continuation::read);
        Continuation old = copy == null ? continuations.remove(vat, id) : continuations.put(vat, id, copy);
        countCopy(vat, copy, 1);
        countCopy(vat, old, -1);
        if (copy != null) {
            copy.hasMoved = copy.impliesEntry;
        }
        if (copy != null && old == null) {
            timers.set(vat, id, copy);
            if (copy.connection != Continuation.NO_CONNECTION) {
                connections.awaitCut(vat, copy.connection, id);
            }
        } else if (copy != null && old != null && copy.connection != old.connection) {
            connections.cancelAwaitCut(vat, old.connection, id);
            connections.awaitCut(vat, copy.connection, id);
        } else if (old != null && (copy == null || copy.isCancelled)) {
            stopWaiting(vat, id, old);
        }
    }

    public void replaceChain(long vat, long id, Steps chain) {
        Continuation call = Objects.requireNonNull(continuations.edit(vat, id));
        call.chain = chain;
        // The old one may be in a blob that the row no longer mentions.
        call.message = chain.first().value();
    }

    /**
     * As {@link #drop}, for a turn, which can cancel any number. Once its step has dropped enough, a join leaves a row with no
     * object, and a notice takes that away from its promises.
     */
    boolean cancel(long vat, long id) {
        Continuation join = peek(vat, id);
        if (join == null) {
            return false;
        }
        if (join.promises.length < 2 || clists.canDrop(join.promises.length)) {
            return drop(vat, id);
        }
        letGo(vat, id, join);
        traced.count(join.trace, -1);
        Value mentions = Value.EMPTY.withReferences(join.message.references());
        Continuation rest = new Continuation(Names.NONE, mentions, join.promises, Act.Await.NEVER, null, false);
        rest.isCancelled = true;
        continuations.put(vat, id, rest);
        vats.notice(vat, id);
        return true;
    }

    /** Removes a saved message that will never run, and returns whether there was one. */
    public boolean drop(long vat, long id) {
        Continuation continuation = take(vat, id);
        if (continuation != null) {
            transit.discard(continuation.rest());
        }
        return continuation != null;
    }

    private void stopWaiting(long vat, long id, Continuation continuation) {
        timers.cancel(vat, id, continuation);
        if (continuation.connection != Continuation.NO_CONNECTION) {
            connections.cancelAwaitCut(vat, continuation.connection, id);
        }
    }

    /** Removes a saved message, to run it. Its references stay until the end of the step. */
    @Nullable
    public Continuation take(long vat, long id) {
        Continuation continuation = continuations.remove(vat, id);
        if (continuation == null) {
            return null;
        }
        if (continuation.impliesEntry) {
            clists.addImplied(vat, continuation.impliedEntry());
        }
        for (long promise : continuation.promises) {
            Entry entry = clists.edit(vat, promise);
            if (entry != null) {
                waiters.remove(entry.waiters(), id);
            }
        }
        clists.unmention(vat, continuation.message.references());
        clists.unmention(vat, continuation.promises);
        letGo(vat, id, continuation);
        followCall(vat, id, continuation, -1);
        traced.count(continuation.trace, -1);
        return continuation;
    }

    /** Begins to weigh them, unless that has begun. */
    KeptCalls keptCalls(Vat vat) {
        if (vat.keptCalls == null) {
            vat.keptCalls = new KeptCalls(continuations, vat.id);
        }
        return vat.keptCalls;
    }

    private void followCall(long vat, long id, Continuation saved, int change) {
        Vat owner = saved.isCall ? vats.inMemory(vat) : null;
        if (owner != null && owner.keptCalls != null) {
            owner.keptCalls.follow(id, saved, change);
        }
    }

    private void letGo(long vat, long id, Continuation continuation) {
        if (!continuation.sharesHold || sharedHolds.add(vat, continuation.object, -1) == 0) {
            exports.release(continuation.object, 1);
        }
        stopWaiting(vat, id, continuation);
    }

    /** Tells the first waiter of a settled promise. Returns its id if that was all that it lacked. */
    public long tellWaiter(long vat, Entry entry) {
        Entry.Waiter waiter = Objects.requireNonNull(waiters.pop(entry.waiters()));
        Continuation continuation = Objects.requireNonNull(continuations.edit(vat, waiter.continuation()));
        continuation.missing = Math.max(0, continuation.missing - waiter.times());
        return continuation.missing == 0 ? waiter.continuation() : Names.NONE;
    }

    /** Up to {@code limit} of a vat's saved messages. */
    public long[] ids(long vat, int limit) {
        return continuations.minors(vat, 0, limit);
    }

    private void countCopy(long vat, @Nullable Continuation step, int change) {
        if (step != null && step.impliesEntry) {
            clists.countImplied(change);
        }
        if (step != null && step.sharesHold) {
            var _ = sharedHolds.add(vat, step.object, change);
        }
    }

    private static Map<Long, Integer> count(long[] names) {
        Map<Long, Integer> times = new HashMap<>();
        for (long name : names) {
            times.merge(name, 1, Integer::sum);
        }
        return times;
    }
}
