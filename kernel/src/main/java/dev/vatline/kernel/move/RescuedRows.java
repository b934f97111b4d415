package dev.vatline.kernel.move;

import dev.vatline.base.Encoder;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.frame.MoveFrame.CopiedRow;
import dev.vatline.kernel.frame.Steps;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.order.Repair.Rescue;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.vat.Continuation;
import dev.vatline.kernel.vat.Continuations;
import dev.vatline.kernel.vat.MoveTables;
import dev.vatline.kernel.vat.RowWalk;
import dev.vatline.kernel.vat.Vat;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads a vat from a copy of a kernel that will never run again, as the frames of a move. See {@link Rescuing}. */
public record RescuedRows(Store store, MoveTables moves, VatRows rows, Continuations continuations, Protocol protocol) {
    private static final long PAGE_BYTES = 128 << 10;

    /** Why a vat cannot be read so. Only a running kernel can hand over a call. */
    public Optional<String> obstacle(long vat) {
        if (moves.leaving.has(vat) || moves.arriving.has(vat)) {
            return Optional.of("it was moving");
        }
        if (hasRow(vat, VatRows.WAITING, _ -> true)
                || protocol.seams.at(object -> protocol.exports.isOf(vat, object)).length > 0) {
            return Optional.of("calls or steps were waiting for it, and the lost commits may have run those");
        }
        return hasRow(
                        vat,
                        List.of(Space.CONTINUATIONS),
                        key -> keepsChain(vat, Key.of(key).minor()))
                ? Optional.of("it keeps a failed chain of calls with promises in it")
                : Optional.empty();
    }

    /** The first step. {@code version} is that of the vat's program in the copy. */
    public Rescue offer(Vat vat, String version) {
        return cut(vat, Rescue.Step.OFFER, List.of(ownRow(vat)), version);
    }

    /** Gives all the other steps, in order. */
    public void send(Vat vat, String version, Consumer<Rescue> target) {
        RowWalk walk = new RowWalk();
        for (boolean isOver = false; !isOver; ) {
            List<CopiedRow> page = new ArrayList<>();
            isOver = rows.walk(vat.id, VatRows.SAVED, walk, PAGE_BYTES, key -> {
                page.add(rows.read(key));
                return page.getLast().sizeBytes();
            });
            target.accept(step(vat, Rescue.Step.PAGE, new MoveFrame.Copied(vat.id, page)));
            store.flush();
        }
        List<CopiedRow> last = new ArrayList<>(List.of(ownRow(vat)));
        last.addAll(rows.handOverConnections(vat.id));
        target.accept(cut(vat, Rescue.Step.CUT, last, version));
    }

    private CopiedRow ownRow(Vat vat) {
        return rows.read(Key.toBytes(Space.VATS, vat.id, 0));
    }

    private Rescue cut(Vat vat, Rescue.Step step, List<CopiedRow> last, String version) {
        String newer = protocol.homes.versionOf(vat.id);
        long timeMillis = protocol.homes.timeOf(vat.id, store.timeMillis());
        return step(
                vat,
                step,
                new MoveFrame.Cut(
                        vat.id, timeMillis, last, step == Rescue.Step.OFFER || newer.isEmpty() ? version : newer));
    }

    private Rescue step(Vat vat, Rescue.Step step, Frame frame) {
        Encoder out = new Encoder();
        frame.write(out);
        return new Rescue(vat.id, vat.name, store.kernel(), step, out.finish());
    }

    private boolean keepsChain(long vat, long id) {
        Continuation kept = continuations.peek(vat, id);
        Steps rest = kept == null ? null : kept.rest();
        return rest != null && rest.hasTickets();
    }

    private boolean hasRow(long vat, List<Space> spaces, Predicate<byte[]> isSought) {
        // The first that is found uses up the walk.
        return !rows.walk(
                vat, spaces, new RowWalk(), Long.MAX_VALUE / 2, key -> isSought.test(key) ? Long.MAX_VALUE / 2 : 0);
    }
}
