package dev.vatline.values;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the running version of a program must know of the components that its other versions save.
 *
 * @param removed the names of those that an upgrade removed. Old rows can have carried them to any place.
 * @param added the {@linkplain #key keys} of those that a later version has, and this one lacks
 * @param blankIfAbsent those of the added ones that the later version reads as zero or empty if a record lacks them
 * @param dropped the keys of those that this version has, and a later one removed
 * @param unplaced the names that some version may have in any record, if the program's history cannot say where
 * @param mayHaveRun whether a later version may have saved anything at all
 * @param mayBeInRows whether a row may hold a component, a form or a case that this version lacks
 */
public record OtherVersions(
        Set<String> removed,
        Set<String> added,
        Set<String> blankIfAbsent,
        Set<String> dropped,
        Set<String> unplaced,
        boolean mayHaveRun,
        boolean mayBeInRows) {
    public static final OtherVersions NONE =
            new OtherVersions(Set.of(), Set.of(), Set.of(), Set.of(), Set.of(), false, false);

    private static final List<Object> ZEROS = List.of(0L, 0.0, false, "\0");

    /** For a program whose other versions are known only by the names of their components. */
    public static OtherVersions withNoHistory(Set<String> names) {
        return new OtherVersions(Set.of(), Set.of(), Set.of(), Set.of(), names, !names.isEmpty(), true);
    }

    public static String key(Class<?> record, String component) {
        return key(record.getName(), component);
    }

    public static String key(String className, String component) {
        return className + " " + component;
    }

    /** Whether any version would miss a component that a record's class lacks. */
    boolean isWanted(Class<?> record, Unknown component) {
        String key = key(record, component.name());
        return added.contains(key)
                ? !(blankIfAbsent.contains(key) && isBlank(component))
                : !removed.contains(component.name());
    }

    /** Whether a later version has a component that a record's class lacks, and would read the same record without it. */
    boolean isNeedless(Class<?> record, Unknown component) {
        return added.contains(key(record, component.name())) && !isWanted(record, component);
    }

    boolean isRemoved(Class<?> record, Unknown component) {
        return removed.contains(component.name()) && !added.contains(key(record, component.name()));
    }

    /** Whether another version may read a component of a result that this one would skip. */
    boolean mayRead(Class<?> record, Unknown component) {
        return (added.contains(key(record, component.name())) || unplaced.contains(component.name()))
                && isWanted(record, component);
    }

    private static boolean isBlank(Unknown component) {
        if (!component.shared().isEmpty() || component.value().references().length > 0) {
            return false;
        }
        return switch (PlainValues.of(component.value())) {
            case null -> false;
            case Collection<?> items -> items.isEmpty();
            case Map<?, ?> entries -> entries.isEmpty();
            case Object value -> ZEROS.contains(value);
        };
    }
}
