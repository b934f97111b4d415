package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.wire.LabelId;
import dev.vatline.wire.Outcome;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds a vat's references by their {@linkplain dev.vatline.wire.Act.Label labels}.
 *
 * <p>A label is part of one entry, so it moves and ends with that entry, and the table here is only an index. A promise
 * hands its label to the object that it settles to, since the vat may keep only that object.
 */
public final class Labels {
    private final Table<Entry> entries;
    private final Table<Long> index;

    Labels(Store store, Table<Entry> entries) {
        this.entries = entries;
        index = store.table(Space.LABELS, (name, out) -> out.name(name), Decoder::name);
    }

    public boolean isEmpty() {
        return index.size() == 0;
    }

    /** The usable reference that has a label, or {@link Names#NONE}. */
    public long find(long vat, LabelId label) {
        Long name = index.peek(vat, slotOf(label));
        Entry entry = name == null ? null : entries.peek(vat, name);
        return entry != null && label.equals(entry.label) && entry.isUsable() ? entry.handle.name : Names.NONE;
    }

    /** Whether a reference has a label, or is a promise that has settled to an object with one. */
    public boolean covers(long vat, long name) {
        return bearerOf(vat, name) != null;
    }

    /** The {@linkplain dev.vatline.wire.Act.NoteBreak break} that is noted beside a reference's label. */
    public Outcome.@Nullable Failure breakOf(long vat, long name) {
        Entry bearer = bearerOf(vat, name);
        return bearer == null ? null : bearer.labelBreak;
    }

    public void noteBreak(long vat, long name, Outcome.@Nullable Failure failure) {
        Entry bearer = bearerOf(vat, name);
        if (bearer != null) {
            Objects.requireNonNull(entries.edit(vat, bearer.handle.name)).labelBreak = failure;
        }
    }

    private @Nullable Entry bearerOf(long vat, long name) {
        Entry entry = isEmpty() ? null : entries.peek(vat, name);
        if (entry == null || entry.label != null) {
            return entry;
        }
        return entry.outcome instanceof Outcome.Reference(long object) ? bearerOf(vat, object) : null;
    }

    public void put(long vat, Entry entry, LabelId label) {
        remove(vat, entry);
        Long earlier = index.put(vat, slotOf(label), entry.handle.name);
        if (earlier != null) {
            Objects.requireNonNull(entries.edit(vat, earlier)).label = null;
        }
        entry.label = label;
        entry.labelBreak = null;
        handOver(vat, entry);
    }

    /** Moves the label of a promise that has settled to an object. */
    void handOver(long vat, Entry promise) {
        LabelId label = promise.label;
        if (label != null && promise.outcome instanceof Outcome.Reference(long object)) {
            put(vat, Objects.requireNonNull(entries.edit(vat, object)), label);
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
            index.put(vat, slotOf(after.label), after.handle.name);
        }
    }

    private void unindex(long vat, Entry entry) {
        if (entry.label != null && Objects.equals(index.peek(vat, slotOf(entry.label)), entry.handle.name)) {
            index.remove(vat, slotOf(entry.label));
        }
    }

    private static long slotOf(LabelId label) {
        return label.high() >>> 1;
    }
}
