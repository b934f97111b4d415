package dev.vatline.runtime.program;

import dev.vatline.api.Migration;
import dev.vatline.runtime.vat.ObjectType;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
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
 * @param isComplete false if an earlier release wrote it, which noted less
 */
public record Schema(NavigableMap<String, Part> parts, Signatures signatures, boolean isComplete) {
    /** The path of a part that stands for versions of which nothing is known. An upgrade that is accepted drops it. */
    private static final String LOST = "lost versions";

    /** The path of a part whose type is how many versions a program has had. Only the copies that kernels keep need it. */
    private static final String COUNT = "versions in all";

    /** As the first three releases saved it. */
    record Incomplete(NavigableMap<String, Part> parts, boolean isExact, boolean hasHistory) {}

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
        FIRST_VALUE,
        /** What a method returns or a resolver is given, or anything inside that. */
        RESULT,
        /** Work that a constructor starts, which only 0.4.0 compared. Stored schemas still list it. */
        WORK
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
        /** A field whose first value cannot be given to an old object, and that no migration begins by assigning. */
        UNCLEAR,
        /** Only release 0.4.0 wrote this and the next. A {@link Conduct} has taken their place. */
        UNSET,
        UNSTARTED,
        /** A field in an earlier form that the migration from that form begins by assigning, and does not take. */
        OVERWRITTEN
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

        boolean canBeLate() {
            return role == Role.FIELD || role == Role.COMPONENT;
        }

        Part marked(Mark mark) {
            Set<Mark> more = EnumSet.of(mark);
            more.addAll(marks);
            return new Part(role, parent, type, sameAs, more);
        }

        Part without(Mark mark) {
            Set<Mark> fewer = EnumSet.noneOf(Mark.class);
            fewer.addAll(marks);
            fewer.remove(mark);
            return new Part(role, parent, type, sameAs, fewer);
        }
    }

    @Migration(from = 1)
    static Schema ofIncomplete(Incomplete old) {
        return new Schema(old.parts, Signatures.NONE, false);
    }

    public static Schema empty() {
        return new Schema(new TreeMap<>(), Signatures.NONE, true);
    }

    /** Of a jar and its durable classes. */
    public static Schema of(byte[] jar, Collection<ObjectType> types) {
        CodeReach code = new CodeReach(new Jar(jar).programClasses());
        SchemaBuilder builder = new SchemaBuilder(code);
        types.forEach(builder::addClass);
        return new Schema(builder.parts(), SignatureReader.read(code, types), true);
    }

    /** This, and then a version that cannot be loaded. That may have added any of the parts that were ever noted. */
    public Schema afterUnknownVersion(Schema noted) {
        NavigableMap<String, Part> all = new TreeMap<>(noted.parts);
        all.replaceAll((_, part) -> part.canBeLate() ? part.marked(Mark.LATE) : part);
        parts.forEach((path, known) -> {
            Part part = noted.parts.getOrDefault(path, known);
            all.put(path, known.is(Mark.LATE) ? part.marked(Mark.LATE) : part);
        });
        return new Schema(all, signatures, true);
    }

    /** This, which was rebuilt from jars, with what was noted of versions whose jars are lost. */
    public Schema inPlaceOf(Schema noted) {
        NavigableMap<String, Part> all = new TreeMap<>(noted.parts);
        parts.forEach((path, rebuilt) ->
                all.merge(path, rebuilt, (old, _) -> old.is(Mark.LATE) ? rebuilt.marked(Mark.LATE) : rebuilt));
        return new Schema(all, signatures, true);
    }

    /** This, with all that the versions of a lost shard could have saved. */
    public Schema inheriting(Schema history) {
        NavigableMap<String, Part> all = new TreeMap<>(parts);
        all.remove(LOST);
        all.putAll(history.parts);
        return new Schema(all, signatures.followedBy(history.signatures, Vouches.NONE), history.isComplete);
    }

    /** This history, as if no later version had removed anything that a running version writes. */
    Schema stillSavedBy(Schema running) {
        NavigableMap<String, Part> all = new TreeMap<>(parts);
        running.parts.forEach((path, own) -> {
            if (!own.is(Mark.MIGRATED)) {
                all.merge(path, own, (known, _) -> known.without(Mark.REMOVED));
            }
        });
        return new Schema(all, signatures, isComplete);
    }

    /** This, and whatever else some unknown versions saved. */
    public Schema withLostVersions() {
        NavigableMap<String, Part> all = new TreeMap<>(parts);
        all.put(LOST, new Part(Role.CONTENT, "", LOST, Optional.empty(), Set.of()));
        // With no parts, its jar could not be loaded. That is tried again before an upgrade.
        return new Schema(all, signatures, isComplete && !parts.isEmpty());
    }

    /** This history, for whoever must go on numbering the program's versions if its shard is lost. */
    public Schema counting(int versions) {
        if (parts.isEmpty()) {
            return this;
        }
        NavigableMap<String, Part> all = new TreeMap<>(parts);
        all.put(COUNT, new Part(Role.CONTENT, "", Integer.toString(versions), Optional.empty(), Set.of()));
        return new Schema(all, signatures, isComplete);
    }

    /** Zero if an earlier release sent this history. */
    public int countedVersions() {
        Part count = parts.get(COUNT);
        return count == null ? 0 : Integer.parseInt(count.type());
    }

    public boolean hasLostVersions() {
        return parts.isEmpty() || parts.containsKey(LOST);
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
