package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.link.Abandonments;
import dev.vatline.kernel.link.Envelope;
import dev.vatline.kernel.link.Gate;
import dev.vatline.kernel.link.Links;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.link.Seams;
import dev.vatline.kernel.store.RunQueue;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.Errors;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes frames through the gate, and acts on each one that passes. */
public final class Router {
    /** Frames within a kernel can set each other off along a whole path of forwarders. Past about this many, the rest wait their turn. */
    private static final int STEP_FRAMES = 2048;

    private final int self;
    private final MovedVatRelay detours;
    private final Consumer<MoveFrame> moves;
    private final Homes homes;
    private final Links links;
    private final Gate gate;
    private final Seams seams;
    private final Exports exports;
    private final Transit transit;
    private final Retirement retirement;
    private final Places places;
    private final Replies replies;
    private final Connections connections;
    private final Forwarding forwarding;
    private final Mailboxes mailboxes;
    private final LostFrames lostFrames;
    private final Abandonments abandonments;
    private final Pruning pruning;
    private final LateCharges lateCharges;
    private final LateIds lateIds;
    private long anomalies;

    Router(
            Store store,
            MovedVatRelay detours,
            Consumer<MoveFrame> moves,
            Links links,
            Gate gate,
            Seams seams,
            Protocol protocol,
            Forwarding forwarding,
            Mailboxes mailboxes) {
        this.self = store.kernel();
        this.lateIds = new LateIds(store, Space.OUTBOXES);
        this.detours = detours;
        this.moves = moves;
        this.homes = protocol.homes;
        this.links = links;
        this.gate = gate;
        this.seams = seams;
        this.exports = protocol.exports;
        this.transit = protocol.transit;
        this.retirement = protocol.retirement;
        this.places = protocol.places;
        this.replies = protocol.replies;
        this.connections = protocol.connections;
        this.forwarding = forwarding;
        this.mailboxes = mailboxes;
        this.lostFrames = protocol.lostFrames;
        this.abandonments = protocol.abandonments;
        this.pruning = protocol.pruning;
        this.lateCharges = protocol.lateCharges;
    }

    /** Takes a packet, which is final if it can no longer be taken back. */
    public void receive(int peer, byte[] packet, boolean isFinal) {
        links.receive(peer, packet, envelope -> arrive(envelope, isFinal));
        retirement.notePassed(peer);
        endStep();
    }

    /** Does one step of an agenda's task for the gate. */
    public void release(RunQueue.Task task) {
        Envelope envelope = gate.release(task);
        if (envelope != null) {
            int sender = Position.sender(envelope.position());
            act(envelope, false);
            links.reportPassed(sender);
            if (sender == self) {
                retirement.notePassed(self);
            }
        }
    }

    /** Acts on the frames that this kernel has sent to itself, and retires what the step has let go. */
    public void endStep() {
        int frames = 0;
        boolean isSpent = false;
        do {
            for (Envelope envelope = links.takeLocal(); envelope != null; envelope = links.takeLocal()) {
                isSpent |= ++frames > STEP_FRAMES - Gate.LOT_FRAMES && envelope.position() % Gate.LOT_FRAMES == 0;
                if (isSpent) {
                    postponeFrom(envelope);
                } else {
                    arrive(envelope, false);
                }
            }
        } while (endReturned() || retirement.sweepOne() || detours.forgetOne());
        links.backpressure.endStep();
    }

    private void postponeFrom(Envelope first) {
        List<Envelope> rest = new ArrayList<>();
        for (Envelope envelope = first; envelope != null; envelope = links.takeLocal()) {
            rest.add(envelope);
        }
        gate.postpone(rest);
    }

    public long parkedFrames() {
        return gate.size();
    }

    private boolean isFromAbandoned(Envelope envelope) {
        return abandonments.has(Position.sender(envelope.position()));
    }

    private boolean endReturned() {
        Envelope envelope = links.takeReturned();
        if (envelope != null) {
            lostFrames.takeReturned(envelope);
        }
        return envelope != null;
    }

    /** How many frames have named something that does not exist. */
    public long anomalies() {
        return anomalies;
    }

    private void arrive(Envelope envelope, boolean isCertain) {
        if (gate.arrive(envelope)) {
            act(envelope, isCertain);
        }
    }

    /** @param isCertain whether the frame is known to have committed in another kernel */
    private void act(Envelope envelope, boolean isCertain) {
        Frame frame = lateIds.nameFrame(Names.NONE, envelope.position(), MoveFrame.inside(envelope.frame()));
        Frame left = envelope.isStranded() ? lostFrames.strand(envelope.position(), frame) : frame;
        int next = exports.nextKernel(envelope.frame());
        if (next == self || next == Gate.NOT_FOR_OBJECT) {
            act(envelope, left, isCertain);
            detours.confirm(envelope);
        } else {
            admit(frame);
            detours.relay(envelope, Objects.requireNonNull(left), next);
        }
    }

    private void act(Envelope envelope, @Nullable Frame frame, boolean isCertain) {
        switch (frame) {
            case Call call -> call(call, envelope);
            case Frame.Count count -> count(count);
            case Frame.Watch watch -> atPlace(watch.target(), place -> forwarding.watch(watch, place));
            case Frame.SpareWatch spare -> standIn(spare);
            case Frame.Close close
            when Names.isPromise(close.target()) -> atPlace(close.target(), place -> forwarding.close(close, place));
            case Frame.Close close -> seams.close(close);
            case Frame.Unseen unseen ->
                atPlace(unseen.target(), place -> forwarding.unseen(ownedByCallee(unseen, place), place));
            case Frame.Verdict verdict -> forwarding.unseen().hear(verdict);
            case Frame.Splice _, Frame.Renew _ -> {}
            case Frame.Stranded(long position) -> abandonments.strand(Position.sender(envelope.position()), position);
            case Frame.Inquiry inquiry -> pruning.answer(inquiry);
            case Frame.Retired retired -> pruning.hear(retired);
            case null -> {}
            case Frame.Resolved resolved -> resolved(resolved, isCertain);
            case Frame.Resolve resolve -> resolve(resolve);
            case Frame.Credit credit -> connections.credit(credit.charge(), credit.isBehind());
            case Frame.Debit debit -> connections.debit(debit);
            case Frame.Debited debited -> lateCharges.hear(debited);
            case MoveFrame _ when envelope.isStranded() && isFromAbandoned(envelope) -> {}
            case MoveFrame move -> actOnMove(move);
        }
    }

    private void actOnMove(MoveFrame frame) {
        switch (frame) {
            case MoveFrame.Reached reached -> detours.reached(reached);
            case MoveFrame.Told told -> {
                admit(told);
                tell(told.vat(), Mail.Told.of(told));
            }
            case MoveFrame.Answered(long ticket, Answer answer) -> transit.restore(ticket, answer);
            case MoveFrame.Observe(long resolver, long owner) -> replies.stepRan(exports.promiseOf(resolver), owner);
            case MoveFrame.Failed failed ->
                replies.failures().get().add(failed.vat(), failed.failure(), failed.times());
            case MoveFrame.Forget(long name) -> {
                homes.forget(name);
                exports.removeCopy(name);
                transit.forget(name);
            }
            case MoveFrame.Queued queued -> {
                admit(queued.frame());
                moves.accept(queued);
            }
            default -> moves.accept(frame);
        }
    }

    /** Gives a message its tickets, and a call its result's place. */
    private void admit(Frame frame) {
        if (frame instanceof Call call) {
            transit.admit(call);
            if (call.reply().place() != Names.NONE) {
                places.add(call.reply().place(), call.reply().isHidden(), call.lineage(), call.target());
            }
        } else if (frame instanceof MoveFrame.Told told) {
            transit.admit(told.answer());
        }
    }

    private void call(Call call, Envelope envelope) {
        admit(call);
        if (envelope.isStranded()) {
            replies.reject(call, Errors.stranded());
            return;
        }

        Place place = Names.isPromise(call.target()) ? places.edit(call.target()) : null;
        if (place != null) {
            forwarding.call(call, place);
            return;
        }
        Export export = exports.find(call.target());
        if (export == null) {
            anomalies++;
            replies.reject(call, Errors.noSuchTarget(call.target()));
            return;
        }
        if (call.tag() != null) {
            seams.count(call.target(), call.tag());
        }
        if (mailboxes.postIfOpen(export.vat, new Mail.Delivery(call))) {
            links.backpressure.noteArrival(
                    call.target(), Position.sender(envelope.position()), mailboxes.watchInbox(export.vat));
        } else {
            replies.reject(call, export.vat == Names.NONE ? Errors.notCallable() : Errors.vatEnded());
        }
    }

    /** The close that cancels a watch follows the original, so it cannot have come yet either. */
    private void standIn(Frame.SpareWatch spare) {
        Place place = gate.awaits(spare.original()) ? places.edit(spare.target()) : null;
        if (place != null) {
            forwarding.watch(new Frame.Watch(spare.target(), false, spare.watcher()), place);
        }
    }

    /** A failure belongs to the vat that took the call if the result's own place can tell which, and otherwise to its maker. */
    private Frame.Unseen ownedByCallee(Frame.Unseen unseen, Place place) {
        boolean isResult = unseen.via().length == 0 && Names.kind(place.cause) == Names.Kind.OBJECT;
        long callee = isResult ? replies.failures().get().ownerFor(exports.vatOfObject(place.cause)) : Names.NONE;
        return callee == Names.NONE || unseen.look() == Frame.Look.NOT_YET ? unseen : unseen.ownedBy(callee);
    }

    private void count(Frame.Count count) {
        long target = count.target();
        if (Names.isPromise(target)) {
            atPlace(target, place -> {
                place.applyCount(count.change());
                places.tend(target, place);
            });
            return;
        }
        Export export = exports.find(target);
        if (export == null) {
            anomalies++;
        } else if (count.change() >= 0 && !export.isOwedWeight()) {
            exports.hold(target, count.change());
        } else {
            long undecided = exports.release(target, -count.change());
            if (undecided != Names.NONE) {
                replies.drop(undecided);
            }
        }
    }

    private void resolved(Frame.Resolved resolved, boolean isCertain) {
        Answer answer = resolved.answer();
        transit.admit(resolved.ticket(), answer);
        if (replies.takeForOperator(resolved)) {
            return;
        }
        if (Names.isPromise(resolved.holder())) {
            places.resolve(resolved.holder(), answer, false);
            return;
        }
        Ticket.Owned entry = resolved.holder() == Names.NONE
                ? transit.answer(resolved.ticket(), answer)
                : new Ticket.Owned(resolved.holder(), resolved.ticket());
        if (entry == null) {
            return;
        }
        if (Names.isPromise(entry.holder())) {
            places.tell(entry.holder(), entry.promise(), resolved.ticket(), answer);
        } else {
            tell(entry.holder(), new Mail.Told(entry.promise(), resolved.ticket(), answer, isCertain));
        }
    }

    private void tell(long vat, Mail.Told told) {
        if (mailboxes.postIfOpen(vat, told)) {
            return;
        }
        if (homes.isHere(vat)) {
            replies.discard(told.answer());
        } else {
            detours.relay(vat, told);
        }
    }

    private void resolve(Frame.Resolve resolve) {
        if (resolve.resolution() instanceof Answer answer) {
            transit.admit(answer);
        }
        places.decide(exports.takePromise(resolve.target()), resolve.resolution(), false);
    }

    private void atPlace(long promise, Consumer<Place> action) {
        Place place = places.edit(promise);
        if (place == null) {
            anomalies++;
        } else {
            action.accept(place);
        }
    }
}
