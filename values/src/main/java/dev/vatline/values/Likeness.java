package dev.vatline.values;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a record may be a changed copy of one of some others of its class. A program changes a record by making another,
 * so only what the two hold can show that.
 */
final class Likeness {
    private final Set<Object> ids = new HashSet<>();
    private final Set<Object> parts = Collections.newSetFromMap(new IdentityHashMap<>());
    private boolean isBlind;

    void add(Object record) {
        Optional<Object> id = idOf(record);
        List<Object> own = ownPartsOf(record);
        id.ifPresent(ids::add);
        parts.addAll(own);
        isBlind |= id.isEmpty() && own.isEmpty();
    }

    /** Whether one of them holds nothing by which its copy could be known. */
    boolean isBlind() {
        return isBlind;
    }

    /** Whether it has the id of one of them, or an object that it can only have taken from one. */
    boolean includes(Object record) {
        return idOf(record).filter(ids::contains).isPresent()
                || ownPartsOf(record).stream().anyMatch(parts::contains);
    }

    /** Whether two records of a class agree in all that could say what they stand for: texts, references and ids. */
    static boolean haveSameNames(Object record, Object other) {
        return Parts.areSame(namesIn(record), namesIn(other));
    }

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

    static Optional<Object> idOf(Object record) {
        RecordType type = RecordType.of(record.getClass());
        int index = type.names().indexOf("id");
        return index < 0 ? Optional.empty() : Optional.ofNullable(type.components(record)[index]);
    }

    /** Reading makes each of these anew, which it does not do for small numbers or constants. */
    private static List<Object> ownPartsOf(Object record) {
        List<Object> own = new ArrayList<>(namesIn(record));
        own.removeIf(name -> name instanceof Number || name instanceof Enum || "".equals(name));
        for (Object component : RecordType.of(record.getClass()).components(record)) {
            if (component != null && (component instanceof Record || Repeats.isMutable(component))) {
                own.add(component);
            }
        }
        return own;
    }
}
