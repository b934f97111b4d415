package dev.vatline.audit.vats;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Resolver;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The one kind of {@link Target}. */
public final class Recorder extends Durable<Void> implements Target {
    private final List<Receipt> receipts = new ArrayList<>();
    private @Nullable Target entrance;
    private final List<Resolver<Target>> gates = new ArrayList<>();
    private boolean isOpen;
    private @Nullable Resolver<Integer> waiter;
    private int awaitedNotes;

    /** @param entrance a promise that will resolve to this object, if it is to hold one */
    public Recorder(Optional<Target> entrance) {
        this.entrance = entrance.orElse(null);
    }

    @Override
    public Promise<Integer> take(Note note) {
        return Promise.of(write(note, entrance));
    }

    @Override
    public void tell(Note note) {
        write(note, entrance);
    }

    @Override
    public void carry(Note note, Target sentOn) {
        write(note, sentOn);
    }

    @Override
    public Promise<Integer> takeAndThrow(Note note) {
        tell(note);
        export(Target.class, this).tell(note);
        throw new Refusal("as asked");
    }

    @Override
    public Promise<Integer> takeAndFail(Note note) {
        tell(note);
        return Promise.failed(new Refusal("as asked"));
    }

    @Override
    public Promise<Integer> takeAndRelay(Note note, Target next) {
        tell(note);
        return next.take(note);
    }

    @Override
    public Target gate() {
        if (isOpen) {
            return this;
        }
        Deferred<Target> deferred = newPromise();
        gates.add(deferred.resolver());
        return deferred.promise().as(Target.class);
    }

    @Override
    public void open() {
        isOpen = true;
        gates.forEach(gate -> gate.resolve(this));
        gates.clear();
    }

    @Override
    public Target abandoned() {
        return newPromise().promise().as(Target.class);
    }

    @Override
    public Target circular() {
        Deferred<Target> deferred = newPromise();
        deferred.resolver().forward(deferred.promise());
        return deferred.promise().as(Target.class);
    }

    @Override
    public Promise<Integer> reach(int notes) {
        Deferred<Integer> deferred = newPromise();
        waiter = deferred.resolver();
        awaitedNotes = notes;
        wakeWaiter();
        return deferred.promise();
    }

    @Override
    public Promise<List<Receipt>> read() {
        entrance = null;
        return Promise.of(receipts);
    }

    private int write(Note note, @Nullable Target through) {
        receipts.add(new Receipt(note.id(), note.stamp(), note.pipelined(), knowledgeOf(through)));
        wakeWaiter();
        return receipts.size() - 1;
    }

    private static Receipt.Knowledge knowledgeOf(@Nullable Target promise) {
        if (promise == null) {
            return Receipt.Knowledge.NOT_HELD;
        }
        return Promise.of(promise).isSettled() ? Receipt.Knowledge.SETTLED : Receipt.Knowledge.UNSETTLED;
    }

    private void wakeWaiter() {
        if (waiter != null && receipts.size() >= awaitedNotes) {
            waiter.resolve(receipts.size());
            waiter = null;
        }
    }
}
