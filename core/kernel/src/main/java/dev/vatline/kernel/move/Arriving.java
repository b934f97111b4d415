package dev.vatline.kernel.move;

import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.frame.MoveFrame.CopiedRow;
import dev.vatline.kernel.frame.MoveFrame.Step;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.order.Mail;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.vat.Continuations;
import dev.vatline.kernel.vat.MoveIn;
import dev.vatline.kernel.vat.MoveIn.Phase;
import dev.vatline.kernel.vat.MoveTables;
import dev.vatline.kernel.vat.ParkedTurns;
import dev.vatline.kernel.vat.RowWalk;
import dev.vatline.kernel.vat.Topics;
import dev.vatline.kernel.vat.Vat;
import dev.vatline.kernel.vat.Vats;
import java.util.List;
import java.util.Objects;

/** The target's side of a move. The copy is in the usual tables from the start, so the cut has nothing to rearrange. */
public record Arriving(
        Store store,
        Vats vats,
        MoveTables moves,
        VatRows rows,
        Continuations continuations,
        ParkedTurns parkedTurns,
        Topics topics,
        Protocol protocol) {
    /** An offer may be that of a move which was given up long ago. Its cancellation then follows it. */
    void offered(MoveFrame.Signal offer, boolean isClosed) {
        MoveIn move = new MoveIn(offer.vat(), offer.move(), offer.kernel());
        // However long a frame has taken, a time in it that is still to come shows that its sender is ahead.
        long behindMillis = offer.number() - store.timeMillis();
        if (behindMillis > Leaving.MOST_SKEW_MILLIS) {
            signal(move.source, Step.BEHIND, move, behindMillis);
        } else if (isClosed
                || moves.arriving.has(move.vat)
                || moves.leaving.has(move.vat)
                || protocol.homes.isHere(move.vat)) {
            signal(move.source, Step.REFUSED, move, 0);
        } else {
            moves.arriving.add(move.vat, move);
            signal(move.source, Step.TIME, move, store.timeMillis());
            signal(move.source, Step.COPIED, move, 0);
        }
    }

    void cancelled(MoveFrame.Signal signal) {
        MoveIn move = moves.arriving.table.edit(signal.vat(), 0);
        if (move != null && move.id == signal.move()) {
            move.phase = Phase.DISCARDING;
        }
    }

    void copied(MoveFrame.Copied copied) {
        write(copied.vat(), copied.rows()).receivedBytes += copied.sizeBytes();
    }

    void queued(MoveFrame.Queued queued) {
        Space space = Space.of(queued.key());
        Key key = Key.of(queued.key());
        if (queued.frame() instanceof MoveFrame.Told told) {
            vats.inboxes.put(key, Mail.Told.of(told));
            return;
        }
        Call call = (Call) queued.frame();
        switch (space) {
            case INBOXES -> vats.inboxes.put(key, new Mail.Delivery(call));
            case CONTINUATIONS -> continuations.replaceChain(key.major(), key.minor(), call.steps());
            default -> store.tableOf(space).putEncoded(key, store.encode(call, Call::writeFields));
        }
    }

    void cut(MoveFrame.Cut cut) {
        MoveIn move = write(cut.vat(), cut.rows());
        move.phase = Phase.SETTLING;
        // Ids from two kernels have no order, so the times of its timers and failures must tell which came first.
        protocol.homes.arrive(move.vat, move.objects, cut.timeMillis() + 1, cut.version());
        Vat vat = vats.edit(move.vat);
        vat.isScheduled = false;
        vats.wake(vat);
        continuations.timers.resume(move.vat);
        topics.arrive(move.vat);
        // An upgrade may have come while its parked turns were in neither kernel.
        parkedTurns.retryOwn(vat);
        signal(protocol.homes.recorderOf(move.vat), Step.ARRIVED, move, move.source);
    }

    /** At the vat's birth kernel, or its stand-in. */
    void record(MoveFrame.Signal arrived) {
        if (arrived.kernel() != store.kernel()) {
            protocol.homes.point(arrived.vat(), arrived.kernel(), Position.NONE);
        }
        MoveFrame recorded = new MoveFrame.Signal(Step.RECORDED, arrived.vat(), arrived.move(), store.kernel(), 0);
        protocol.handover.send((int) arrived.number(), Position.NONE, recorded);
    }

    void settled(long vat) {
        moves.arriving.edit(vat).phase = Phase.RELEASING;
        protocol.homes.settle(vat);
    }

    boolean wantsPage(MoveIn move) {
        return switch (move.phase) {
            case RECEIVING -> move.confirmedBytes < move.receivedBytes || protocol.abandonments.has(move.source);
            case SETTLING -> protocol.abandonments.isRepaired(move.source);
            case DISCARDING, RELEASING -> true;
        };
    }

    /** Confirms or tidies a page, and returns what that counts as. */
    long turnPage(MoveIn peeked) {
        MoveIn move = moves.arriving.edit(peeked.vat);
        if (move.phase == Phase.RECEIVING && !protocol.abandonments.has(move.source)) {
            long bytes = Math.min(move.receivedBytes - move.confirmedBytes, rows.pageBytes);
            move.confirmedBytes += bytes;
            signal(move.source, Step.COPIED, move, move.confirmedBytes);
            return bytes;
        }
        boolean isQuick = move.phase == Phase.RELEASING;
        tidy(move);
        return isQuick && !moves.arriving.has(move.vat) ? VatRows.ROW_BYTES : PageBudget.PAGES * rows.pageBytes;
    }

    private void tidy(MoveIn move) {
        if (move.phase == Phase.RECEIVING) {
            // What is still leaving the gate adds to the copy, and may complete it. Any later frame is stranded.
            if (protocol.links.isReleasingAfter(move.source)
                    || !rows.walk(
                            move.vat, VatRows.WAITING, move.walk, rows.pageBytes, key -> dropWaiting(move.vat, key))) {
                return;
            }
            move.phase = Phase.DISCARDING;
            move.walk = new RowWalk();
        } else if (move.phase == Phase.SETTLING) {
            settled(move.vat);
        }
        boolean isCleared = move.phase != Phase.DISCARDING || rows.discardCopy(move.vat, move.walk);
        if (isCleared && !protocol.retirement.reviewKept(move.vat)) {
            moves.arriving.remove(move.vat);
            if (move.phase == Phase.DISCARDING) {
                // Its source may have been lost after handing over some waits for room.
                protocol.connections.reviewAll(move.vat);
            }
        }
    }

    /**
     * The source was abandoned while it handed this over, so the vat is lost. The survey corrects the counts, since the source
     * had given up that of any promise whose answer was still to follow.
     */
    private long dropWaiting(long vat, byte[] bytes) {
        Key key = Key.of(bytes);
        boolean isTried = rows.isTriedCall(vat, bytes);
        switch (store.tableOf(Space.of(bytes)).remove(key.major(), key.minor())) {
            case Mail.Delivery(Call call) -> drop(call);
            case Call call
            when isTried -> {
                protocol.transit.forget(call.steps().rest());
                protocol.replies.fail(call.reply(), Errors.vatEnded());
            }
            case Call call -> drop(call);
            case Mail.Told told -> protocol.transit.forget(told.answer().copies());
            case null, default -> {}
        }
        return 0;
    }

    private void drop(Call call) {
        protocol.transit.forget(call.steps());
        protocol.replies.credit(call.context().charge());
        protocol.replies.fail(call.reply(), Errors.vatEnded().asNotRun());
    }

    private MoveIn write(long vat, List<CopiedRow> copies) {
        MoveIn move = Objects.requireNonNull(moves.arriving.table.edit(vat, 0));
        long statesBefore = store.tableOf(Space.STATES).size();
        copies.forEach(row -> rows.write(vat, row, move.source));
        move.objects += store.tableOf(Space.STATES).size() - statesBefore;
        return move;
    }

    private void signal(int kernel, Step step, MoveIn move, long number) {
        protocol.handover.send(
                kernel, Position.NONE, new MoveFrame.Signal(step, move.vat, move.id, store.kernel(), number));
    }
}
