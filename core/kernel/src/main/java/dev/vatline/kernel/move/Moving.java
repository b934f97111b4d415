package dev.vatline.kernel.move;

import dev.vatline.base.Names;
import dev.vatline.kernel.Pressure;
import dev.vatline.kernel.VatMove;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.flow.Portion;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.order.Router;
import dev.vatline.kernel.vat.MoveIn;
import dev.vatline.kernel.vat.MoveOut;
import dev.vatline.kernel.vat.MoveTables;
import dev.vatline.kernel.vat.Turns;
import dev.vatline.kernel.vat.Vats;
import dev.vatline.wire.Act;
import dev.vatline.wire.Value;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Drives the moves that this kernel is the source or the target of. Their work is done just before a seal, so a change to a
 * row and the frame that copies it commit together.
 */
public final class Moving {
    /** Shorter than a move's patience, so that a survey whose command has died fails none. */
    private static final long HOLD_MILLIS = 30_000;

    private final int self;
    private final long pageBytes;
    private final Vats vats;
    private final Turns turns;
    private final MoveTables moves;
    private final Leaving leaving;
    private final Arriving arriving;
    private final Router router;
    private final PageBudget pagesIn;
    private final PageBudget pagesOut;
    private long heldUntilMillis = Long.MIN_VALUE;

    public Moving(
            int self,
            Vats vats,
            Turns turns,
            MoveTables moves,
            Leaving leaving,
            Arriving arriving,
            Router router,
            long pageBytes) {
        pagesIn = new PageBudget(pageBytes);
        pagesOut = new PageBudget(pageBytes);
        this.pageBytes = pageBytes;
        this.self = self;
        this.vats = vats;
        this.turns = turns;
        this.moves = moves;
        this.leaving = leaving;
        this.arriving = arriving;
        this.router = router;
    }

    public void setTime(long steadyMillis) {
        leaving.nowMillis = steadyMillis;
    }

    /** Has the host ask the directory, which starts the move if the vat may be moved. Returns whether it was asked. */
    boolean ask(long vat, int kernel) {
        boolean isMovable = vats.isOpen(vat) && !Names.isSystemVat(vat) && !vats.edit(vat).isSession;
        Value request = isMovable && !moves.leaving.has(vat) ? turns.requestToMove(vats.edit(vat), kernel) : null;
        if (request != null) {
            vats.tellHost(request);
        }
        return request != null;
    }

    public List<VatMove> list() {
        return Stream.concat(
                        moves.leaving.all().stream().map(move -> move.describe(self)),
                        moves.arriving.all().stream()
                                .map(move -> new VatMove(
                                        move.vat,
                                        vats.nameOf(move.vat),
                                        move.source,
                                        self,
                                        move.receivedBytes,
                                        !move.isCopy())))
                .toList();
    }

    /** The vats that have stopped to leave since a time of this kernel. */
    public List<Fact> stoppedSince(long timeMillis) {
        return leaving.stops.since(timeMillis);
    }

    /** Whether a vat is leaving or arriving, or left so lately that its target may have reported before it came. */
    public boolean isActive() {
        return !moves.isEmpty() || leaving.stops.hasRecent();
    }

    public List<VatMove> takeDepartures() {
        return leaving.takeDepartures();
    }

    /** When a seal next has something to do for a move, by the steady clock, or Long.MAX_VALUE. */
    public long dueMillis() {
        if (moves.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long nowMillis = leaving.nowMillis;
        long dueMillis = wantsPageIn() ? pagesIn.dueMillis(nowMillis) : Long.MAX_VALUE;
        for (Iterator<MoveOut> all = moves.leaving.iterator(); all.hasNext() && dueMillis > nowMillis; ) {
            MoveOut move = all.next();
            dueMillis = Math.min(dueMillis, leaving.dueMillis(move));
            if (leaving.wantsPage(move)) {
                dueMillis = Math.min(dueMillis, pagesOut.dueMillis(nowMillis));
            }
        }
        return dueMillis;
    }

    /** Comes first in a seal. Nothing after it may change a vat's saved rows. */
    public void seal(Pressure pressure) {
        if (moves.isEmpty()) {
            return;
        }
        advance(pressure);
        turnPages(
                moves.arriving.all(),
                move -> arriving.wantsPage(move) && moves.arriving.has(move.vat),
                arriving::turnPage,
                pagesIn,
                pressure);
        List<MoveOut> all = sendChanges();
        turnPages(all, leaving::wantsPage, leaving::turnPage, pagesOut, pressure);
        boolean hasCut = false;
        for (MoveOut move : all) {
            hasCut |= leaving.cut(move, turns::versionOf);
        }
        if (hasCut) {
            var _ = sendChanges();
        }
    }

    /** The oldest moves go first. Those that must wait for the next seal have not stopped their vats. */
    private void advance(Pressure pressure) {
        ChangedRows changes = leaving.changes();
        long endBytes = leaving.walkedBytes() + PageBudget.PAGES * pageBytes;
        long endNanos = pressure.nanos() + Portion.NANOS;
        long walkedBytes = leaving.walkedBytes();
        boolean mayStop = true;
        for (MoveOut move : moves.leaving.all()) {
            leaving.advance(move, changes, mayStop);
            if (leaving.walkedBytes() > walkedBytes) {
                walkedBytes = leaving.walkedBytes();
                mayStop = walkedBytes < endBytes && pressure.nanos() - endNanos < 0;
            }
        }
    }

    /** Gives each move one page at most, the oldest first. A large vat that took more would fill the disk that its neighbours commit to. */
    private <M> void turnPages(
            List<M> all, Predicate<M> wantsPage, ToLongFunction<M> turnPage, PageBudget budget, Pressure pressure) {
        Deque<M> wanting = all.stream().filter(wantsPage).collect(Collectors.toCollection(ArrayDeque::new));
        if (wanting.isEmpty() || !budget.open(leaving.nowMillis, pressure)) {
            return;
        }
        while (!wanting.isEmpty() && budget.hasRoom()) {
            budget.spend(turnPage.applyAsLong(wanting.remove()));
        }
        budget.close();
    }

    /** Has vats wait to come here, since a survey cannot read one that is in two kernels. */
    public void hold(boolean isHeld) {
        heldUntilMillis = isHeld ? leaving.nowMillis + HOLD_MILLIS : Long.MIN_VALUE;
    }

    public void start(Act.MoveVat move) {
        leaving.start(move.object(), move.kernel(), move.promise());
    }

    public void receive(MoveFrame frame) {
        switch (frame) {
            case MoveFrame.Copied copied -> arriving.copied(copied);
            case MoveFrame.Queued queued -> arriving.queued(queued);
            case MoveFrame.Cut cut -> arriving.cut(cut);
            case MoveFrame.Signal signal -> {
                switch (signal.step()) {
                    case OFFER ->
                        arriving.offered(signal, leaving.isRetiring.test(self) || leaving.nowMillis < heldUntilMillis);
                    case CANCEL -> arriving.cancelled(signal);
                    case ARRIVED -> arriving.record(signal);
                    case SETTLED -> arriving.settled(signal.vat());
                    case REFUSED, COPIED, RECORDED, TIME, BEHIND -> leaving.hear(signal);
                }
            }
            default -> throw new IllegalArgumentException(frame + " is no step of a move");
        }
    }

    private boolean wantsPageIn() {
        for (MoveIn move : moves.arriving) {
            if (arriving.wantsPage(move)) {
                return true;
            }
        }
        return false;
    }

    /** Returns all the moves from here. */
    private List<MoveOut> sendChanges() {
        router.endStep();
        ChangedRows changes = leaving.changes();
        List<MoveOut> all = moves.leaving.all();
        all.forEach(move -> leaving.sendChanges(move, changes));
        return all;
    }
}
