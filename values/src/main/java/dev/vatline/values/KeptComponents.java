package dev.vatline.values;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The unknown components of the records that one turn has read from saved state. They are saved again with those records. */
public final class KeptComponents implements UnknownComponents {
    private @Nullable IdentityHashMap<Object, List<Unknown>> byRecord;

    /** The records that must be written somewhere before the turn ends, and have not been yet. */
    private @Nullable IdentityHashMap<Object, List<Unknown>> owed;

    private boolean isOwing;
    private List<Unknown> followed = List.of();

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
