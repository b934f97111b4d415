package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Charge;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.frame.Watcher;
import dev.vatline.kernel.link.Fence;
import dev.vatline.kernel.link.Gate;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.store.RunQueue;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.Errors;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Abandons kernels, and makes the repairs that a {@link Survey} has found. */
public final class Repairing {
    private final int self;
    private final RunQueue agenda;
    private final Protocol protocol;
    private final Table<Long> lastBatch;

    Repairing(Store store, RunQueue agenda, Protocol protocol) {
        this.agenda = agenda;
        this.self = store.kernel();
        this.protocol = protocol;
        lastBatch = store.table(Space.LAST_REPAIR, (id, out) -> out.number(id), Decoder::number);
    }

    public void abandon(int peer, boolean isRepaired) {
        if (peer != self && protocol.links.abandon(peer)) {
            protocol.retirement.notePassed(peer);
            protocol.router.endStep();
        }
        if (isRepaired && !protocol.abandonments.isRepaired(peer)) {
            giveUpOn(peer, false);
            protocol.router.endStep();
        }
        if (isRepaired) {
            protocol.abandonments.noteRepairedEverywhere(peer);
        }
    }

    /** Returns false, and changes nothing, if other repairs have been made since the batch's survey. */
    public boolean apply(Repair.Batch batch) {
        if (batch.repairs().isEmpty()) {
            return true;
        }
        long last = Objects.requireNonNullElse(lastBatch.peek(0, 0), 0L);
        if (last != batch.previous()) {
            return last == batch.id();
        }
        lastBatch.put(0, 0, batch.id());
        for (Repair repair : batch.repairs()) {
            apply(repair);
            protocol.router.endStep();
        }
        return true;
    }

    /** Takes a page of the gate through what a loss calls for. */
    public void sweep(RunQueue.Task task) {
        Gate gate = protocol.detours.gate();
        OptionalLong rest = task.kind() == RunQueue.Kind.LOST_POSITIONS
                ? gate.releaseAfterLost(task.subject())
                : gate.findLostRelays(task.subject(), protocol.detours::giveUp);
        rest.ifPresent(from -> agenda.add(task.kind(), from));
    }

    private void apply(Repair repair) {
        switch (repair) {
            case Repair.Weight weight -> weigh(weight);
            case Repair.Answer(long holder, long ticket) -> {
                Ticket.Owned owner =
                        holder == Names.NONE ? protocol.transit.ownerOf(ticket) : new Ticket.Owned(holder, ticket);
                if (owner != null) {
                    pin(owner.holder(), owner.promise());
                }
                tell(Fence.NONE, new Frame.Resolved(holder, ticket, Answer.of(Errors.outcomeLost())));
            }
            case Repair.Tell(long vat, long promise, long ticket) -> {
                pin(vat, promise);
                tell(Fence.NONE, new MoveFrame.Told(vat, promise, ticket, Answer.of(Errors.outcomeLost())));
            }
            case Repair.Unpin(long holder, long promise) -> {
                Entry entry = entryOfVat(holder, promise);
                if (entry != null) {
                    entry.isPinned = false;
                    protocol.clists.doubt(holder, promise);
                }
            }
            case Repair.DropCall(long vat, long call) -> tell(Fence.NONE, new MoveFrame.Undone(vat, call, null));
            case Repair.DropUndone(long place) -> tell(Fence.NONE, new Frame.Verdict(place, null));
            case Repair.Repoint repoint -> protocol.homes.repoint(repoint);
            case Repair.Rewatch(long vat, long promise, long ticket) -> {
                Entry entry = entryOfVat(vat, promise);
                if (entry != null && entry.isUnresolved() && entry.ticket == ticket) {
                    watchAgain(vat, entry);
                }
            }
            case Repair.PassAnswer answer -> protocol.keptAnswers.pass(answer);
            case Repair.Disown(long ticket) -> protocol.transit.forget(ticket);
            case Repair.Redirect(long holder, long object, int home) -> {
                protocol.homes.remember(object, home);
                Entry entry = Names.isPromise(holder) || protocol.homes.isHere(holder)
                        ? protocol.clists.edit(holder, object)
                        : null;
                if (entry != null && entry.isUsable()) {
                    protocol.handles.redirect(entry.handle, home);
                }
            }
            case Repair.Close(long place, long ticket, boolean isSpliced) -> {
                if (place == Names.NONE || protocol.places.edit(place) != null) {
                    Frame.Reach reach = isSpliced ? Frame.Reach.SEVERED : Frame.Reach.SEAM;
                    tell(Fence.NONE, new Frame.Close(place, false, ticket, reach, Via.NONE));
                }
            }
            case Repair.Credit(long vat, int connection, long bytes) ->
                protocol.connections.credit(new Charge(self, vat, connection, bytes), false);
            case Repair.Strand(long holder, long name, long position) -> {
                Entry entry = protocol.clists.edit(holder, name);
                if (entry != null && entry.isUsable() && Via.contains(entry.handle.followed(), position)) {
                    protocol.packing.strand(entry);
                }
            }
            case Repair.Renew(long holder, long name) -> {
                Entry entry = protocol.clists.peek(holder, name);
                if (entry != null && entry.isUsable()) {
                    protocol.sending.renew(holder, name);
                    protocol.clists.labels.forgetIfFailed(holder, name);
                }
                protocol.exports.takeStranded(holder, name);
            }
            case Repair.Forget(int home, long position) -> protocol.abandonments.forget(home, position);
            case Repair.GiveUp(int kernel, boolean hasRelays) -> giveUpOn(kernel, hasRelays);
        }
    }

    /** The ticket stays the same, since the vat's calls bear it. So the new watcher takes the place of an old one that it meets. */
    private void watchAgain(long vat, Entry entry) {
        Handle handle = entry.handle;
        boolean isOwn = entry.ticket == handle.name;
        if (!isOwn && protocol.abandonments.has(entry.origin)) {
            entry.origin = self;
            protocol.transit.own(entry.ticket, vat, handle.name);
        }
        // The watch may be stranded behind a lost call, and then fails while earlier calls still wait.
        entry.isPinned |= entry.calls > 0;
        Watcher watcher =
                isOwn ? Watcher.of(self, vat, entry.ticket) : Watcher.of(entry.origin, Names.NONE, entry.ticket);
        handle.aside = protocol.links
                .post(handle.home, Fence.with(handle.followed(), handle.refill), true)
                .fill(new Frame.Watch(handle.name, false, watcher));
    }

    private void pin(long holder, long promise) {
        Entry entry = entryOfVat(holder, promise);
        if (entry != null && entry.isUnresolved()) {
            entry.isPinned = true;
        }
    }

    private @Nullable Entry entryOfVat(long holder, long name) {
        return !Names.isPromise(holder) && protocol.homes.isHere(holder) ? protocol.clists.edit(holder, name) : null;
    }

    /** Frames that were relayed there are stranded only now, when every survivor knows of the loss and so keeps its entries. */
    private void giveUpOn(int kernel, boolean hasRelays) {
        protocol.homes.forgetHints();
        protocol.links.giveUpOn(kernel, hasRelays);
        sweep(new RunQueue.Task(RunQueue.Kind.LOST_POSITIONS, Position.of(kernel, 0)));
        sweep(new RunQueue.Task(RunQueue.Kind.LOST_RELAYS, Position.NONE));
        protocol.retirement.notePassed(self);
    }

    /** Corrects a count. A name that has retired since the survey needs no correction. */
    private void weigh(Repair.Weight weight) {
        long name = weight.name();
        if (Names.isPromise(name) ? protocol.places.edit(name) == null : protocol.exports.find(name) == null) {
            return;
        }
        protocol.places.doubtCounts(name);
        if (weight.now() > 0) {
            tell(Fence.NONE, new Frame.Count(name, weight.now()));
        }
        if (weight.later() < 0) {
            tell(weight.after(), new Frame.Count(name, weight.later()));
        }
    }

    private void tell(long[] after, Frame frame) {
        protocol.links.post(self, after, true).fill(frame);
    }
}
