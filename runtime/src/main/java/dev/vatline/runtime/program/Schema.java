package dev.vatline.runtime.program;

import dev.vatline.runtime.vat.ObjectType;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Everything that a program can leave in saved state and in messages: its classes, their fields, tables, methods and
 * steps, and the parts of every type in those.
 *
 * @param parts by paths such as {@code Ledger.holds[].cents}, which are made of saved names. What is in
 *     a later form than the first is under the form's number, as in {@code Ledger#2.amount}.
 * @param isExact false if the first release wrote it, which left out some nested parts
 * @param hasHistory false if one of the first two releases wrote it, which noted neither keys' code nor which parts came late
 */
public record Schema(NavigableMap<String, Part> parts, boolean isExact, boolean hasHistory) {
    /** What a part is to its parent. */
    public enum Role {
        CLASS,
        INTERFACE,
        METHOD,
        STEP,
        ARGUMENT,
        FIELD,
        COMPONENT,
        /** How the first release marked a field or a component that was removed. */
        FORMER_FIELD,
        /** The second or a later form of a class or a record. */
        FORM,
        TABLE,
        /** A table's key, or a component of it. */
        KEY,
        /** The constructor or the conversion that makes a key. Its type is a fingerprint. */
        KEY_CODE,
        /** An enum's constant, or a sealed interface's record. */
        CASE,
        /** What a collection, a promise or a table holds. */
        CONTENT,
        /** What a field is in an object that was saved without it. Its type is a fingerprint. */
        FIRST_VALUE
    }

    /** A fact about a part. */
    public enum Mark {
        /** The newest version lacks it, and saved state may still have it. */
        REMOVED,
        /** What was saved without it could not be given a value for it. */
        NEEDS_VALUE,
        /** It is in an earlier form, which this version reads and never writes. */
        MIGRATED,
        /** Some version had its parent without it, so what has not been saved since lacks it. */
        LATE,
        /** A field with an initializer. */
        INITIALIZED,
        /** A field that is null in an object that was saved without it. */
        STARTS_NULL,
        /** A field that an object's migration takes over. */
        TAKEN,
        /** A field whose first value depends on whether an assignment is its initializer, which its class does not show. */
        UNCLEAR,
        /** A field in an earlier form that only a constructor sets, and that the migration from that form leaves unset. */
        UNSET
    }

    /**
     * One part.
     *
     * @param type ends in a question mark if it is declared {@code Optional}
     * @param sameAs the part that encloses it and has the same type, if that type is recursive
     */
    public record Part(Role role, String parent, String type, Optional<String> sameAs, Set<Mark> marks) {
        boolean is(Mark mark) {
            return marks.contains(mark) || (mark == Mark.REMOVED && role == Role.FORMER_FIELD);
        }

        private boolean isSorted() {
            return type.startsWith("sorted ");
        }

        boolean canBeLate() {
            return role == Role.FIELD || role == Role.COMPONENT;
        }

        Part marked(Mark mark) {
            Set<Mark> more = EnumSet.of(mark);
            more.addAll(marks);
            return new Part(role, parent, type, sameAs, more);
        }
    }

    /** Of a jar and its durable classes. */
    public static Schema of(byte[] jar, Collection<ObjectType> types) {
        SchemaBuilder builder = new SchemaBuilder(new CodeReach(new Jar(jar).programClasses()));
        types.forEach(builder::addClass);
        return new Schema(builder.parts(), true, true);
    }

    /** This, with the parts of its newest version as they are described now. */
    public Schema madeExact(Schema newest) {
        NavigableMap<String, Part> all = new TreeMap<>(parts);
        all.putAll(newest.parts);
        return new Schema(all, true, hasHistory);
    }

    /**
     * This, with what {@link #hasHistory} stands for. A part is taken to be late unless it is known to have come with its parent.
     *
     * @param earliest of the first few versions, in order, with none left out between them
     */
    public Schema withHistory(List<Schema> earliest, Schema newest) {
        NavigableMap<String, Part> all = new TreeMap<>(parts);
        newest.parts.forEach((path, part) -> {
            if (!part.is(Mark.MIGRATED)) {
                all.put(path, part);
            }
        });
        all.replaceAll((path, part) ->
                part.canBeLate() && !cameWithItsParent(path, part, earliest) ? part.marked(Mark.LATE) : part);
        return new Schema(all, isExact, true);
    }

    /**
     * What is in a later form may have been late in an earlier one, so it must have come with the first. What was removed and
     * added again is late too.
     */
    private static boolean cameWithItsParent(String path, Part part, List<Schema> earliest) {
        return earliest.stream().anyMatch(version -> version.parts.containsKey(firstParent(path, part)))
                && earliest.stream().noneMatch(version -> version.hasOnlyTheParent(path, part));
    }

    private static String firstParent(String path, Part part) {
        return path.contains("#") ? path.substring(0, path.indexOf('#')) : part.parent();
    }

    private boolean hasOnlyTheParent(String path, Part part) {
        return parts.containsKey(firstParent(path, part)) && !parts.containsKey(path);
    }

    /** The paths of the fields and components that a version could have saved their parent without. */
    public List<String> lackedBy(Schema version) {
        return parts.entrySet().stream()
                .filter(each -> each.getValue().canBeLate() && version.hasOnlyTheParent(each.getKey(), each.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** This, with the fields and components at these paths marked as late. */
    public Schema withLate(Set<String> paths) {
        NavigableMap<String, Part> all = new TreeMap<>(parts);
        all.replaceAll((path, part) -> part.canBeLate() && paths.contains(path) ? part.marked(Mark.LATE) : part);
        return new Schema(all, isExact, hasHistory);
    }

    /** Whether no version has had an unsorted collection in a place where that one has a sorted one. */
    public boolean keepsSorted(Schema version) {
        return version.parts.entrySet().stream()
                .filter(each -> each.getValue().isSorted())
                .allMatch(each -> parts.containsKey(each.getKey())
                        ? Objects.requireNonNull(parts.get(each.getKey())).isSorted()
                        : each.getValue().is(Mark.MIGRATED));
    }

    /** Whether a saved record may have a component that the newest version does not declare. */
    public boolean hasRemovedComponents() {
        return parts.values().stream()
                .anyMatch(part -> part.is(Mark.REMOVED)
                        && (part.role() == Role.COMPONENT
                                || part.role() == Role.FORMER_FIELD
                                || part.role() == Role.FORM));
    }

    /** The first release called a record's components fields, so these include objects' fields. There is always one. */
    public Set<String> componentNames() {
        Set<String> names = new TreeSet<>();
        parts.forEach((path, part) -> {
            if (part.role() == Role.COMPONENT || part.role() == Role.FIELD || part.role() == Role.FORMER_FIELD) {
                names.add(path.substring(part.parent().length() + 1));
            }
        });
        // An installation with no names is the first release's.
        return names.isEmpty() ? Set.of("") : names;
    }

    /** The types of the simple parts of a table's key, in order, or none if it does not know the table. */
    public List<String> keyTypes(String className, String table) {
        return keyTypes(tablePath(className, table) + ".key").toList();
    }

    private Stream<String> keyTypes(String path) {
        Part part = parts.get(path);
        if (part == null || !part.type().equals("record")) {
            return Stream.ofNullable(part).map(Part::type);
        }
        // A component's name starts with its position.
        return Stream.iterate(1, position -> position + 1)
                .map(position -> parts.subMap(path + "." + position + ":", path + "." + position + ";"))
                .takeWhile(component -> !component.isEmpty())
                .flatMap(component -> keyTypes(component.firstKey()));
    }

    /** The path of the form that follows one of a class's. */
    String formAfter(String form) {
        Part part = Objects.requireNonNull(parts.get(form));
        return formPath(part.role() == Role.FORM ? part.parent() : form, numberOf(form) + 1);
    }

    /** The number of the form of a class that has this path. */
    int numberOf(String form) {
        return Objects.requireNonNull(parts.get(form)).role() == Role.FORM
                ? Integer.parseInt(form.substring(form.lastIndexOf('#') + 1))
                : 1;
    }

    static String formPath(String path, int form) {
        return form == 1 ? path : path + "#" + form;
    }

    static String fieldPath(String type, String field) {
        return type + "." + field;
    }

    static String firstValuePath(String field) {
        return field + " at first";
    }

    static String tablePath(String type, String field) {
        return fieldPath(type, field) + "{}";
    }

    static String methodPath(String type, Role role, String method) {
        return type + (role == Role.STEP ? "::" : ".") + method + "()";
    }
}
