package dev.vatline.kernel.vat;

import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.frame.MoveFrame.CopiedRow;
import dev.vatline.kernel.frame.Steps;
import dev.vatline.kernel.order.Mail;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Sends a leaving vat's rows to its target. */
final class RowShipping {
    /** The vat's calls wait for these, so they go faster than the rest. */
    private static final int WAITING_PAGES = 8;

    private final Store store;
    private final Vats vats;
    private final VatRows rows;
    private final Continuations continuations;
    private final Pacing pacing;

    private final Protocol protocol;

    /** The continuations that keep a chain with promises in it. Like waiting calls, they cannot go as plain rows. */
    private final Table<Boolean> chains;

    private final List<CopiedRow> unsent = new ArrayList<>();
    private long unsentBytes;

    RowShipping(Store store, Vats vats, VatRows rows, Continuations continuations, Pacing pacing, Protocol protocol) {

        this.store = store;
        this.vats = vats;
        this.rows = rows;
        this.continuations = continuations;
        this.pacing = pacing;

        this.protocol = protocol;
        chains = store.table(Space.LEAVING_CHAINS, (_, out) -> out.flag(true), in -> in.flag());
    }

    void send(MoveOut move, MoveFrame frame) {
        move.last = protocol.handover.send(move.target, move.last, frame);
    }

    /** Sends the next page of saved rows, and returns whether that was the last. */
    boolean sendPage(MoveOut move) {
        boolean isDone = rows.walk(move.vat, VatRows.SAVED, move.walk, rows.pageBytes, key -> copy(move, key));
        flush(move);
        return isDone;
    }

    void sendChanges(MoveOut move, List<byte[]> keys) {
        keys.forEach(key -> copy(move, key));
        flush(move);
    }

    /** Sends ahead the rows through which a target finds waiting calls, in case it must discard those. */
    void sendQueueHeads(MoveOut move) {
        rows.walk(move.vat, List.of(Space.STALLS, Space.PACES), new RowWalk(), Long.MAX_VALUE, key -> copy(move, key));
        flush(move);
    }

    /** Hands over some of what waits for a stopped vat. */
    void sendWaiting(MoveOut move) {
        long bytes = WAITING_PAGES * rows.pageBytes;
        if (move.walk.space == VatRows.WAITING.size()) {
            // Notices and mail go on coming until the cut.
            move.walk.space = VatRows.WAITING.indexOf(Space.NOTICES);
        }
        rows.walk(move.vat, VatRows.WAITING, move.walk, bytes, key -> handOver(move, key));
        flush(move);
    }

    boolean hasWaiting(MoveOut move) {
        return move.walk.space < VatRows.WAITING.size()
                || store.tableOf(Space.NOTICES).minors(move.vat, 0, 1).length > 0
                || store.tableOf(Space.INBOXES).minors(move.vat, 0, 1).length > 0;
    }

    /** Sends the last rows. All others must have gone, and the changes to them. */
    void sendCut(MoveOut move) {
        for (long id : takeChains(move.vat)) {
            Continuation kept = continuations.peek(move.vat, id);
            if (kept != null) {
                send(move, Key.toBytes(Space.CONTINUATIONS, move.vat, id), kept.asCall(), true);
            }
        }
        List<CopiedRow> last = new ArrayList<>();
        for (long ticket : protocol.seams.at(object -> protocol.exports.isOf(move.vat, object))) {
            last.add(new CopiedRow(Key.toBytes(Space.SEAMS, ticket, 0), protocol.seams.handOver(ticket)));
        }
        last.add(rows.read(Key.toBytes(Space.VATS, move.vat, 0)));
        vats.remove(move.vat);
        send(move, new MoveFrame.Cut(move.vat, protocol.homes.timeOf(move.vat, store.timeMillis()), last));
    }

    /** Drops what was noted for a move that has been given up. */
    void forget(long vat) {
        var _ = takeChains(vat);
        var _ = rows.changed(vat, 0);
    }

    private long[] takeChains(long vat) {
        long[] ids = chains.minors(vat, 0, Integer.MAX_VALUE);
        for (long id : ids) {
            chains.remove(vat, id);
        }
        return ids;
    }

    private long copy(MoveOut move, byte[] key) {
        if (Space.of(key) == Space.CONTINUATIONS) {
            Continuation saved = continuations.peek(move.vat, Key.of(key).minor());
            Steps rest = saved == null ? null : saved.rest();
            if (rest != null && rest.hasTickets()) {
                chains.put(move.vat, Key.of(key).minor(), true);
            }
        }
        CopiedRow row = rows.read(key);
        unsent.add(row);
        unsentBytes += row.sizeBytes();
        if (unsentBytes >= rows.pageBytes) {
            flush(move);
        }
        return row.sizeBytes();
    }

    private long handOver(MoveOut move, byte[] bytes) {
        Space space = Space.of(bytes);
        Key key = Key.of(bytes);
        if (space == Space.PACES) {
            pacing.ringNow(move.vat, key.minor());
        }
        long sizeBytes = switch (Objects.requireNonNull(store.tableOf(space).peek(key.major(), key.minor()))) {
            case Mail.Delivery(Call call) -> send(move, bytes, call, false);
            case Call call -> send(move, bytes, call, rows.isTriedCall(move.vat, bytes));
            case Mail.Told told -> {
                move.last = protocol.handover.send(move.target, move.last, bytes, told);
                yield told.answer().sizeBytes();
            }
            default -> copy(move, bytes);
        };
        store.tableOf(space).remove(key.major(), key.minor());
        return sizeBytes;
    }

    private long send(MoveOut move, byte[] key, Call call, boolean isFirstAdopted) {
        move.last = protocol.handover.send(move.target, move.last, key, call, isFirstAdopted);
        return call.steps().sizeBytes();
    }

    private void flush(MoveOut move) {
        if (!unsent.isEmpty()) {
            send(move, new MoveFrame.Copied(move.vat, List.copyOf(unsent)));
            store.noteBytes(unsentBytes);
            move.sentBytes += unsentBytes;
            unsent.clear();
            unsentBytes = 0;
        }
    }
}
