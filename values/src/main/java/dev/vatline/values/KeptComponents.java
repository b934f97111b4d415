package dev.vatline.values;

import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The unknown components of the records that one turn has read from saved state. They are saved again with those records. */
public final class KeptComponents implements UnknownComponents {
    private @Nullable IdentityHashMap<Object, List<Unknown>> byRecord;

    @Override
    public void found(Object record, List<Unknown> components) {
        if (byRecord == null) {
            byRecord = new IdentityHashMap<>();
        }
        byRecord.put(record, components);
    }

    public boolean isEmpty() {
        return byRecord == null;
    }

    public List<Unknown> of(Object record) {
        return byRecord == null ? List.of() : byRecord.getOrDefault(record, List.of());
    }
}
