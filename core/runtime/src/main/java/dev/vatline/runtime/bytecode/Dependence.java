package dev.vatline.runtime.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** What an assignment needs of its object. If that is nothing, it gives an old object what it gives a new one. */
public final class Dependence {
    private static final Pattern SIMPLE = Pattern.compile("[ZBCSIJFD]|Ljava/(lang/String|(math|time)/\\w+);");

    private static final Set<String> CLOCKS = Set.of("now", "currentTimeMillis", "nanoTime");
    private static final Set<String> CLOCKS_OF_OBJECTS = Set.of("dateNow", "checkValidity");
    private static final Set<String> CLOCK_CLASSES = Set.of("java/time/Clock", "java/time/InstantSource");

    private final ClassModel model;
    private final List<Instruction> value;

    /** The fields that are what the constructor made them, by the time that this one is given its value. */
    private final Set<String> fixed = new HashSet<>();

    /** @param initialized the fields that an old object is given one by one, as they are declared */
    Dependence(ClassModel model, Constructors.Initializer statement, Set<String> initialized) {
        this.model = model;
        value = statement.operands();
        boolean isEarlier = true;
        for (FieldModel field : model.fields()) {
            String name = field.fieldName().stringValue();
            isEarlier &= !statement.assignment().name().equalsString(name);
            if (field.flags().has(AccessFlag.FINAL)
                    && SIMPLE.matcher(field.fieldType().stringValue()).matches()
                    && (isEarlier || !initialized.contains(name))) {
                fixed.add(name);
            }
        }
    }

    /** Whether it could give another value later: it asks the time, or uses the object for anything but a fixed field. */
    boolean dependsOnWhen() {
        return usesTheObject() || OwnCode.reachedFrom(value, model).stream().anyMatch(Dependence::asksTheTime);
    }

    public static boolean asksTheTime(CodeElement element) {
        return OwnCode.called(element)
                .anyMatch(callee -> CLOCK_CLASSES.contains(callee.owner())
                        || (callee.isStatic() && CLOCKS.contains(callee.name()))
                        || (callee.owner().startsWith("java/") && CLOCKS_OF_OBJECTS.contains(callee.name())));
    }

    private boolean usesTheObject() {
        for (int i = 0; i < value.size(); i++) {
            if (value.get(i) instanceof LoadInstruction
                    && !(i + 1 < value.size()
                            && value.get(i + 1) instanceof FieldInstruction access
                            && isFixed(access))) {
                return true;
            }
        }
        return false;
    }

    private boolean isFixed(FieldInstruction access) {
        return access.opcode() == Opcode.GETFIELD
                && fixed.contains(access.name().stringValue());
    }
}
