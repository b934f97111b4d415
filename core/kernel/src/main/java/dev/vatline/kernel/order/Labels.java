package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.wire.LabelId;
import dev.vatline.wire.Outcome;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds a vat's references by their {@linkplain dev.vatline.wire.Act.Label labels}.
 *
 * <p>A label is part of one entry, so it moves and ends with that entry, and the table here is only an index. A promise
 * hands its label to the object that it settles to, since the vat may keep only that object. A reference whose {@link Kin} is
 * that label stands in while no entry has it.
 *
 * <p>From cluster version 7 on, a noted break holds its entry. So it lasts until the vat renews the lane, whatever the vat keeps.
 */
public final class Labels {
    private final Store store;
    private final CLists clists;
    private final Table<Entry> entries;
    private final Table<Long> index;
    private final Handles handles;
    private final Kin kin;

    Labels(Store store, CLists clists, Table<Entry> entries, Handles handles, Kin kin) {
        this.store = store;
        this.clists = clists;
        this.handles = handles;
        this.kin = kin;
        this.entries = entries;
        index = store.table(Space.LABELS, (name, out) -> out.name(name), Decoder::name);
    }

    public boolean isEmpty() {
        return index.size() == 0 && kin.isEmpty();
    }

    /** The usable reference that has a label, or {@link Names#NONE}. */
    public long find(long vat, LabelId label) {
        Long name = index.peek(vat, label.slot());
        Entry entry = name == null ? null : entries.peek(vat, name);
        return entry != null && label.equals(entry.label) && entry.isUsable()
                ? entry.handle.name
                : kin.findUsable(vat, label);
    }

    /** Whether a reference has a label or a kin, or is a promise that has settled to such an object. */
    public boolean covers(long vat, long name) {
        return bearerOf(vat, name) != null;
    }

    /** The {@linkplain dev.vatline.wire.Act.NoteBreak break} that is noted beside a reference's label. */
    public Outcome.@Nullable Failure breakOf(long vat, long name) {
        Entry bearer = bearerOf(vat, name);
        return bearer == null || bearer.label == null ? null : bearer.labelBreak;
    }

    /** A cut counts though the vat has {@code heard} of no break, since a flush passes the cut of its own turn's calls. */
    public void noteBreak(long vat, long name, Outcome.@Nullable Failure heard) {
        Entry found = bearerOf(vat, name);
        Outcome.Failure failure = heard == null && found != null ? found.cut : heard;
        if (found == null || (failure == null && found.labelBreak == null)) {
            return;
        }
        Entry bearer = Objects.requireNonNull(entries.edit(vat, found.handle.name));
        boolean holds = failure != null && store.version() >= Versions.V7;
        if (holds && bearer.label == null && !isRenewed(vat, bearer)) {
            put(vat, bearer, Objects.requireNonNull(bearer.handle.kin));
        }
        if (bearer.label != null) {
            setBreak(vat, bearer, failure, holds);
        }
    }

    /** Has a break from before version 7 hold its entry, once nothing else does. Returns whether there was one. */
    boolean holdOldBreak(long vat, Entry entry) {
        if (entry.label == null || entry.labelBreak == null || !entry.isUsable() || store.version() < Versions.V7) {
            return false;
        }
        setBreak(vat, Objects.requireNonNull(entries.edit(vat, entry.handle.name)), entry.labelBreak, true);
        return true;
    }

    /** Whether an entry is of a lane that an abandoned kernel has broken. Its vat may have yet to hear that its request failed. */
    static boolean isBrokenByLoss(Entry entry) {
        Outcome.Failure why = entry.outcome instanceof Outcome.Failure failure ? failure : entry.labelBreak;
        return entry.label != null && entry.isUsable() && why != null && Errors.isOfLoss(why);
    }

    /** Follows an operator's renewal. A failed promise cannot be mended, so its vat must ask anew. */
    void forgetIfFailed(long vat, long name) {
        Entry entry = entries.edit(vat, name);
        if (entry != null && entry.outcome instanceof Outcome.Failure) {
            remove(vat, entry);
        }
    }

    /** Whether a vat has asked for a new reference in place of one that it has by its kin. */
    private boolean isRenewed(long vat, Entry kindred) {
        long current = find(vat, Objects.requireNonNull(kindred.handle.kin));
        return Objects.requireNonNull(kindred.member).isReplaced
                || (Names.isPromise(current) && clists.outcome(vat, current) == null);
    }

    private void setBreak(long vat, Entry entry, Outcome.@Nullable Failure failure, boolean holds) {
        entry.labelBreak = failure;
        if (holds && entry.kept == 0) {
            entry.kept = 1;
            clists.mention(vat, entry.handle.name);
        } else if (!holds && entry.kept > 0) {
            entry.kept = 0;
            clists.unmention(vat, entry.handle.name);
        }
    }

    private @Nullable Entry bearerOf(long vat, long name) {
        Entry entry = isEmpty() ? null : entries.peek(vat, name);
        if (entry == null || entry.label != null || entry.member != null) {
            return entry;
        }
        return entry.outcome instanceof Outcome.Reference(long object) ? bearerOf(vat, object) : null;
    }

    /** A promise is a request for a new reference, which replaces those that the vat holds. */
    public void put(long vat, Entry entry, LabelId label) {
        if (entry.isUnresolved()) {
            kin.replaceAll(vat, label);
        } else if (label.equals(entry.label)) {
            return;
        }
        remove(vat, entry);
        Long earlier = index.put(vat, label.slot(), entry.handle.name);
        if (earlier != null) {
            Entry replaced = Objects.requireNonNull(entries.edit(vat, earlier));
            replaced.label = null;
            setBreak(vat, replaced, null, false);
        }
        entry.label = label;
        setBreak(vat, entry, null, false);
        handOver(vat, entry);
    }

    /** Moves the label of a promise that has settled to another vat's object, with its break. */
    void handOver(long vat, Entry promise) {
        LabelId label = promise.label;
        if (label != null && promise.outcome instanceof Outcome.Reference(long object)) {
            Entry value = Objects.requireNonNull(entries.edit(vat, object));
            if (!handles.isOwn(vat, value.handle)) {
                Outcome.Failure broken = promise.labelBreak;
                boolean holds = promise.kept > 0;
                put(vat, value, label);
                if (broken != null) {
                    setBreak(vat, value, broken, holds);
                }
            }
        }
    }

    void remove(long vat, Entry entry) {
        unindex(vat, entry);
        entry.label = null;
    }

    /** Follows the copying of a moving vat's entries, which arrive in any order. */
    void replaceCopy(long vat, @Nullable Entry before, @Nullable Entry after) {
        if (before != null) {
            unindex(vat, before);
        }
        if (after != null && after.label != null) {
            index.put(vat, after.label.slot(), after.handle.name);
        }
    }

    private void unindex(long vat, Entry entry) {
        if (entry.label != null && Objects.equals(index.peek(vat, entry.label.slot()), entry.handle.name)) {
            index.remove(vat, entry.label.slot());
        }
    }
}
