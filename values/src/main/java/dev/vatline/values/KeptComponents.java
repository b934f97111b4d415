package dev.vatline.values;

import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The unknown components of the records that one turn has read from saved state. They are saved again with those records. */
public final class KeptComponents implements UnknownComponents {
    private @Nullable IdentityHashMap<Object, List<Unknown>> byRecord;

    /** The records that must be written somewhere before the turn ends, and have not been yet. */
    private @Nullable IdentityHashMap<Object, List<Unknown>> owed;

    private boolean isOwing;

    @Override
    public void found(Object record, List<Unknown> components) {
        if (byRecord == null) {
            byRecord = new IdentityHashMap<>();
        }
        byRecord.put(record, components);
        if (isOwing) {
            owed = owed == null ? new IdentityHashMap<>() : owed;
            owed.put(record, components);
        }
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

    /** Whether the turn's results are written with these components. */
    public boolean isHandingOut() {
        return owed != null;
    }

    /** A component of a record that was to be handed out, and has not been written. */
    public Optional<Unknown> withheld() {
        return owed == null
                ? Optional.empty()
                : owed.values().stream().flatMap(List::stream).min(Comparator.comparing(Unknown::name));
    }

    /** As {@link #of}, for one who writes them. */
    List<Unknown> toWrite(Object record) {
        if (owed != null) {
            owed.remove(record);
        }
        return of(record);
    }

    public boolean isEmpty() {
        return byRecord == null;
    }

    public List<Unknown> of(Object record) {
        return byRecord == null ? List.of() : byRecord.getOrDefault(record, List.of());
    }
}
