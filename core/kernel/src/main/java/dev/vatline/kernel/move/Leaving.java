package dev.vatline.kernel.move;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.kernel.VatMove;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.frame.MoveFrame.Step;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.store.RunQueue;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.vat.HeldTurns;
import dev.vatline.kernel.vat.MoveOut;
import dev.vatline.kernel.vat.MoveOut.Phase;
import dev.vatline.kernel.vat.MoveTables;
import dev.vatline.kernel.vat.Vat;
import dev.vatline.kernel.vat.VatThrottle;
import dev.vatline.kernel.vat.Vats;
import dev.vatline.wire.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** The source's side of a move: it takes each through its {@linkplain Phase phases}. */
public final class Leaving {
    /** A move that can still be given up is, after this long with no word from its target. */
    private static final long PATIENCE_MILLIS = 60_000;

    /** A move is also given up if this much waits to be sent, as when the vat writes faster than the link carries. */
    private static final long MOST_UNCONFIRMED_BYTES = 256 << 20;

    /** Between kernels whose times differ by more, a vat's timers would fire early, or its time would stand still. */
    static final long MOST_SKEW_MILLIS = 3_000;

    /** A vat that writes so much that a window is always under way is stopped all the same, this long after its copy is whole. */
    private static final long CATCH_UP_MILLIS = 5_000;

    private static final int MOST_DEPARTURES = 50_000;
    private static final int WINDOW_PAGES = 64;
    private static final long OFFER_AGAIN_MILLIS = 200;

    private final Store store;
    private final RunQueue agenda;
    private final Vats vats;
    private final HeldTurns heldTurns;
    private final MoveTables moves;
    private final VatRows rows;
    private final RowShipping shipping;
    private final Protocol protocol;
    final IntPredicate isRetiring;
    private final List<VatMove> departures = new ArrayList<>();
    final RecentStops stops;
    long nowMillis;

    public Leaving(
            Store store,
            RunQueue agenda,
            Vats vats,
            HeldTurns heldTurns,
            MoveTables moves,
            VatRows rows,
            RowShipping shipping,
            Protocol protocol,
            IntPredicate isRetiring) {
        this.isRetiring = isRetiring;
        this.store = store;
        this.agenda = agenda;
        this.vats = vats;
        this.heldTurns = heldTurns;
        this.moves = moves;
        this.rows = rows;
        this.shipping = shipping;
        this.protocol = protocol;
        stops = new RecentStops(store);
    }

    /** The object must be here, and its vat must not be leaving. */
    void start(long object, int target, long promise) {
        long vat = Objects.requireNonNull(protocol.exports.find(object)).vat();
        if (!vats.isOpen(vat) || vats.edit(vat).isSession) {
            protocol.places.settle(promise, Errors.moveFailed("it has ended, or is a client's session"));
        } else if (target == store.kernel()) {
            protocol.places.settle(promise, Outcome.Data.NOTHING);

        } else {
            MoveOut move = new MoveOut(vat, vats.nameOf(vat), store.fresh(Names.Kind.RECORD), target, promise);
            move.recorder = protocol.homes.recorderOf(vat);
            moves.leaving.add(vat, move);
        }
    }

    void hear(MoveFrame.Signal signal) {
        MoveOut move = moves.leaving.table.edit(signal.vat(), 0);
        if (move == null || move.id != signal.move()) {
            return;
        }
        if (signal.step() == Step.RECORDED) {
            move.isRecorded = true;
            shipping.publish(move);
            protocol.places.settle(move.promise, Outcome.Data.NOTHING);
        } else if (signal.step() == Step.TIME || signal.step() == Step.BEHIND) {
            compareTimes(move, signal);
        } else if (signal.step() == Step.REFUSED) {
            move.phase = Phase.WAITING;
            timed(move).offerMillis = nowMillis + OFFER_AGAIN_MILLIS;
        } else if (move.canBeGivenUp()) {
            move.phase = Phase.COPYING;
            move.confirmedBytes = Math.max(move.confirmedBytes, signal.number());
            move.heardMillis = nowMillis;
            move.offerMillis = nowMillis;
            noteIfCopied(move);
        }
    }

    private void compareTimes(MoveOut move, MoveFrame.Signal signal) {
        boolean isBehind = signal.step() == Step.BEHIND;
        long skewMillis = isBehind ? signal.number() : signal.number() - timeOf(move);
        if (skewMillis > MOST_SKEW_MILLIS && move.canBeGivenUp()) {
            giveUp(
                    move,
                    "the time of kernel %d is %d s %s its own, which would upset its timers"
                            .formatted(move.target, skewMillis / 1000, isBehind ? "behind" : "ahead of"));
        }
    }

    private long timeOf(MoveOut move) {
        return protocol.homes.timeOf(move.vat, store.timeMillis());
    }

    /** When a move next has a step to take, other than a page, by the steady clock. */
    long dueMillis(MoveOut move) {
        if (mustGiveUp(move)) {
            return nowMillis;
        }
        return switch (move.phase) {
            case WAITING -> moves.arriving.has(move.vat) ? patienceMillis(move) : timed(move).offerMillis;
            case OFFERED -> patienceMillis(move);
            case COPYING -> isReadyToStop(move) ? nowMillis : Math.min(patienceMillis(move), lastStopMillis(move));
            case STOPPED -> nowMillis;
            case CLEARING -> Long.MAX_VALUE;
            case SETTLING -> isSettled(move) ? nowMillis : Long.MAX_VALUE;
        };
    }

    private long patienceMillis(MoveOut move) {
        return timed(move).heardMillis + PATIENCE_MILLIS;
    }

    boolean wantsPage(MoveOut move) {
        return move.phase == Phase.CLEARING
                || (move.phase == Phase.COPYING
                        && !hasWalked(move)
                        && (isWithinWindow(move) || move.confirmedBytes >= move.walkedBytes));
    }

    ChangedRows changes() {
        return new ChangedRows(store, moves);
    }

    /**
     * Takes any step that is due. It may send frames to this kernel.
     *
     * @param mayStop whether this seal has room to hand over one more vat
     */
    void advance(MoveOut peeked, ChangedRows changes, boolean mayStop) {
        if (peeked.phase == Phase.COPYING && peeked.confirmedBytes >= peeked.sentBytes) {
            // It may wait long for other moves' pages, and its target owes it nothing.
            peeked.heardMillis = MoveOut.UNKNOWN;
        }
        if (peeked.canBeGivenUp() && isRetiring.test(peeked.target)) {
            giveUp(edit(peeked), Errors.targetIsRetiring(peeked.target));
        } else if (mustGiveUp(peeked)) {
            giveUp(edit(peeked), "a kernel that it needs has been abandoned, or one is being abandoned now");
        } else if (peeked.canBeGivenUp() && nowMillis >= patienceMillis(peeked)) {
            giveUp(
                    edit(peeked),
                    moves.arriving.has(peeked.vat)
                            ? "its last move has not settled, because some kernel does not answer"
                            : "kernel " + peeked.target + " does not answer");
        } else if (peeked.canBeGivenUp() && peeked.sentBytes - peeked.confirmedBytes > MOST_UNCONFIRMED_BYTES) {
            giveUp(edit(peeked), "it writes faster than its rows can be copied");
        } else if (peeked.phase == Phase.COPYING && nowMillis >= lastStopMillis(peeked) && !isReadyToStop(peeked)) {
            giveUp(edit(peeked), "it could not be stopped, because some kernel does not answer");
        } else if (peeked.phase == Phase.COPYING && rows.changedValueBytes(peeked.vat, changes) > Limits.PACKET_BYTES) {
            giveUp(edit(peeked), "one of its turns has touched more saved values than can be copied at once");
        } else if (peeked.phase == Phase.COPYING && isReadyToStop(peeked) && !shipping.canSendChains(peeked.vat)) {
            giveUp(edit(peeked), "it keeps too many failed calls to hand over at once: retry or dismiss its failures");
        } else if ((mayStop || peeked.phase != Phase.COPYING) && dueMillis(peeked) <= nowMillis) {
            MoveOut move = edit(peeked);
            switch (move.phase) {
                case WAITING -> {
                    move.phase = Phase.OFFERED;
                    shipping.send(
                            move, new MoveFrame.Signal(Step.OFFER, move.vat, move.id, store.kernel(), timeOf(move)));
                }
                case COPYING -> {
                    VatThrottle.prepareMove(store, vats, move.vat);
                    move.enter(Phase.STOPPED);
                    stops.add(move.vat);
                    heldTurns.remove(move.vat);
                    vats.noteBacklog(vats.edit(move.vat), false);
                    move.isSendingHeads = true;
                    shipping.stopGrowth(move.vat);
                    shipping.sendWaiting(move);
                }
                case STOPPED -> shipping.sendWaiting(move);
                case SETTLING -> {
                    if (move.isRecorded || wasSurveyed(move)) {
                        protocol.homes.stopPointing(move.vat);
                    }
                    if (!move.isRecorded) {
                        protocol.places.settle(move.promise, Outcome.Data.NOTHING);
                    }
                    finish(move, Step.SETTLED);
                }
                case OFFERED, CLEARING -> {}
            }
        }
    }

    void sendChanges(MoveOut move, ChangedRows changes) {
        if (move.isBeingCopied()) {
            var keys = rows.changed(
                    move.vat, move.phase == Phase.COPYING ? move.walk.space : VatRows.SAVED.size(), changes);
            if (!keys.isEmpty() || shipping.hasUnsentSeams(move.vat)) {
                shipping.sendChanges(edit(move), keys);
            }
        }
    }

    /** Copies or clears one page, and returns what that counts as. The changes must have been sent. */
    long turnPage(MoveOut peeked) {
        MoveOut move = edit(peeked);
        long before = rows.walkedBytes;
        if (move.phase == Phase.COPYING) {
            shipping.sendPage(move);
            move.walkedBytes = move.sentBytes;
        } else if (move.phase == Phase.CLEARING && rows.clearDeparted(move)) {
            move.enter(Phase.SETTLING);
        }
        return rows.walkedBytes - before;
    }

    long walkedBytes() {
        return rows.walkedBytes;
    }

    /** Gives the vat to its target if nothing waits for it here, and returns whether it did. The changes must have been sent. */
    boolean cut(MoveOut peeked, Function<Vat, String> versions) {
        if (peeked.phase != Phase.STOPPED || shipping.hasWaiting(peeked)) {
            return false;
        }
        MoveOut move = edit(peeked);
        shipping.sendCut(move, versions.apply(vats.edit(move.vat)));
        protocol.homes.point(move.vat, move.target, move.last);
        move.enter(Phase.CLEARING);
        if (departures.size() < MOST_DEPARTURES) {
            departures.add(move.describe(store.kernel()));
        }
        return true;
    }

    List<VatMove> takeDepartures() {
        List<VatMove> taken = List.copyOf(departures);
        departures.clear();
        return taken;
    }

    /** The target has just answered, and has all but the latest changes. */
    private boolean isReadyToStop(MoveOut move) {
        boolean hasTriedToCatchUp =
                timed(move).heardMillis - (move.copiedMillis == MoveOut.UNKNOWN ? nowMillis : move.copiedMillis)
                        >= CATCH_UP_MILLIS;
        return isCopied(move)
                && (isWithinWindow(move) || hasTriedToCatchUp)
                && protocol.seams.size() <= rows.mostSeams
                && !protocol.seams.hasAnyWithoutObject();
    }

    /** When a move whose copy is whole is given up, if its vat has not been stopped. */
    private long lastStopMillis(MoveOut move) {
        noteIfCopied(move);
        return isCopied(move) ? move.copiedMillis + PATIENCE_MILLIS : Long.MAX_VALUE;
    }

    private void noteIfCopied(MoveOut move) {
        if (move.copiedMillis == MoveOut.UNKNOWN && isCopied(move)) {
            move.copiedMillis = nowMillis;
        }
    }

    private static boolean isCopied(MoveOut move) {
        return hasWalked(move) && move.confirmedBytes >= move.walkedBytes;
    }

    private boolean isWithinWindow(MoveOut move) {
        return move.sentBytes - move.confirmedBytes < WINDOW_PAGES * rows.pageBytes;
    }

    /** Frames to an abandoned kernel count as passed, so the target must have heard of the loss first. By the repair, it has. */
    private boolean isSettled(MoveOut move) {
        return (move.isRecorded || isHopeless(move))
                && !protocol.abandonments.awaitsRepair()
                && move.unpassed.havePassed(protocol.links);
    }

    private boolean mustGiveUp(MoveOut move) {
        return move.canBeGivenUp() && (isHopeless(move) || protocol.abandonments.awaitsLastRepair());
    }

    /** Whether a repair has told the stand-in of a move that settles unrecorded. If not, this kernel points to the target for good. */
    private boolean wasSurveyed(MoveOut move) {
        return !protocol.abandonments.has(move.target);
    }

    /** Whether it will never be recorded. */
    private boolean isHopeless(MoveOut move) {
        return protocol.abandonments.has(move.target) || protocol.abandonments.has(move.recorder);
    }

    private void giveUp(MoveOut move, String reason) {
        giveUp(move, Errors.moveFailed(reason));
    }

    private void giveUp(MoveOut move, Outcome.Failure failure) {
        shipping.forget(move.vat);
        protocol.places.settle(move.promise, failure);
        finish(move, Step.CANCEL);
    }

    private void finish(MoveOut move, Step step) {
        shipping.send(move, new MoveFrame.Signal(step, move.vat, move.id, store.kernel(), 0));
        moves.leaving.remove(move.vat);
    }

    /** Starts a move's times, if this leader has none. */
    private MoveOut timed(MoveOut move) {
        if (move.heardMillis == MoveOut.UNKNOWN) {
            move.heardMillis = nowMillis;
            move.offerMillis = nowMillis;
        }
        return move;
    }

    /** A move is a flow of its own, so that a link does not hold the vat's calls behind its rows. */
    private MoveOut edit(MoveOut move) {
        agenda.workFor(move.id);
        return moves.leaving.edit(move.vat);
    }

    private static boolean hasWalked(MoveOut move) {
        return move.walk.space == VatRows.SAVED.size();
    }
}
