package dev.vatline.kernel.rig;

import dev.vatline.base.Names;
import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Result;
import dev.vatline.oracle.program.Actor;
import dev.vatline.oracle.program.Troupe;
import dev.vatline.wire.Act;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.Event;
import dev.vatline.wire.session.Fingerprint;
import dev.vatline.wire.session.FromClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One incarnation of a client that runs random programs. It keeps what they keep, and releases the rest. */
final class ClientProcess extends ActingVoice {
    final String vat;
    final Line line;
    final Troupe troupe = new Troupe(this, this::makeObject);

    /** What it keeps for whoever directs it. */
    final Set<Ref> pinned = new LinkedHashSet<>();

    private final Rig rig;
    private final Journal journal;
    private final Map<Ref, Integer> holds = new LinkedHashMap<>();
    private final Map<Ref, Result> outcomes = new HashMap<>();
    private final List<Event.Deliver> arriving = new ArrayList<>();
    private Ref published;
    private final Set<Long> ownNames = new HashSet<>();
    private int following;
    private long alarmMillis = Long.MAX_VALUE;
    private boolean dying;

    ClientProcess(Rig rig, Journal journal, Machine machine, String session, boolean lasting, String vat) {
        super(journal);
        this.rig = rig;
        this.journal = journal;
        this.vat = vat;
        line = new Line(rig, machine, session, lasting, this::handle);
    }

    /** The object that an earlier incarnation published, or null. */
    Ref published() {
        return published;
    }

    /** Whether a turn can start: the client is not in the middle of a value and the events that follow it. */
    boolean isReady() {
        return line.canName() && following == 0;
    }

    /** From now on it takes no turn, though calls still reach it. */
    void startDying() {
        dying = true;
    }

    Ref ask(Machine machine, Value message) {
        return call(Wording.ref(Names.host(machine.id)), Wording.data(message));
    }

    /** Sends what has been said since the last turn as one idempotent request. */
    void endTurnOnce(String key, Ref result) {
        acts.add(new Act.Keep(Wording.name(result)));
        holds.put(result, 1);
        pinned.add(result);
        line.request(acts, new FromClient.Once(key, Wording.name(result), new Fingerprint(0, 0, true)));
        acts.clear();
    }

    void endTurn() {
        Set<Ref> extra = new LinkedHashSet<>(pinned);
        arriving.forEach(call -> extra.addAll(Wording.data(call.message()).refs()));
        Set<Ref> kept = troupe.kept(extra);
        for (Ref ref : kept) {
            if (holds.putIfAbsent(ref, 1) == null) {
                acts.add(new Act.Keep(Wording.name(ref)));
            }
        }
        holds.forEach((ref, times) -> {
            if (!kept.contains(ref)) {
                acts.add(new Act.Release(Wording.name(ref), times));
            }
        });
        holds.keySet().retainAll(kept);
        outcomes.keySet().retainAll(kept);
        if (!acts.isEmpty()) {
            line.request(acts, null);
        }
        journal.add(vat, timeMillis(), events);
        acts.clear();
        events.clear();
        setAlarm();
    }

    private void setAlarm() {
        long deadlineMillis = troupe.nextDeadlineMillis();
        if (deadlineMillis < alarmMillis) {
            alarmMillis = deadlineMillis;
            rig.clock.after(Math.max(0, deadlineMillis - timeMillis()), () -> {
                if (alarmMillis == deadlineMillis) {
                    alarmMillis = Long.MAX_VALUE;
                    takeTurns();
                }
            });
        }
    }

    private void handle(Event event) {
        following = Math.max(0, following - 1);
        switch (event) {
            case Event.Lease _ -> {}
            case Event.Published(String label, long object) -> {
                published = Wording.ref(object);
                acts.add(new Act.Publish(label, object));
            }
            case Event.Told told -> {
                outcomes.put(Wording.ref(told.promise()), Wording.result(told.outcome()));
                expect(told.outcome().references(), told.following());
            }
            case Event.Deliver call -> {
                arriving.add(call);
                expect(call.message().references(), call.following());
            }
            case Event.Collected(long object) -> {
                if (!dying && !isPredecessors(object) && !troupe.remove(Wording.ref(object))) {
                    throw new AssertionError(vat + " has no " + Names.show(object) + " to collect");
                }
            }
            case Event.KeyFound found -> throw new AssertionError(vat + " did not ask: " + found);
            case Event.Refused refused -> throw new AssertionError(vat + " was refused: " + refused);
        }
        takeTurns();
    }

    private void expect(long[] references, int moreEvents) {
        for (long name : references) {
            holds.merge(Wording.ref(name), 1, Integer::sum);
        }
        following = Math.max(following, moreEvents);
    }

    void takeTurns() {
        if (dying) {
            glimpse();
        } else if (isReady() && (published == null || troupe.has(published))) {
            wakeAll();
            while (!arriving.isEmpty()) {
                Event.Deliver call = arriving.removeFirst();
                Result result = isPredecessors(call.object())
                        ? new Result.Failure(Result.Certainty.UNKNOWN, "its process has ended")
                        : troupe.deliver(Wording.ref(call.object()), Wording.data(call.message()));
                acts.add(new Act.Answer(call.call(), Wording.outcome(result)));
                endTurn();
                wakeAll();
            }
            endTurn();
        }
    }

    /** Whether an object went with an earlier process. */
    private boolean isPredecessors(long object) {
        return !ownNames.contains(object) && !Wording.ref(object).equals(published);
    }

    private void wakeAll() {
        for (var turn = troupe.nextDue(); turn.isPresent(); turn = troupe.nextDue()) {
            turn.get().run();
            endTurn();
        }
    }

    /** A call that a dying process has seen may have run, so nobody may be told that it did not. */
    private void glimpse() {
        for (Event.Deliver call : arriving) {
            Ref object = Wording.ref(call.object());
            if (!object.equals(published) && !pinned.contains(object) && !isPredecessors(call.object())) {
                journal.add(vat + "-dying", timeMillis(), Actor.glimpse(object, Wording.data(call.message())));
            }
        }
        arriving.clear();
    }

    @Override
    long freshName(Names.Kind kind) {
        long name = line.fresh(kind);
        ownNames.add(name);
        return name;
    }

    @Override
    public long timeMillis() {
        return rig.clock.wallMillis();
    }

    @Override
    public Result outcome(Ref promise) {
        return outcomes.get(promise);
    }
}
