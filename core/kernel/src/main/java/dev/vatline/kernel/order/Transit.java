package dev.vatline.kernel.order;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.Parcel;
import dev.vatline.kernel.frame.Past;
import dev.vatline.kernel.frame.Resolution;
import dev.vatline.kernel.frame.Steps;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.frame.Watcher;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.Errors;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies between holders: in a frame, a queue or an inbox. A message that only waits or moves on touches no c-list. */
public final class Transit {
    private final Store store;
    private final Handles handles;
    private final OldKin oldKin;
    private final LateCharges lateCharges;
    private final Table<Ticket> tickets;
    final AnswerBudgets rooms;

    Transit(Store store, Caps caps, Handles handles, OldKin oldKin, LateCharges lateCharges) {
        this.oldKin = oldKin;
        this.lateCharges = lateCharges;
        this.store = store;
        this.handles = handles;
        tickets = store.table(Space.TICKETS, Ticket::write, Ticket::read);
        rooms = new AnswerBudgets(tickets, caps);
    }

    /** Gets ready for the answers to the promises in a frame that has just passed. */
    void admit(Answer answer) {
        if (Copy.hasTickets(answer.copies())) {
            admit(answer.copies(), Names.NONE, Names.NONE, answer.sizeBytes());
        }
    }

    void admit(Call call) {
        long tab = lateCharges.open(call.context().charge());
        if (call.steps().hasTickets()) {
            admit(copiesOf(call.steps()), tab, Names.NONE, call.steps().sizeBytes());
        }
    }

    /** The promises in a loose copy's answer wait in the same message. */
    void admit(long ticket, Answer answer) {
        if (Copy.hasTickets(answer.copies())
                && tickets.peek(ticket, 0) instanceof Ticket.Loose(Copy _, long tab, long room)) {
            admit(answer.copies(), tab, room, answer.sizeBytes());
        } else {
            admit(answer);
        }
    }

    private void admit(List<Copy> copies, long tab, long knownRoom, long messageBytes) {
        long room = knownRoom;
        for (Copy copy : copies) {
            if (copy instanceof Copy.OfPromise promise && tickets.peek(promise.ticket(), 0) == null) {
                if (room == Names.NONE) {
                    room = promise.ticket();
                    rooms.open(room, messageBytes);
                }
                tickets.add(promise.ticket(), 0, new Ticket.Loose(promise, tab, room));
                rooms.share(room, 1);
            }
        }
    }

    private static List<Copy> copiesOf(Steps steps) {
        List<Copy> copies = new ArrayList<>();
        steps.toList().forEach(parcel -> copies.addAll(parcel.copies()));
        return copies;
    }

    /** Has a chain leave all further answers at their homes, until it moves. */
    public void stopGrowth(Steps steps) {
        List<Copy> copies = copiesOf(steps);
        answersTo(copies).forEach(answer -> copies.addAll(answer.copies()));
        for (Copy copy : copies) {
            if (copy instanceof Copy.OfPromise promise
                    && tickets.peek(promise.ticket(), 0) instanceof Ticket.Loose loose) {
                if (loose.room() == Names.NONE) {
                    tickets.put(promise.ticket(), 0, new Ticket.Loose(loose.copy(), loose.tab(), promise.ticket()));
                } else {
                    rooms.close(loose.room());
                }
            }
        }
    }

    /** Keeps an answer for a copy that is still on its way. Otherwise returns the entry that it is for, if any. */
    Ticket.@Nullable Owned answer(long ticket, Answer answer) {
        switch (tickets.peek(ticket, 0)) {
            case Ticket.Owned owned -> {
                return owned;
            }
            case Ticket.Loose(Copy.OfPromise copy, long tab, long room) -> {
                lateCharges.add(tab, ticket, answer.sizeBytes());
                if (!rooms.fits(room, answer)) {
                    tickets.put(ticket, 0, new Ticket.Unwatched(copy.name()));
                    discard(answer.copies());
                } else {
                    tickets.put(ticket, 0, new Ticket.Answered(answer));
                    rooms.take(room, answer);
                    handles.drop(handles.open(Handle.of(copy)));
                }
                rooms.share(room, -1);
            }
            case Ticket.Answered _, Ticket.Unwatched _, Ticket.Room _ -> discard(answer.copies());
            case null -> discard(answer.copies());
        }
        return null;
    }

    Ticket.@Nullable Owned ownerOf(long ticket) {
        return tickets.peek(ticket, 0) instanceof Ticket.Owned owned ? owned : null;
    }

    /** The answers that have come for these copies, and for those in their answers. */
    List<Answer> answersTo(List<Copy> copies) {
        List<Answer> answers = new ArrayList<>(0);
        List<Copy> all = new ArrayList<>(copies);
        for (int i = 0; i < all.size(); i++) {
            if (all.get(i) instanceof Copy.OfPromise promise
                    && tickets.peek(promise.ticket(), 0) instanceof Ticket.Answered(Answer answer)) {
                answers.add(answer);
                all.addAll(answer.copies());
            }
        }
        return answers;
    }

    /** The memory for adopting the answers that these copies have gained. */
    public long weighAnswersTo(List<Copy> copies) {
        long bytes = 0;
        for (Answer answer : answersTo(copies)) {
            bytes += HeapClaims.weigh(answer.copies());
        }
        return bytes;
    }

    void own(long ticket, long holder, long promise) {
        tickets.put(ticket, 0, new Ticket.Owned(holder, promise));
    }

    @Nullable
    Ticket take(long ticket) {
        Ticket taken = tickets.remove(ticket, 0);
        if (taken instanceof Ticket.Loose loose) {
            rooms.share(loose.room(), -1);
        }
        return taken;
    }

    /** Keeps the answer that a copy had got in another kernel. Its count was given up there. */
    void restore(long ticket, Answer answer) {
        admit(ticket, answer);
        if (tickets.put(ticket, 0, new Ticket.Answered(answer)) instanceof Ticket.Loose loose) {
            rooms.take(loose.room(), answer);
            rooms.share(loose.room(), -1);
        }
    }

    void forget(long ticket) {
        var _ = take(ticket);
    }

    /** Removes a chain's tickets, and leaves its counts for a survey to find. A lost kernel may have given some up already. */
    public void forget(@Nullable Steps steps) {
        for (Steps rest = steps; rest != null; rest = rest.rest()) {
            forget(rest.first().copies());
        }
    }

    /** As {@link #forget(Steps)}, for the copies in an answer. */
    public void forget(List<Copy> copies) {
        var _ = withAnswers(copies, false);
    }

    /** Takes copies out of transit, with each promise that has been answered meanwhile replaced by its answer. */
    private List<Copy> collect(List<Copy> copies) {
        return steered(withAnswers(copies, false));
    }

    /** As {@link #collect}, for a holder here that adopts them within this step. Each promise that is left will be answered. */
    List<Copy> deliver(List<Copy> copies) {
        return steered(withAnswers(copies, true));
    }

    /** No copy leaves a kernel, or enters a c-list, by a lost way if a survey has found another, or without its kin. */
    List<Copy> steered(List<Copy> copies) {
        return oldKin.label(
                handles.steersCopies() ? copies.stream().map(handles::steered).toList() : copies);
    }

    private List<Copy> withAnswers(List<Copy> copies, boolean watchesAgain) {
        if (!Copy.hasTickets(copies)) {
            return copies;
        }
        List<Copy> collected = new ArrayList<>(copies);
        for (int i = 0; i < collected.size(); i++) {
            if (!(collected.get(i) instanceof Copy.OfPromise promise)) {
                continue;
            }
            Ticket ticket = take(promise.ticket());
            if (ticket instanceof Ticket.Unwatched && watchesAgain) {
                collected.set(i, move(promise, new Carrier(store.kernel(), Position.NONE)));
            } else if (ticket instanceof Ticket.Answered(Answer answer)) {
                collected.set(i, new Copy.Settled(promise.name(), answer.via(), answer.outcome()));
                collected.addAll(answer.copies());
            }
        }
        return collected;
    }

    /** Moves a chain into its next frame. Each unresolved promise is watched for the next kernel instead of this one. */
    Steps move(Steps steps, Carrier carrier) {
        if (!(steps.hasTickets() || handles.steersCopies() || oldKin.changes(steps))
                || carrier.kernel() == store.kernel()) {
            return steps;
        }
        List<Parcel> moved = new ArrayList<>();
        for (Parcel parcel : steps.toList()) {
            moved.add(new Parcel(parcel.value(), move(parcel.copies(), carrier)));
        }
        return Steps.of(moved);
    }

    /** Moves an answer on to another kernel. */
    Answer move(Answer answer, Carrier carrier) {
        return withinLimit(new Answer(answer.outcome(), move(answer.copies(), carrier), answer.via()));
    }

    /** The answer, or a failure in its place if no frame could hold it. */
    Answer withinLimit(Answer answer) {
        if (answer.sizeBytes() <= Limits.FRAME_BYTES) {
            return answer;
        }
        discard(answer.copies());
        return Answer.of(Errors.tooLarge().asRan());
    }

    /** Passes an unresolved promise. The giver subscribes the recipient, so the recipient never has to ask. */
    Copy.OfPromise pass(Handle handle, @Nullable Past past, Carrier carrier) {
        long ticket = store.fresh(Names.Kind.RECORD);
        Watcher watcher = new Watcher(carrier.kernel(), Names.NONE, ticket, carrier.position(), false, Via.NONE, false);
        long watch = handles.watchFor(handle, watcher);
        return new Copy.OfPromise(handle.name, handle.home, watch, handle.fence(), ticket, past);
    }

    /** Asks again for the answer that a place had left at its home. */
    void watchAgain(long place, Entry entry) {
        Handle handle = entry.handle;
        entry.ticket = store.fresh(Names.Kind.RECORD);
        own(entry.ticket, place, handle.name);
        Watcher watcher = Watcher.of(store.kernel(), Names.NONE, entry.ticket);
        handles.emit(handle, Handles.Order.ASIDE, new Frame.Watch(handle.name, false, watcher));
    }

    /** Lets go of copies that nobody will adopt. */
    public void discard(List<Copy> copies) {
        for (Copy copy : collect(copies)) {
            switch (copy) {
                case Copy.OfObject object -> handles.drop(handles.open(Handle.of(object)));
                case Copy.OfPromise promise ->
                    handles.close(handles.open(Handle.of(promise)), promise.ticket(), Frame.Reach.WATCH);
                case Copy.Settled _ -> {}
            }
        }
    }

    public void discard(@Nullable Steps steps) {
        for (Steps rest = steps; rest != null; rest = rest.rest()) {
            discard(rest.first().copies());
        }
    }

    void discard(Resolution resolution) {
        switch (resolution) {
            case Answer answer -> discard(answer.copies());
            case Resolution.Onward onward -> handles.drop(handles.open(Handle.of(onward)));
        }
    }

    private List<Copy> move(List<Copy> copies, Carrier carrier) {
        List<Copy> moved = new ArrayList<>();
        for (Copy copy : collect(copies)) {
            moved.add(copy instanceof Copy.OfPromise promise ? move(promise, carrier) : copy);
        }
        return moved;
    }

    /** Moves a copy whose ticket has been taken. */
    Copy move(Copy.OfPromise copy, Carrier carrier) {
        Handle handle = handles.open(Handle.of(copy));
        Copy next = pass(handle, copy.past(), carrier);
        handles.close(handle, copy.ticket(), Frame.Reach.WATCH);
        return next;
    }
}
