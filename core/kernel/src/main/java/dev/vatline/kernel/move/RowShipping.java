package dev.vatline.kernel.move;

import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.frame.MoveFrame.CopiedRow;
import dev.vatline.kernel.frame.Parcel;
import dev.vatline.kernel.frame.Steps;
import dev.vatline.kernel.link.Seams;
import dev.vatline.kernel.order.Export;
import dev.vatline.kernel.order.LateIds;
import dev.vatline.kernel.order.Mail;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.vat.Continuation;
import dev.vatline.kernel.vat.Continuations;
import dev.vatline.kernel.vat.MoveOut;
import dev.vatline.kernel.vat.ObjectThrottle;
import dev.vatline.kernel.vat.RowWalk;
import dev.vatline.kernel.vat.Vats;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends a leaving vat's rows to its target. */
public final class RowShipping {
    /** The vat's calls wait for these, so they go faster than the rest. */
    private static final int WAITING_PAGES = 64;

    /** How many waits for room go in one step. */
    private static final int STEP_WAITS = 256;

    /** How many of a moved vat's objects are announced to every kernel. Holders of the others learn the new home from their first detour. */
    private static final int PUBLISHED_OBJECTS = 8;

    /** A hint saves one detour for a kernel that holds the vat, and costs a frame to each that does not. */
    private static final int MOST_HINTS = 8192;

    /** What a message or a copy takes in the heap when it is handed over, apart from its value. */
    private static final int FRAME_PART_BYTES = 700;

    /** These go ahead, since a target finds waiting calls through them if it must discard those. */
    private static final List<Space> QUEUE_HEADS = List.of(Space.STALLS, Space.PACES);

    private final Store store;
    private final Vats vats;
    private final VatRows rows;
    private final Continuations continuations;
    private final ObjectThrottle pacing;

    private final Protocol protocol;

    /** The continuations that keep a chain with promises in it. Like waiting calls, they cannot go as plain rows. */
    private final Table<Boolean> chains;

    /** By stopped vat. A new leader searches again, and sends the seams that it finds once more. */
    private final Map<Long, Seams.Search> seamSearches = new HashMap<>();

    /** By stopped vat: the tickets of the seams that this batch must send. */
    private final Map<Long, Set<Long>> unsentSeams = new HashMap<>();

    private final List<CopiedRow> unsent = new ArrayList<>();
    private long unsentBytes;

    public RowShipping(
            Store store,
            Vats vats,
            VatRows rows,
            Continuations continuations,
            ObjectThrottle pacing,
            Protocol protocol) {

        this.store = store;
        this.vats = vats;
        this.rows = rows;
        this.continuations = continuations;
        this.pacing = pacing;

        this.protocol = protocol;
        chains = store.table(Space.LEAVING_CHAINS, (_, out) -> out.flag(true), in -> in.flag());
        protocol.seams.listener = this::seamChanged;
    }

    private void seamChanged(long ticket, long object) {
        Export export = store.size(Space.LEAVING_VATS) == 0 ? null : protocol.exports.find(object);
        if (export != null && protocol.connections.isStopped.test(export.vat())) {
            noteSeam(export.vat(), ticket);
        }
    }

    private void noteSeam(long vat, long ticket) {
        unsentSeams.computeIfAbsent(vat, _ -> new LinkedHashSet<>()).add(ticket);
    }

    private Seams.Search seamSearch(long vat) {
        return seamSearches.computeIfAbsent(vat, rows::searchSeams);
    }

    boolean hasUnsentSeams(long vat) {
        return unsentSeams.containsKey(vat);
    }

    /** Keeps the chains of a vat that stops as heavy as {@link #canSendChains} found them. */
    void stopGrowth(long vat) {
        for (long id : chains.minors(vat, 0, Integer.MAX_VALUE)) {
            stopGrowth(continuations.peek(vat, id));
        }
    }

    private void stopGrowth(@Nullable Continuation kept) {
        Steps rest = kept == null ? null : kept.rest();
        if (rest != null) {
            protocol.transit.stopGrowth(rest);
        }
    }

    void send(MoveOut move, MoveFrame frame) {
        move.last = protocol.handover.send(move.target, move.last, frame);
    }

    /** Sends the next page of saved rows. */
    void sendPage(MoveOut move) {
        rows.walk(move.vat, VatRows.SAVED, move.walk, rows.pageBytes, key -> copy(move, key));
        flush(move);
    }

    /**
     * A row is found through a row of an earlier space, so it is added after that one and deleted before it. If the last
     * frames are lost with this kernel, the target can then still find all that it must discard.
     */
    void sendChanges(MoveOut move, List<byte[]> keys) {
        Map<Boolean, List<CopiedRow>> byDeletion =
                keys.stream().map(rows::read).collect(Collectors.partitioningBy(row -> row.value() == null));
        byDeletion.getOrDefault(false, List.of()).forEach(row -> copy(move, row));
        byDeletion.getOrDefault(true, List.of()).reversed().forEach(row -> copy(move, row));
        for (long ticket : Objects.requireNonNullElse(unsentSeams.remove(move.vat), Set.<Long>of())) {
            copy(move, seamRow(ticket));
        }
        flush(move);
    }

    /** Hands over some of what waits for a stopped vat. */
    void sendWaiting(MoveOut move) {
        Arrays.stream(seamSearch(move.vat).next()).forEach(ticket -> noteSeam(move.vat, ticket));
        long bytes = WAITING_PAGES * rows.pageBytes;
        if (move.isSendingHeads) {
            move.isSendingHeads = !rows.walk(move.vat, QUEUE_HEADS, move.walk, bytes, key -> copy(move, key));
            flush(move);
            if (move.isSendingHeads) {
                return;
            }
            move.walk = new RowWalk();
        }
        if (move.walk.space == VatRows.WAITING.size()) {
            // Notices and mail go on coming until the cut.
            move.walk.space = VatRows.WAITING.indexOf(Space.NOTICES);
        }
        rows.walk(move.vat, VatRows.WAITING, move.walk, bytes, key -> handOver(move, key));
        rows.failures.handOver(move.vat).forEach(row -> copy(move, row));
        if (hasWaitsToSend(move)) {
            sendWaits(move);
        }
        flush(move);
    }

    boolean hasWaiting(MoveOut move) {
        return move.walk.space < VatRows.WAITING.size()
                || store.tableOf(Space.NOTICES).minors(move.vat, 0, 1).length > 0
                || store.tableOf(Space.INBOXES).minors(move.vat, 0, 1).length > 0
                || hasWaitsToSend(move)
                || rows.failures.hasOwned(move.vat)
                || !seamSearch(move.vat).isOver();
    }

    private boolean hasWaitsToSend(MoveOut move) {
        return protocol.connections.hasMoreWaits(move.vat, STEP_WAITS);
    }

    private void sendWaits(MoveOut move) {
        for (long connection : protocol.connections.of(move.vat)) {
            byte[] waits = protocol.connections.handOverWaits(move.vat, (int) connection, STEP_WAITS);
            if (waits.length > 0) {
                copy(move, new CopiedRow(Key.toBytes(Space.CONNECTION_WAITERS, move.vat, connection), waits));
                return;
            }
        }
    }

    /** Whether the heap has room to send all of a vat's kept chains in one step, as its cut does. */
    boolean canSendChains(long vat) {
        long leftBytes = rows.mostChainBytes;
        for (long id : chains.minors(vat, 0, (int) (leftBytes / FRAME_PART_BYTES))) {
            Continuation kept = continuations.peek(vat, id);
            leftBytes -= FRAME_PART_BYTES
                    + (kept == null ? 0 : heapBytes(kept.asCall().steps()));
            if (leftBytes < FRAME_PART_BYTES) {
                return false;
            }
        }
        return true;
    }

    /** Sends the last rows. All others must have gone, and the changes to them. */
    void sendCut(MoveOut move, String version) {
        for (long id : takeChains(move.vat)) {
            Continuation kept = continuations.peek(move.vat, id);
            if (kept != null) {
                send(move, Key.toBytes(Space.CONTINUATIONS, move.vat, id), kept.asCall(), true);
            }
        }
        move.objects = store.tableOf(Space.STATES).minors(move.vat, 0, PUBLISHED_OBJECTS);
        List<CopiedRow> last = new ArrayList<>();
        seamSearches.remove(move.vat);
        var _ = rows.clearSeams(move.vat);
        last.add(rows.read(Key.toBytes(Space.VATS, move.vat, 0)));
        byte[] sweep = protocol.connections.handOverSweep(move.vat);
        if (sweep != null) {
            last.add(new CopiedRow(Key.toBytes(Space.CUT_SWEEPS, move.vat, 0), sweep));
        }
        for (long connection : protocol.connections.of(move.vat)) {
            last.add(new CopiedRow(
                    Key.toBytes(Space.CONNECTIONS, move.vat, connection),
                    protocol.connections.handOver(move.vat, (int) connection)));
        }
        vats.remove(move.vat);
        send(move, new MoveFrame.Cut(move.vat, protocol.homes.timeOf(move.vat, store.timeMillis()), last, version));
    }

    /** Tells every kernel that has ever sent to this one where the vat's first objects are, unless very many vats are leaving. */
    void publish(MoveOut move) {
        if (store.size(Space.LEAVING_VATS) * store.size(Space.ARRIVALS) > MOST_HINTS) {
            return;
        }
        for (Key peer : store.tableOf(Space.ARRIVALS).allKeys()) {
            protocol.handover.publish((int) peer.major(), move.objects, move.target);
        }
    }

    /** Drops what was noted for a move that has been given up. */
    void forget(long vat) {
        var _ = takeChains(vat);
        rows.forgetChanges(vat);
    }

    private CopiedRow seamRow(long ticket) {
        return new CopiedRow(Key.toBytes(Space.SEAMS, ticket, 0), protocol.seams.copy(ticket));
    }

    private long[] takeChains(long vat) {
        long[] ids = chains.minors(vat, 0, Integer.MAX_VALUE);
        for (long id : ids) {
            chains.remove(vat, id);
        }
        return ids;
    }

    private long copy(MoveOut move, byte[] key) {
        return copy(move, rows.read(key));
    }

    private long copy(MoveOut move, CopiedRow row) {
        byte[] key = row.key();
        if (Space.of(key) == Space.CONTINUATIONS) {
            Continuation saved = continuations.peek(move.vat, Key.of(key).minor());
            Steps rest = saved == null ? null : saved.rest();
            if (rest != null && rest.hasTickets()) {
                chains.put(move.vat, Key.of(key).minor(), true);
                if (move.phase == MoveOut.Phase.STOPPED) {
                    stopGrowth(saved);
                }
            }
        }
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
                long toldBytes = told.answer().sizeBytes() + sizeOf(protocol.handover.answersTo(told.answer()));
                move.last = protocol.handover.send(move.target, move.last, bytes, told);
                move.sentBytes += bytes.length + toldBytes;
                yield toldBytes;
            }
            default -> copy(move, bytes);
        };
        store.tableOf(space).remove(key.major(), key.minor());
        return sizeBytes;
    }

    private long send(MoveOut move, byte[] key, Call call, boolean isFirstAdopted) {
        long sizeBytes = call.steps().sizeBytes() + sizeOf(protocol.handover.answersTo(call.steps()));
        Key row = Key.of(key);
        Call named = new LateIds(store, Space.of(key)).name(row.major(), row.minor(), call);
        move.last = protocol.handover.send(move.target, move.last, key, named, isFirstAdopted);
        move.sentBytes += key.length + sizeBytes;
        return sizeBytes;
    }

    private static long sizeOf(List<Answer> answers) {
        return answers.stream().mapToLong(Answer::sizeBytes).sum();
    }

    /** About how much heap it takes to send a chain, with the answers that its promises have. */
    private long heapBytes(Steps chain) {
        long bytes = 0;
        for (Parcel parcel : chain.toList()) {
            bytes += heapBytes(parcel.value().sizeBytes(), parcel.copies());
        }
        for (Answer answer : protocol.handover.answersTo(chain)) {
            bytes += heapBytes(answer.outcome().sizeBytes(), answer.copies());
        }
        return bytes;
    }

    /** A value that is larger than a part is not read. Any other is in its row, a frame, the outbox and the log. */
    private long heapBytes(long valueBytes, List<Copy> copies) {
        return FRAME_PART_BYTES * (1L + copies.size()) + (valueBytes > 2L * store.partBytes() ? 0 : 4 * valueBytes);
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
