package dev.vatline.values;

import java.util.Map;
import java.util.Set;

/**
 * The components that were removed on purpose, by the running version or an earlier one. They move with their records, whose classes
 * may be renamed, so they are known by name.
 *
 * @param later by the name of a record's class: those that a later version has given it
 */
public record RemovedComponents(Set<String> names, Map<String, Set<String>> later) {
    public static final RemovedComponents NONE = new RemovedComponents(Set.of(), Map.of());

    boolean has(Class<?> record, String name) {
        return names.contains(name)
                && !later.getOrDefault(record.getName(), Set.of()).contains(name);
    }
}
