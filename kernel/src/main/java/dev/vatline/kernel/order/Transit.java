package dev.vatline.kernel.order;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.base.Versions;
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
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.stream.Position;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.wire.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies between holders: in a frame, a queue or an inbox. A message that only waits or moves on touches no c-list. */
public final class Transit {
    private final Store store;
    private final Handles handles;
    private final LateCharges lateCharges;
    private final Table<Ticket> tickets;
    private final long roomBytes;

    Transit(Store store, Caps caps, Handles handles, LateCharges lateCharges) {
        roomBytes = Math.min(Limits.FRAME_BYTES / 2, caps.softBytes());
        this.lateCharges = lateCharges;
        this.store = store;
        this.handles = handles;
        tickets = store.table(Space.TICKETS, Ticket::write, Ticket::read);
    }

    /** The size up to which a waiting call, or a place's value, takes in the answers for its promises. */
    long roomBytes() {
        return roomBytes;
    }

    /**
     * Whether an answer is too large to take in. A failure is always taken. No home would tell of a loss again, and a failed
     * place may keep an undone call, which must not keep that place in turn.
     */
    static boolean isLeftAtHome(Answer answer, long roomBytes) {
        return answer.sizeBytes() > roomBytes && !(answer.outcome() instanceof Outcome.Failure);
    }

    /** Gets ready for the answers to the promises in a frame that has just passed. */
    void admit(List<Copy> copies) {
        admit(copies, Names.NONE, Ticket.UNLIMITED);
    }

    void admit(Call call) {
        long tab = lateCharges.open(call.context().charge());
        if (call.steps().hasTickets()) {
            List<Copy> copies = new ArrayList<>();
            call.steps().toList().forEach(parcel -> copies.addAll(parcel.copies()));
            boolean isLimited = store.version() >= Versions.SECOND;
            admit(copies, tab, isLimited ? share(roomBytes - call.steps().sizeBytes(), copies) : Ticket.UNLIMITED);
        }
    }

    private static long share(long bytes, List<Copy> copies) {
        return Math.max(0, bytes)
                / copies.stream().filter(Copy.OfPromise.class::isInstance).count();
    }

    private void admit(List<Copy> copies, long tab, long shareBytes) {
        for (int i = 0; i < copies.size(); i++) {
            if (copies.get(i) instanceof Copy.OfPromise promise && tickets.peek(promise.ticket(), 0) == null) {
                tickets.add(promise.ticket(), 0, new Ticket.Loose(promise, tab, shareBytes));
            }
        }
    }

    /** The promises in a loose copy's answer wait in the same call. */
    void admit(long ticket, Answer answer) {
        List<Copy> copies = answer.copies();
        if (Copy.hasTickets(copies) && tickets.peek(ticket, 0) instanceof Ticket.Loose(Copy _, long tab, long room)) {
            admit(copies, tab, room == Ticket.UNLIMITED ? room : share(room - answer.sizeBytes(), copies));
        } else {
            admit(copies);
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
                if (isLeftAtHome(answer, room)) {
                    tickets.put(ticket, 0, new Ticket.Unwatched(copy.name()));
                    discard(answer.copies());
                } else {
                    tickets.put(ticket, 0, new Ticket.Answered(answer));
                    handles.drop(handles.open(Handle.of(copy)));
                }
            }
            case Ticket.Answered _, Ticket.Unwatched _ -> discard(answer.copies());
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

    void own(long ticket, long holder, long promise) {
        tickets.put(ticket, 0, new Ticket.Owned(holder, promise));
    }

    @Nullable
    Ticket take(long ticket) {
        return tickets.remove(ticket, 0);
    }

    /** Keeps the answer that a copy had got in another kernel. Its count was given up there. */
    void restore(long ticket, Answer answer) {
        admit(ticket, answer);
        tickets.put(ticket, 0, new Ticket.Answered(answer));
    }

    void forget(long ticket) {
        tickets.remove(ticket, 0);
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

    /** No copy leaves a kernel, or enters a c-list, by a lost way if a survey has found another. */
    List<Copy> steered(List<Copy> copies) {
        return handles.steersCopies() ? copies.stream().map(handles::steered).toList() : copies;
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
            Ticket ticket = tickets.remove(promise.ticket(), 0);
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
        if (!(steps.hasTickets() || handles.steersCopies()) || carrier.kernel() == store.kernel()) {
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
