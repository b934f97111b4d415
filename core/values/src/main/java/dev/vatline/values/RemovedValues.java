package dev.vatline.values;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The values of removed components that one turn has read, which it saves again exactly as release 0.5.0 does. They are kept only
 * at cluster version 5, for the way back to that release, and no program can read them in this one.
 */
public final class RemovedValues {
    private final IdentityHashMap<Object, List<Unknown>> byRecord = new IdentityHashMap<>();

    /** The program made any other. */
    private final Set<Object> read = Collections.newSetFromMap(new IdentityHashMap<>());

    void found(Object record, List<Unknown> components) {
        byRecord.put(record, components);
    }

    /** Hears of each record that is read, from anywhere. */
    void read(Object record) {
        read.add(record);
    }

    public List<Unknown> of(Object record) {
        return byRecord.getOrDefault(record, List.of());
    }

    /** Whether a row that was read leaves its values to the record that is put in its place. */
    public boolean staysInItsRow(Object row, Object next) {
        if (row.getClass() != next.getClass() || !of(next).isEmpty()) {
            return false;
        }
        Object id = idOf(row);
        return id != null
                ? Parts.areSame(id, idOf(next))
                : !read.contains(next) || Parts.areSame(namesIn(row), namesIn(next));
    }

    private static @Nullable Object idOf(Object record) {
        RecordType type = RecordType.of(record.getClass());
        int index = type.names().indexOf("id");
        return index < 0 ? null : type.components(record)[index];
    }

    /** All that could say what a record stands for: its texts, references and ids. */
    private static List<Object> namesIn(@Nullable Object value) {
        if (value instanceof Optional<?> optional) {
            return namesIn(optional.orElse(null));
        } else if (value instanceof Record) {
            RecordType type = RecordType.of(value.getClass());
            @Nullable Object[] components = type.components(value);
            List<Object> names = new ArrayList<>();
            for (int i = 0; i < components.length; i++) {
                Object component = components[i];
                String label = type.names().get(i);
                boolean isId = label.equals("id") || label.endsWith("Id");
                names.addAll(isId && component != null ? List.of(component) : namesIn(component));
            }
            return names;
        }
        return value != null && (value instanceof String || value instanceof UUID || References.isReference(value))
                ? List.of(value)
                : List.of();
    }
}
