package dev.vatline.runtime.program;

import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.vatline.runtime.bytecode.Dependence;
import dev.vatline.runtime.bytecode.OwnCode;
import dev.vatline.runtime.program.CodeReach.Method;
import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Proves that a field's initializer cannot read a clock. It follows the program's own code, and accepts no other but what is
 * known to have no hidden clock.
 */
final class TimelessCode {
    private static final Set<String> PLAIN_PARENTS = AllowList.words("java/lang/", "Enum Object Record");
    private static final Set<String> OF_EVERY_OBJECT = Set.of("equals", "hashCode", "toString");

    private final Map<String, ClassModel> classes;
    private final CodeReach code;

    TimelessCode(Map<String, ClassModel> classes) {
        this.classes = classes;
        code = new CodeReach(classes);
    }

    /** False if that is disproved, or the class cannot be durable. */
    boolean mayAskTheTime(String owner, String field) {
        if (code.parentOutside(owner).startsWith("java/")) {
            return false;
        }
        List<Method> pending = new ArrayList<>(List.of(Method.initializer(owner, field)));
        Set<Method> seen = new HashSet<>();
        while (!pending.isEmpty()) {
            Method method = pending.removeLast();
            if (!code.instructions(method).stream().allMatch(this::isTimeless)) {
                return true;
            }
            Stream.concat(code.callees(method, List.of()), impliedBy(method))
                    .filter(next -> !makesADurable(next.owner(), next.name()) && seen.add(next))
                    .forEach(pending::add);
        }
        return false;
    }

    /** A new durable object may ask when it was made. */
    private boolean makesADurable(String owner, String member) {
        return member.equals(INIT_NAME) && code.isDurable(owner);
    }

    /** What no instruction names: the methods that the JDK can call on a new object, and a static block that shapes a constant. */
    private Stream<Method> impliedBy(Method method) {
        if (method.name().equals(INIT_NAME)) {
            boolean isPlain = parentsOf(method.owner()).allMatch(PLAIN_PARENTS::contains);
            return code.ancestry(method.owner()).stream()
                    .flatMap(type -> code.methodsOf(type, name -> !isPlain || OF_EVERY_OBJECT.contains(name)).stream())
                    .filter(each -> !each.name().startsWith("<"));
        }
        return method.isConstant() && !isOneStatement(method)
                ? Stream.of(Method.staticBlocks(method.owner()))
                : Stream.empty();
    }

    private boolean isOneStatement(Method constant) {
        long mentions = code.instructions(Method.staticBlocks(constant.owner())).stream()
                .filter(each ->
                        each instanceof FieldInstruction access && access.name().equalsString(constant.descriptor()))
                .count();
        return mentions <= 1 && code.instructions(constant).stream().noneMatch(LoadInstruction.class::isInstance);
    }

    private boolean isTimeless(Instruction instruction) {
        if (instruction instanceof FieldInstruction access) {
            return isKnown(access.owner().asInternalName(), access.name().stringValue());
        }
        return !Dependence.asksTheTime(instruction)
                && OwnCode.called(instruction).allMatch(callee -> isKnown(callee.owner(), callee.name()));
    }

    private boolean isKnown(String owner, String member) {
        if (!classes.containsKey(owner)) {
            return hidesNoClock(owner);
        }
        // A new object, or an inherited member, brings in the code of the class's parents.
        return (member.equals(INIT_NAME) ? code.isDurable(owner) : declares(owner, member))
                || code.ancestry(owner).stream()
                        .flatMap(this::parentsOf)
                        .allMatch(type -> classes.containsKey(type) || hidesNoClock(type));
    }

    /** The clocks in the classes that an isolated program may use are few, and {@link Dependence} has them all. */
    static boolean hidesNoClock(String type) {
        return type.startsWith("[") || AllowList.allowsClass(type) || ReviewedLibraries.hasNoClock(type);
    }

    private boolean declares(String owner, String member) {
        return code.ancestry(owner).stream()
                .map(type -> Objects.requireNonNull(classes.get(type)))
                .anyMatch(model -> model.fields().stream()
                                .anyMatch(each -> each.fieldName().equalsString(member))
                        || model.methods().stream()
                                .anyMatch(each -> each.methodName().equalsString(member)));
    }

    private Stream<String> parentsOf(String type) {
        ClassModel model = Objects.requireNonNull(classes.get(type));
        return Stream.concat(model.superclass().stream(), model.interfaces().stream())
                .map(ClassEntry::asInternalName);
    }
}
