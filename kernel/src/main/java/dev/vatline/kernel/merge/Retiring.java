package dev.vatline.kernel.merge;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.MergeProgress;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.MergeFrame;
import dev.vatline.kernel.frame.MergeStage;
import dev.vatline.kernel.frame.MoveFrame.CopiedRow;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.merge.MergeOut.Phase;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.session.Clients;
import dev.vatline.kernel.store.Agenda;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.stream.Fence;
import dev.vatline.kernel.stream.Links;
import dev.vatline.kernel.stream.Position;
import dev.vatline.kernel.stream.Successors;
import dev.vatline.kernel.vat.MoveTables;
import dev.vatline.kernel.vat.Vats;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The retiring kernel's side of a merge: it takes that through its {@linkplain Phase phases}. It never makes a sender wait.
 * A kernel that is cut off delays only the end.
 */
public final class Retiring {
    private static final long POLL_MILLIS = 20;
    private static final long NOT_HEARD = Long.MAX_VALUE;
    private static final int WINDOW_PAGES = 8;

    private final Store store;
    private final Agenda agenda;
    private final Vats vats;
    private final MoveTables moves;
    private final Clients clients;
    private final KernelRows rows;
    private final Protocol protocol;
    private final Links links;
    private final long pageBytes;
    private final long mostSeams;
    private final Table<MergeOut> merge;

    /** For each kernel that this phase waits for, the last of its frames that must pass. */
    private final Table<Long> awaited;

    private long dueMillis = Long.MIN_VALUE;

    public Retiring(
            Store store,
            Settings settings,
            Agenda agenda,
            Vats vats,
            MoveTables moves,
            Clients clients,
            KernelRows rows,
            Protocol protocol) {
        this.store = store;
        this.agenda = agenda;
        this.vats = vats;
        this.moves = moves;
        this.clients = clients;
        this.rows = rows;
        this.protocol = protocol;
        links = protocol.links;
        pageBytes = 2L * settings.chunkBytes();
        mostSeams = settings.caps().seamsAtOnce();
        merge = store.table(Space.MERGE, MergeOut::write, MergeOut::read);
        awaited = store.table(Space.AWAITED_KERNELS, (sequence, out) -> out.number(sequence), Decoder::number);
        MergeOut saved = merge.peek(0, 0);
        if (saved != null && saved.phase.compareTo(Phase.TURNING) >= 0) {
            clients.referTo(saved.heir);
        }
    }

    /** Whether a kernel is giving rows to its heir, or getting another's. Its references cannot be counted meanwhile. */
    public static boolean isHandingOver(int kernel, Rows rows) {
        List<Phase> phases = new ArrayList<>();
        Space.MERGE.forEach(rows, (_, in) -> phases.add(MergeOut.read(in).phase));
        return phases.contains(Phase.SHIPPING)
                || phases.contains(Phase.SHIPPED)
                || Successors.isTakingOver(kernel, rows);
    }

    /** Whether this kernel has only some of the rows that it is giving or getting, so that no operator may change one. */
    public boolean isHandingOver() {
        MergeOut peeked = merge.peek(0, 0);
        return (peeked != null && peeked.phase == Phase.SHIPPING) || protocol.successors.isTakingOver();
    }

    /** Does nothing if it has started. */
    public void start(int heir, List<Integer> kernels) {
        if (merge.size() == 0) {
            List<Integer> peers =
                    kernels.stream().filter(kernel -> kernel != store.kernel()).toList();
            notify(merge.add(0, 0, new MergeOut(heir, peers)), peers, MergeStage.ANNOUNCED);
        }
    }

    public MergeProgress progress() {
        MergeOut peeked = merge.peek(0, 0);
        return switch (peeked == null ? Phase.ANNOUNCING : peeked.phase) {
            case ANNOUNCING -> isEmpty() ? MergeProgress.EMPTY : MergeProgress.HAS_VATS;
            case SHIPPING, SHIPPED -> MergeProgress.MERGING;
            case TURNING, FLUSHING -> MergeProgress.MERGED;
            case DONE ->
                protocol.abandonments.strandedAt(store.kernel()).length == 0
                        ? MergeProgress.DONE
                        : MergeProgress.DONE_WITH_STRANDED;
        };
    }

    /** When a seal next has something to do or to look at, by the steady clock, or Long.MAX_VALUE. */
    public long dueMillis(long nowMillis) {
        MergeOut peeked = merge.peek(0, 0);
        return peeked == null || peeked.phase == Phase.DONE ? Long.MAX_VALUE : Math.max(dueMillis, nowMillis);
    }

    /** Takes any step that is due. It comes at the start of a seal. */
    public void seal(long nowMillis) {
        if (dueMillis(nowMillis) > nowMillis) {
            return;
        }
        protocol.router.endStep();
        // A merge is a flow of its own, so that a link does not hold other frames behind its pages.
        agenda.workFor(Names.systemVat(store.kernel()));
        MergeOut peeked = Objects.requireNonNull(merge.peek(0, 0));
        if (isOver(peeked)) {
            advance(Objects.requireNonNull(merge.edit(0, 0)));
        }
        dueMillis = nowMillis + (peeked.phase == Phase.SHIPPING ? 1 : POLL_MILLIS);
    }

    /** Gives the heir a task that this kernel must no longer do. Returns false if the task concerns only its links. */
    public boolean passOn(Agenda.Task task) {
        if (!protocol.successors.isPassingOn()) {
            return false;
        }
        if (task.kind() == Agenda.Kind.VAT || task.kind() == Agenda.Kind.PLACE) {
            int heir = Objects.requireNonNull(merge.peek(0, 0)).heir;
            links.post(heir, Fence.of(protocol.successors.opening()), true).fill(new MergeFrame.Ready(task.subject()));
            return true;
        }
        return task.kind() == Agenda.Kind.LINGERING;
    }

    public void hear(MergeFrame.Heard heard) {
        awaited.replace(heard.kernel(), 0, _ -> heard.sequence());
    }

    private boolean isOver(MergeOut peeked) {
        return switch (peeked.phase) {
            case ANNOUNCING ->
                haveAnswered()
                        && isEmpty()
                        && !protocol.abandonments.awaitsRepair()
                        && protocol.seams.size() <= mostSeams;
            case SHIPPING -> links.backlogBytes(peeked.heir) < WINDOW_PAGES * pageBytes;
            case SHIPPED -> haveAnswered() || (protocol.abandonments.awaitsRepair() && hasHeard(peeked.heir));
            case TURNING ->
                haveAnswered() && links.havePassed(peeked.unpassed) && !protocol.abandonments.awaitsRepair();
            case FLUSHING ->
                haveAnswered() && store.size(Space.PARKED) + agenda.size() == 0 && links.hurryUnpassed().length == 0;
            case DONE -> false;
        };
    }

    private void advance(MergeOut out) {
        switch (out.phase) {
            case ANNOUNCING -> stop(out);
            case SHIPPING -> ship(out);
            case SHIPPED -> {
                out.phase = Phase.TURNING;
                clients.referTo(out.heir);
                notify(out, out.peers, MergeStage.MERGED);
            }
            case TURNING -> {
                out.phase = Phase.FLUSHING;
                notify(out, out.peers, MergeStage.FLUSHED);
            }
            case FLUSHING -> {
                if (store.size(Space.FAILURES) > 0) {
                    send(out, rows.takeFailures());
                } else {
                    out.phase = Phase.DONE;
                }
            }
            case DONE -> {}
        }
    }

    /** Ends this kernel's own work. What it passes on from now waits at the heir, behind a splice that the last page closes. */
    private void stop(MergeOut out) {
        clients.dismissAll();
        vats.forgetBacklogs();
        out.phase = Phase.SHIPPING;
        out.unpassed = links.hurryUnpassed();
        out.ticket = store.fresh(Names.Kind.RECORD);
        long opening = links.post(out.heir, Fence.NONE, true)
                .fill(new Frame.Splice(Names.host(out.heir), out.ticket, Frame.Splice.UNTIL_CLOSED));
        protocol.successors.startPassingOn(out.heir, opening);
        send(out, rows.takeSeams());
        send(out, List.of(rows.time()));
    }

    private void ship(MergeOut out) {
        List<CopiedRow> page = new ArrayList<>();
        boolean isLast = rows.take(pageBytes, page);
        send(out, page);
        if (isLast) {
            out.phase = Phase.SHIPPED;
            notify(out, List.of(out.heir), MergeStage.MERGED);
            links.post(out.heir, Fence.of(out.last), true)
                    .fill(new Frame.Close(Names.host(out.heir), false, out.ticket, Frame.Reach.MARKER, Via.NONE));
        }
    }

    private void send(MergeOut out, List<CopiedRow> page) {
        out.last = protocol.handover.send(
                out.heir, out.last, new MergeFrame.Page(store.kernel(), store.nextSerial(), page));
    }

    private void notify(MergeOut out, List<Integer> kernels, MergeStage stage) {
        long[] stranded = stage == MergeStage.FLUSHED ? protocol.abandonments.strandedAt(store.kernel()) : Fence.NONE;
        MergeFrame notice =
                new MergeFrame.Notice(store.kernel(), out.heir, stage, !protocol.abandonments.isEmpty(), stranded);
        for (int kernel : kernels) {
            awaited.put(kernel, 0, NOT_HEARD);
            if (kernel == out.heir) {
                out.last = protocol.handover.send(kernel, out.last, notice);
            } else {
                protocol.handover.send(kernel, Position.NONE, notice);
            }
        }
    }

    /** Whether every kernel that was told has answered, and all its earlier frames have passed. */
    private boolean haveAnswered() {
        for (Key key : awaited.allKeys()) {
            int kernel = (int) key.major();
            long sequence = Objects.requireNonNull(awaited.peek(kernel, 0));
            if (!links.isAbandoned(kernel) && !links.havePassedHere(kernel, sequence)) {
                return false;
            }
            awaited.remove(kernel, 0);
        }
        return protocol.abandonments.kernels().noneMatch(links::hasParkedFrom);
    }

    /**
     * Frames that follow a lost one pass only with the repairs, whose survey cannot read a kernel that is handing over. The
     * next phase waits for them in any case.
     */
    private boolean hasHeard(int kernel) {
        return !Objects.equals(awaited.peek(kernel, 0), NOT_HEARD);
    }

    /** Whether only hosts and sessions are left, and no turn is parked or held. */
    private boolean isEmpty() {
        return moves.isEmpty()
                && store.size(Space.STALLS) == 0
                && store.size(Space.VATS)
                        == store.size(Space.SESSIONS)
                                + protocol.successors.here().count();
    }
}
