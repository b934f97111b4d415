package dev.vatline.values;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The unknown components of the records that one turn has read from saved state. Wherever such a record goes they go too, or the
 * turn has a {@link #loss}. Those that were removed on purpose stay in fields and rows.
 */
public final class KeptComponents implements UnknownComponents {
    /** What a record is written for. */
    public enum Use {
        /** A field or a row. */
        SAVED,
        STEP,
        RESULT,
        /** Its receiver would refuse a component that it does not know, and the sender's turn could not then be undone. */
        CALL
    }

    /** Null unless another version of the program may know more than this one. */
    private @Nullable Provenance provenance;

    private @Nullable IdentityHashMap<Object, List<Unknown>> byRecord;

    /** The records that must be written somewhere before the turn ends, and have not been yet. */
    private @Nullable IdentityHashMap<Object, List<Unknown>> owed;

    private RemovedComponents removed = RemovedComponents.NONE;
    private boolean isOwing;
    private List<Unknown> followed = List.of();

    @Override
    public void found(Object record, List<Unknown> components) {
        if (byRecord == null) {
            byRecord = new IdentityHashMap<>();
        }
        byRecord.put(record, components);
        List<Unknown> wanted = stillWanted(record.getClass(), components);
        if (provenance != null && !wanted.isEmpty()) {
            provenance.partlyKnown(record, wanted.getFirst());
        }
        if (isOwing && !wanted.isEmpty()) {
            owed = owed == null ? new IdentityHashMap<>() : owed;
            owed.put(record, components);
        }
    }

    /** Starts to note where records come from, and where they go. */
    public void trace() {
        provenance = new Provenance();
    }

    /** Says which components were removed on purpose. No version is coming that a turn could wait for, to pass them on. */
    public void removed(RemovedComponents components) {
        removed = components;
    }

    /**
     * Whether a row's unknown components are all removed ones, and stay with the record that replaces it. If that is plainly another
     * record they go with the old one, which may be discarded.
     */
    public boolean staysInItsRow(Object row, Object next) {
        return row.getClass() == next.getClass()
                && stillWanted(row.getClass(), of(row)).isEmpty()
                && of(next).isEmpty()
                && (provenance == null || !provenance.isAnother(row, next));
    }

    public RemovedComponents removed() {
        return removed;
    }

    /** Those that were not removed on purpose. */
    public List<Unknown> stillWanted(Class<?> record, List<Unknown> components) {
        return removed.names().isEmpty() || components.isEmpty()
                ? components
                : components.stream()
                        .filter(each -> !removed.has(record, each.name()))
                        .toList();
    }

    /** Hears of each record that is read, from anywhere. */
    void read(Object record) {
        if (provenance != null) {
            provenance.read(record);
        }
    }

    /**
     * Gives the unknown components of a row to the record that replaces it, if that is the row's next state.
     *
     * @param copies all that the turn has of the row as it is
     */
    public boolean passOn(List<Object> copies, Object next) {
        Object last = copies.getLast();
        if (last.getClass() != next.getClass()
                || !of(next).isEmpty()
                || (provenance != null && !provenance.succeeds(copies, next))) {
            return false;
        }
        found(next, of(last));
        return true;
    }

    /**
     * How many records have been written that the program made, of a class of which it has read one with unknown components. Such a
     * record may be the next state of one whose place it takes, so it does not help that the other is saved elsewhere.
     */
    public int newcomers() {
        return provenance == null ? 0 : provenance.newcomers();
    }

    /** Reads records that the turn is to hand out whole. */
    public <T> T owing(Supplier<T> read) {
        isOwing = true;
        try {
            return read.get();
        } finally {
            isOwing = false;
        }
    }

    /** Whether what is written for this use is to be shown to {@link #toWrite}. */
    boolean concerns(Use use) {
        return !isEmpty() && (provenance != null || use == Use.SAVED || (use == Use.RESULT && owed != null));
    }

    /** Why the turn must wait for another version, for what it has written or has failed to. */
    public Optional<ValueException> loss() {
        if (isEmpty()) {
            return Optional.empty();
        }
        return withheld()
                .map(component -> "hand out a feed's entry without " + Values.quote(component.name()))
                .or(() -> provenance == null ? Optional.empty() : provenance.mistake())
                .map(what -> new ValueException(
                        ValueException.Kind.WOULD_LOSE_DATA,
                        "the turn would " + what + ". Another version saved it, and this one does not know it"));
    }

    /** A component of a record that was to be handed out, and has not been written. */
    private Optional<Unknown> withheld() {
        return owed == null
                ? Optional.empty()
                : owed.values().stream().flatMap(List::stream).min(Comparator.comparing(Unknown::name));
    }

    /** As {@link #of}, for one who writes them. */
    List<Unknown> toWrite(Object record, Use use) {
        if (owed != null) {
            owed.remove(record);
        }
        List<Unknown> components = of(record);
        List<Unknown> wanted = stillWanted(record.getClass(), components);
        if (provenance != null) {
            provenance.written(record, !wanted.isEmpty(), use);
        }
        return use == Use.SAVED ? components : wanted;
    }

    /** Notes that one has been written with the present state of an object that it shares. */
    void follow(Unknown component) {
        if (followed.isEmpty()) {
            followed = new ArrayList<>();
        }
        followed.add(new Unknown(component.name(), component.value(), Map.of()));
    }

    /** Those that were so written, as a scan of the earlier state finds them. They may have changed, but are not lost. */
    public List<Unknown> followed() {
        return followed;
    }

    public boolean isEmpty() {
        return byRecord == null;
    }

    public List<Unknown> of(Object record) {
        return byRecord == null ? List.of() : byRecord.getOrDefault(record, List.of());
    }
}
