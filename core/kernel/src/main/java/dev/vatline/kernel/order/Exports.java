package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.link.Gate;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The objects and resolvers whose home is here, and their counts. */
public final class Exports {
    /** Reads an object's saved fields. */
    public interface States {
        @Nullable
        Value of(long vat, long object);
    }

    public States states = (_, _) -> null;

    /** Has a place that {@linkplain Place#impliesResolver implies} its resolver add that one's row. */
    LongConsumer impliedResolvers = _ -> {};

    private final Table<Export> exports;
    private final int self;
    private final Homes homes;
    private final Mailboxes mailboxes;

    public Exports(Store store, Homes homes, Mailboxes mailboxes) {
        self = store.kernel();
        this.homes = homes;
        this.mailboxes = mailboxes;
        exports = store.table(Space.EXPORTS, Export::write, Export::read);
    }

    public void addObject(long object, long vat) {
        exports.add(object, 0, new Export(vat, Names.NONE));
        homes.objectMade(vat);
    }

    void addResolver(long resolver, long promise) {
        exports.add(resolver, 0, Export.ofResolver(promise));
    }

    public @Nullable Export find(long name) {
        return Names.isHost(name) && homes.makerOf(name) == self
                ? new Export(Names.systemVat(Names.maker(name)), Names.NONE)
                : exports.peek(entered(name), 0);
    }

    /** Gives a resolver its row, if it has been implied. Returns the name. */
    private long entered(long name) {
        if (Names.kind(name) == Names.Kind.RESOLVER && Names.maker(name) == self && exports.cached(name, 0) == null) {
            impliedResolvers.accept(Names.beside(name, -1, Names.Kind.PROMISE));
        }
        return name;
    }

    /** Follows each change to an object's rows. */
    public void noteRow(long object, RowHistory before, @Nullable Value row) {
        RowHistory after = before.after(object, row);
        if (after != before) {
            Objects.requireNonNull(exports.edit(object, 0)).rows = after;
        }
    }

    /** Whether a change to an object's fields takes away the mention for which {@link #breakForOwner} has kept a break. */
    public boolean dropsBrokenSelf(long object, @Nullable Value before, Value after) {
        Export export = mentions(before, object) && !mentions(after, object) ? exports.peek(object, 0) : null;
        return export != null && export.cutForOwner != null && !export.rows.mayMentionOwner();
    }

    /** A host or a session has no record, so the worst is assumed. */
    public RowHistory rowHistory(long name) {
        Export export = exports.peek(name, 0);
        return export == null ? RowHistory.MENTIONING_OWNER : export.rows;
    }

    public void hold(long name, long weight) {
        Export export = exports.edit(entered(name), 0);
        if (export != null) {
            export.count += weight;
        }
    }

    /** Whether nothing refers to a session's own object but one of its rows, and perhaps its client. */
    public boolean isHeldByOneRow(Entry own) {
        Export export = find(own.handle.name);
        return export != null && export.count == own.handle.weight && own.mentions == (own.kept > 0 ? 2 : 1);
    }

    /**
     * Subtracts from a count. An object that nothing holds is collected behind the calls in its vat's inbox.
     *
     * @return the promise that a resolver leaves undecided for ever, or {@link Names#NONE}
     */
    public long release(long name, long weight) {
        Export export = exports.edit(entered(name), 0);
        if (export == null) {
            return Names.NONE;
        }
        export.count -= weight;
        if (export.count > 0 || export.isOwedWeight()) {
            return Names.NONE;
        }
        if (mailboxes.isOpen(export.vat)) {
            export.collectedBy = mailboxes.post(export.vat, new Mail.Unheld(name)) + 1;
        } else {
            remove(name);
        }
        return export.promise;
    }

    /** False for an object that only waits to be collected. */
    public boolean isHeld(long object) {
        Export export = exports.peek(object, 0);
        return export != null && export.count != 0;
    }

    /** Whether the {@link Mail.Unheld} at this index still speaks for an object. */
    public boolean isUnheld(long object, long mailIndex) {
        Export export = exports.peek(object, 0);
        return export != null && export.count == 0 && export.collectedBy == mailIndex + 1;
    }

    public void remove(long object) {
        Export export = exports.remove(object, 0);
        if (export != null) {
            homes.objectCollected(object, export.vat);
        }
    }

    /** Whether an object's or a resolver's count is kept here. During a move, two kernels have its row. */
    public boolean isHere(long name) {
        Export export = find(name);
        return export != null && (export.vat == Names.NONE || homes.isHere(export.vat));
    }

    /** Whether an object was made here or has come since, so that it may belong to one of this kernel's vats. */
    public boolean mayBeHere(long object) {
        return Names.maker(object) == self || (!homes.isEmpty() && find(object) != null);
    }

    public boolean isOf(long vat, long object) {
        Export export = find(object);
        return export != null && export.vat == vat;
    }

    /** Remembers that a vat's reference is stranded, if the object is its own. */
    void strandForOwner(long vat, long object) {
        Export export = exports.edit(object, 0);
        if (export != null && export.vat == vat) {
            export.isStrandedForOwner = true;
        }
    }

    /** Remembers that a vat's reference is broken, if the object is its own and may have saved that reference. */
    void breakForOwner(long vat, long object, Outcome.Failure cut) {
        Export export = exports.peek(object, 0);
        if (export == null || export.vat != vat) {
            return;
        }
        if (!export.rows.mayMentionOwner() && !mentions(states.of(vat, object), object)) {
            return;
        }
        if (cut.equals(Errors.stranded())) {
            strandForOwner(vat, object);
        } else {
            Objects.requireNonNull(exports.edit(object, 0)).cutForOwner = cut;
        }
    }

    /** Undoes {@link #strandForOwner}, and returns whether there was anything to undo. */
    boolean takeStranded(long vat, long object) {
        Export export = exports.peek(object, 0);
        if (export == null || export.vat != vat || !export.isStrandedForOwner) {
            return false;
        }
        Objects.requireNonNull(exports.edit(object, 0)).isStrandedForOwner = false;
        return true;
    }

    /** Forgets any other break that {@link #breakForOwner} has kept, and returns it. */
    Outcome.@Nullable Failure takeCut(long vat, long object) {
        Export export = Names.kind(object) == Names.Kind.OBJECT && mayBeHere(object) ? exports.peek(object, 0) : null;
        Outcome.Failure cut = export == null || export.vat != vat ? null : export.cutForOwner;
        if (cut != null) {
            Objects.requireNonNull(exports.edit(object, 0)).cutForOwner = null;
        }
        return cut;
    }

    public static boolean mentions(@Nullable Value value, long name) {
        return value != null && Via.contains(value.references(), name);
    }

    /** The vat of the object that a frame is for, or {@link Names#NONE} if neither the frame nor this kernel knows it. */
    long vatOf(Frame frame) {
        if (frame instanceof MoveFrame.Detour detour && detour.vat() != Names.NONE) {
            return detour.vat();
        }
        return vatOfObject(MoveFrame.objectOf(frame));
    }

    /** The vat of an object that is here, or that was made here. Otherwise {@link Names#NONE}. */
    long vatOfObject(long object) {
        Export export = find(object);
        return export != null ? export.vat : homes.vatOfDeparted(object);
    }

    /** Where a frame goes from here: this kernel if its object is here or nowhere, or {@link Gate#NOT_FOR_OBJECT}. */
    int nextKernel(Frame frame) {
        long object = MoveFrame.objectOf(frame);
        if (object == Names.NONE) {
            return Gate.NOT_FOR_OBJECT;
        }
        long vat = Names.maker(object) == self && homes.isEmpty() ? Names.NONE : vatOf(frame);
        return homes.avoidAbandoned(vat == Names.NONE ? homes.makerOf(object) : homes.kernelOf(vat), object);
    }

    /** Deletes what a move has yet to clear of an object that has been collected elsewhere. */
    void removeCopy(long object) {
        exports.remove(object, 0);
    }

    /** The promise that a resolver has yet to decide, or {@link Names#NONE}. */
    public long promiseOf(long resolver) {
        Export export = exports.peek(entered(resolver), 0);
        return export == null ? Names.NONE : export.promise;
    }

    /** Uses a resolver up, and returns its promise, or {@link Names#NONE} if it had been used. */
    long takePromise(long resolver) {
        Export export = exports.edit(entered(resolver), 0);
        if (export == null) {
            return Names.NONE;
        }
        long promise = export.promise;
        export.promise = Names.NONE;
        return promise;
    }
}
