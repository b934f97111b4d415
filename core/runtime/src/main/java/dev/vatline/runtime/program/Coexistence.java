package dev.vatline.runtime.program;

import dev.vatline.api.Blueprint;
import dev.vatline.runtime.program.Schema.Part;
import dev.vatline.runtime.program.Schema.Role;
import dev.vatline.runtime.vat.ObjectType;
import dev.vatline.values.RemoteType;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.InterfaceMethodRefEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.constant.ConstantDescs;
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
    private static final String BLUEPRINT = Blueprint.class.getName().replace('.', '/');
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
                if (mentions.interfaceMethods.contains(name)) {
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
    private static Map<String, String> javaNames(ObjectType type) {
        Map<String, String> names = new HashMap<>();
        for (Class<?> remote : type.interfaces().values()) {
            RemoteType.of(remote, type.type())
                    .methods()
                    .forEach((name, method) ->
                            names.put(Schema.methodPath(type.savedName(), Role.METHOD, name), method.javaName()));
        }
        return names;
    }

    /** What a version's code could use to ask another vat for something. */
    private static final class Mentions {
        private final Set<String> interfaceMethods = new HashSet<>();
        private final Set<String> classLiterals = new HashSet<>();
        private boolean makesVatsByClass;
        private boolean makesVatsByName;
        private boolean asksForClasses;

        Mentions(Jar jar) {
            jar.classesOfVats().values().forEach(this::add);
        }

        /** The saved names of the classes that it may make vats of. */
        List<String> madeIn(LoadedProgram program) {
            return program.durableTypes().stream()
                    .filter(type -> mayMakeVatOf(type.type()))
                    .map(ObjectType::savedName)
                    .toList();
        }

        private void add(ClassModel model) {
            for (PoolEntry entry : model.constantPool()) {
                if (entry instanceof InterfaceMethodRefEntry call
                        && !call.owner().asInternalName().startsWith("java/")) {
                    interfaceMethods.add(call.name().stringValue());
                } else if (entry instanceof MethodRefEntry call
                        && call.owner().name().equalsString(BLUEPRINT)
                        && (call.name().equalsString("of") || call.name().equalsString(ConstantDescs.INIT_NAME))) {
                    boolean isByName = call.type().stringValue().startsWith("(" + String.class.descriptorString());
                    makesVatsByName |= isByName;
                    makesVatsByClass |= !isByName;
                } else if (entry instanceof MemberRefEntry call && call.name().equalsString("getClass")) {
                    asksForClasses = true;
                }
            }
            model.methods().stream()
                    .flatMap(method -> method.code().stream())
                    .flatMap(code -> code.elementStream())
                    .forEach(element -> {
                        if (element instanceof ConstantInstruction.LoadConstantInstruction load
                                && load.constantEntry() instanceof ClassEntry type) {
                            classLiterals.add(type.asInternalName().replace('/', '.'));
                        }
                    });
        }

        boolean mayMakeVatOf(Class<?> type) {
            return makesVatsByName || (makesVatsByClass && (asksForClasses || classLiterals.contains(type.getName())));
        }
    }
}
