package dev.vatline.runtime.fatal;

import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.runtime.service.ServiceProgram;
import dev.vatline.runtime.vat.TurnRunner;
import dev.vatline.runtime.vat.TurnScope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The accusations that one process knows of, and what its kernels do about them. A proven culprit is parked, and an
 * operator's retry runs it. A suspect is tried, and is proven only if that try fails too. Once the parking or the try has
 * committed, the accusation is dismissed, or it would fall on later turns with equal messages. Any thread can use this.
 */
public final class Culprits {
    /** How long a peer's accusation lasts after it was last repeated. An election takes seconds. */
    private static final long HEARD_MILLIS = 60_000;

    /** How long a node repeats what ended its last process. Its peers may be down as well. */
    private static final long INHERITED_MILLIS = 600_000;

    /** How long a node repeats an accusation that it has survived, or a dismissal. */
    private static final long WITNESSED_MILLIS = 10_000;

    /** A node can be down for any time before it repeats its accusation, so parkings are remembered by number. */
    private static final int REMEMBERED_PARKINGS = 1024;

    /** All that a turn is known by. */
    private record Likeness(long object, int messageHash) {
        static Likeness of(Culprit culprit) {
            return new Likeness(culprit.object(), culprit.messageHash());
        }

        static Likeness of(Delivery delivery) {
            return new Likeness(
                    delivery.object(), Arrays.hashCode(delivery.message().bytes()));
        }
    }

    private static final class Known {
        final Culprit culprit;
        final boolean isOwn;
        volatile long untilMillis;

        /** The opening of a kernel that last acted on it. */
        volatile @Nullable Object metIn;

        Known(Culprit culprit, boolean isOwn) {
            this.culprit = culprit;
            this.isOwn = isOwn;
        }
    }

    /** A dismissal is kept for as long as the accuser may repeat itself, and announced until {@code announcedMillis}. */
    private record Dismissal(long untilMillis, long announcedMillis) {}

    private final Map<Long, Known> known = new ConcurrentHashMap<>();
    private final Map<Long, Dismissal> dismissed = new ConcurrentHashMap<>();

    /** The time of each turn's last parking here that has committed. That has answered for all its earlier tries. */
    private final SequencedMap<Likeness, Long> parkings = new LinkedHashMap<>();

    /** What follows once each thread's present step has committed. */
    private final Map<Thread, List<Runnable>> onCommit = new ConcurrentHashMap<>();

    private final RunningTurns running;
    private volatile long elapsedMillis;

    /** For a process that accuses no turn itself. */
    public Culprits() {
        this(RunningTurns.UNWATCHED);
    }

    public Culprits(RunningTurns running) {
        this.running = running;
    }

    /** Takes what the last process in this data folder was running when it ended. */
    public void inherit(Culprit culprit) {
        note(culprit, true, INHERITED_MILLIS);
    }

    /** Returns false if the accusation has been dismissed, which the accuser should be told. */
    public boolean hear(Culprit culprit) {
        return note(culprit, false, HEARD_MILLIS) != null;
    }

    /** Takes a peer's word that an accusation has been dealt with. */
    public void hearDismissal(long id) {
        dismiss(id, 0);
    }

    /** Accuses a turn that is running here. It is safe to repeat. */
    public void accuse(RunningTurn turn, Charge charge) {
        Culprit culprit = turn.accuse(charge);
        Known entry = note(culprit, true, WITNESSED_MILLIS);
        if (entry != null) {
            entry.metIn = turn.opening();
        }
    }

    /** Lets time pass, and returns the accusations that this node's peers should hear now. */
    public List<Culprit> tick(long passedMillis) {
        if (known.isEmpty() && dismissed.isEmpty()) {
            return List.of();
        }
        long nowMillis = elapsedMillis + passedMillis;
        elapsedMillis = nowMillis;
        known.values().removeIf(each -> each.untilMillis < nowMillis);
        dismissed.values().removeIf(each -> each.untilMillis < nowMillis);
        return known.values().stream()
                .filter(each -> each.isOwn)
                .map(each -> each.culprit)
                .toList();
    }

    /** The ids of the accusations whose dismissal this node's peers should hear now. */
    public List<Long> dismissals() {
        return dismissed.entrySet().stream()
                .filter(each -> each.getValue().announcedMillis > elapsedMillis)
                .map(Map.Entry::getKey)
                .toList();
    }

    /**
     * Says that this thread's kernel has finished with the turns that it began.
     *
     * @return what to run once they have committed, if anything
     */
    public @Nullable Runnable stepEnded() {
        running.end();
        List<Runnable> actions = onCommit.isEmpty() ? null : onCommit.remove(Thread.currentThread());
        return actions == null ? null : () -> actions.forEach(Runnable::run);
    }

    /** For one opening of a kernel. */
    public Programs around(Programs programs) {
        RunningTurns.Opening opening = new RunningTurns.Opening();
        return delivery -> run(programs, delivery, opening);
    }

    private Turn run(Programs programs, Delivery delivery, RunningTurns.Opening opening) {
        if (!known.isEmpty() && delivery.isScout()) {
            return Turn.NOT_RUN;
        }
        if (delivery.pardonedMillis() > 0) {
            // The node that parked it may have restarted since, and forgotten that.
            noteParking(Likeness.of(delivery), delivery.pardonedMillis());
        }
        Charge charge = known.isEmpty() ? null : meet(delivery, opening);
        if (charge != null && charge.isProven() && !ServiceProgram.mustNotPark(delivery)) {
            running.end();
            Likeness parked = Likeness.of(delivery);
            long timeMillis = delivery.timeMillis();
            whenCommitted(delivery, () -> noteParking(parked, timeMillis));
            String origin = Names.isHost(delivery.object()) ? "the directory" : "vat " + delivery.vatName();
            return TurnRunner.unreadable(new TurnScope(delivery), Errors.stoppedNode(charge.reason(), origin));
        }
        running.begin(delivery, opening, charge != null);
        return programs.run(delivery);
    }

    /** The gravest charge against a turn that is still to be acted on. */
    private @Nullable Charge meet(Delivery delivery, Object opening) {
        Charge gravest = null;
        for (Known each : known.values()) {
            Culprit culprit = each.culprit;
            if (!opening.equals(each.metIn)
                    && culprit.object() == delivery.object()
                    && Likeness.of(culprit).equals(Likeness.of(delivery))) {
                each.metIn = opening;
                whenCommitted(delivery, () -> dismiss(culprit.id(), WITNESSED_MILLIS));
                gravest = gravest != null && gravest.isProven() ? gravest : culprit.charge();
            }
        }
        return gravest;
    }

    private void whenCommitted(Delivery delivery, Runnable action) {
        delivery.whenSaved(() -> onCommit.computeIfAbsent(Thread.currentThread(), _ -> new ArrayList<>())
                .add(action));
    }

    private synchronized void noteParking(Likeness turn, long timeMillis) {
        parkings.putLast(turn, Math.max(timeMillis, parkings.getOrDefault(turn, 0L)));
        if (parkings.size() > REMEMBERED_PARKINGS) {
            parkings.pollFirstEntry();
        }
        known.values().forEach(each -> dismissIfParkedSince(each.culprit));
    }

    /** A retry comes after the parking, so an accusation of that still counts. */
    private void dismissIfParkedSince(Culprit culprit) {
        if (culprit.timeMillis() > 0 && culprit.timeMillis() < parkings.getOrDefault(Likeness.of(culprit), 0L)) {
            dismiss(culprit.id(), WITNESSED_MILLIS);
        }
    }

    private synchronized void dismiss(long id, long announceMillis) {
        known.remove(id);
        dismissed.putIfAbsent(id, new Dismissal(elapsedMillis + INHERITED_MILLIS, elapsedMillis + announceMillis));
    }

    /** Returns null if the accusation has been dismissed. */
    private synchronized @Nullable Known note(Culprit culprit, boolean isOwn, long forMillis) {
        dismissIfParkedSince(culprit);
        if (dismissed.containsKey(culprit.id())) {
            return null;
        }
        return known.compute(culprit.id(), (_, earlier) -> {
            Known entry = earlier == null ? new Known(culprit, isOwn) : earlier;
            entry.untilMillis = elapsedMillis + forMillis;
            return entry;
        });
    }
}
