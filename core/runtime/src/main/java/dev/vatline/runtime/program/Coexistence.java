package dev.vatline.runtime.program;

import dev.vatline.runtime.program.Schema.Part;
import dev.vatline.runtime.program.Schema.Role;
import dev.vatline.runtime.vat.ObjectType;
import dev.vatline.values.RemoteType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Whether two versions of a program can run side by side for any time. An upgrade only needs the newer to read the older's messages.
 * Here each must read the other's, and any saved value may be sent as an {@code Object}, so all their types must agree. What
 * stays inside one object may differ: its fields, tables and steps. So may a method or a class that neither's code can ask the other for.
 */
public final class Coexistence {
    private static final Set<Role> IN_VALUES = Set.of(Role.COMPONENT, Role.CASE, Role.RESULT);

    private final Map<String, Part> parts;

    /** The paths of the methods that this version's code may call in another vat. */
    private final Set<String> called = new HashSet<>();

    /** The same for constructors. */
    private final Set<String> constructors = new HashSet<>();

    /** @param isMade whether either version's code may make a vat of a class */
    private Coexistence(Jar jar, LoadedProgram program, Mentions mentions, Predicate<ObjectType> isMade) {
        SchemaBuilder builder = new SchemaBuilder(new CodeReach(jar.programClasses()));
        for (ObjectType type : program.durableTypes()) {
            builder.addClass(type);
            if (isMade.test(type)) {
                List<String> paths = builder.addConstructors(type);
                constructors.addAll(mentions.mayMakeVatOf(type.type()) ? paths : List.of());
            }
            javaNames(type).forEach((path, name) -> {
                if (mentions.mayCall(name)) {
                    called.add(path);
                }
            });
        }
        parts = builder.parts();
    }

    /** The reasons to refuse it, if the next version has passed as an upgrade. */
    public static List<String> problems(byte[] runningJar, LoadedProgram running, byte[] nextJar, LoadedProgram next) {
        Jar oldJar = new Jar(runningJar);
        Jar newJar = new Jar(nextJar);
        Mentions oldCode = new Mentions(oldJar);
        Mentions newCode = new Mentions(newJar);
        Set<String> made = new HashSet<>(oldCode.madeIn(running));
        made.addAll(newCode.madeIn(next));
        Coexistence before = new Coexistence(oldJar, running, oldCode, type -> made.contains(type.savedName()));
        Coexistence after = new Coexistence(newJar, next, newCode, type -> made.contains(type.savedName()));
        List<String> problems = new ArrayList<>();
        before.addLackedBy(after, "only the running version has ", problems);
        after.addLackedBy(before, "only the new version has ", problems);
        before.parts.forEach((path, old) -> {
            Part part = after.parts.get(path);
            if (part != null && !isSame(old, part) && before.canBeSent(old)) {
                problems.add(
                        path + " is " + old.type() + " in the running version, and " + part.type() + " in the new");
            }
        });
        RecordHistory changes = RecordHistory.NONE.after(
                new RecordHistory.Records(runningJar, running), new RecordHistory.Records(nextJar, next), 0);
        if (problems.isEmpty()) {
            new TreeSet<>(changes.byClass().keySet())
                    .forEach(record -> problems.add("the record " + record + " has another name or other components"));
        }
        return problems;
    }

    private void addLackedBy(Coexistence other, String prefix, List<String> problems) {
        parts.forEach((path, part) -> {
            if (other.parts.containsKey(path)) {
                return;
            }
            if (constructors.contains(path)) {
                problems.add(prefix + "the constructor " + path + ", and its code may make a vat with that");
            } else if (!other.parts.containsKey(part.parent())) {
                return;
            } else if (part.role() == Role.METHOD && called.contains(path)) {
                problems.add(prefix + path + ", and its code calls that");
            } else if (part.role() != Role.METHOD && canBeSent(part)) {
                problems.add(prefix + path);
            }
        });
    }

    private boolean canBeSent(Part part) {
        Part parent = parts.get(part.parent());
        return parent != null
                && (IN_VALUES.contains(part.role())
                        || (part.role() == Role.FORM && parent.role() != Role.CLASS)
                        || parent.role() == Role.METHOD
                        || canBeSent(parent));
    }

    private static boolean isSame(Part one, Part other) {
        return one.type().equals(other.type()) && one.sameAs().equals(other.sameAs());
    }

    /** Of a class's remote methods, by their paths. */
    static Map<String, String> javaNames(ObjectType type) {
        Map<String, String> names = new HashMap<>();
        for (Class<?> remote : type.interfaces().values()) {
            RemoteType.of(remote, type.type())
                    .methods()
                    .forEach((name, method) ->
                            names.put(Schema.methodPath(type.savedName(), Role.METHOD, name), method.javaName()));
        }
        return names;
    }
}
