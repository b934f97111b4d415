package dev.vatline.runtime.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.constant.ConstantDescs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How a class's constructors give its fields their first values. A compiler copies each field's initializer to the
 * start of every constructor, where it looks like any other assignment, so only what it does is judged.
 */
public final class Constructors {
    /** One field's initializer: the code that leaves its value on top of the stack. */
    record Initializer(FieldInstruction assignment, List<CodeElement> value) {
        /** Without the first instruction, which loads the object whose field is set. */
        List<Instruction> operands() {
            return instructionsIn(value).stream().skip(1).toList();
        }
    }

    /** What a constructor can fill after it was assigned. */
    private static final Pattern CONTAINER =
            Pattern.compile("\\[.*|Ldev/vatline/api/Table;|Ljava/util/\\w*(Collection|List|Set|Map|Queue|Deque);");

    private final ClassModel model;
    private final List<Assignments> ofEachConstructor = new ArrayList<>();
    private final Map<String, Initializer> constants = new TreeMap<>();
    private final Set<String> constructed = new TreeSet<>();
    private final Set<String> variable = new TreeSet<>();

    /**
     * What one constructor assigns.
     *
     * @param alone the fields whose first assignment needs no parameter or variable
     * @param early the fields that it assigns before it has used any parameter
     */
    private record Assignments(Map<String, Initializer> alone, Set<String> early) {}

    public Constructors(ClassModel model) {
        this.model = model;
        for (MethodModel method : model.methods()) {
            if (method.methodName().equalsString(ConstantDescs.INIT_NAME)) {
                method.code().ifPresent(code -> read(method, code));
            }
        }
        ofEachConstructor.forEach(each -> variable.addAll(each.early));
        ofEachConstructor.forEach(each -> variable.retainAll(each.early));
        Map<String, Initializer> alone = new HashMap<>();
        ofEachConstructor.forEach(each -> alone.putAll(each.alone));
        alone.forEach((field, initializer) -> {
            if (!isInEveryConstructor(field, initializer)) {
                constructed.add(field);
                noteEffects(initializer.value());
            } else if (new Dependence(model, initializer, alone.keySet()).dependsOnWhen()) {
                variable.add(field);
                noteEffects(initializer.value());
            } else {
                constants.put(field, initializer);
                variable.remove(field);
            }
        });
    }

    private boolean isInEveryConstructor(String field, Initializer initializer) {
        return ofEachConstructor.stream()
                .map(each -> each.alone.get(field))
                .allMatch(other -> other != null && describe(other).equals(describe(initializer)));
    }

    private static List<String> describe(Initializer initializer) {
        return initializer.operands().stream().map(Object::toString).toList();
    }

    /** The instructions that give a field its first value, or none. */
    public List<Instruction> initializerOf(String field) {
        Initializer initializer = constants.get(field);
        return initializer == null ? List.of() : initializer.operands();
    }

    public static List<Instruction> instructionsIn(List<CodeElement> code) {
        return code.stream()
                .filter(Instruction.class::isInstance)
                .map(Instruction.class::cast)
                .toList();
    }

    /**
     * The first assignments that give the same whenever they run, by the field's name. A constructor may go on to change
     * one of these fields, which is then {@link #constructed} too.
     */
    Map<String, Initializer> constants() {
        return constants;
    }

    /** The fields whose first assignment is not among those, and may have been written as an initializer. */
    Set<String> variable() {
        return variable;
    }

    /** The fields that a constructor sets or fills in any other way. */
    Set<String> constructed() {
        return constructed;
    }

    private void read(MethodModel constructor, CodeModel code) {
        int parameterSlots = StackEffect.slotsOf(constructor.methodTypeSymbol().parameterList());
        Assignments found = new Assignments(new HashMap<>(), new HashSet<>());
        Set<String> assigned = new HashSet<>();
        boolean callsSuper = false;
        boolean hasUsedAParameter = false;
        for (List<CodeElement> statement : statements(code)) {
            Initializer initializer = callsSuper ? asInitializer(statement) : null;
            if (initializer == null
                    || assigned.contains(initializer.assignment().name().stringValue())) {
                noteEffects(statement);
            } else {
                found.alone.put(initializer.assignment().name().stringValue(), initializer);
            }
            for (CodeElement element : callsSuper ? statement : List.<CodeElement>of()) {
                if (element instanceof LoadInstruction load) {
                    hasUsedAParameter |= load.slot() >= 1 && load.slot() <= parameterSlots;
                } else if (element instanceof FieldInstruction access && setsOwnField(access)) {
                    assigned.add(access.name().stringValue());
                    if (!hasUsedAParameter) {
                        found.early.add(access.name().stringValue());
                    }
                }
            }
            callsSuper |= !statement.isEmpty() && isSuperCall(statement.getLast());
        }
        if (callsSuper) {
            ofEachConstructor.add(found);
        }
    }

    private boolean setsOwnField(FieldInstruction access) {
        return access.opcode() == Opcode.PUTFIELD
                && access.owner().equals(model.thisClass())
                && model.fields().stream().anyMatch(field -> field.fieldName().equals(access.name()));
    }

    private boolean isSuperCall(CodeElement element) {
        return element instanceof InvokeInstruction call
                && call.name().equalsString(ConstantDescs.INIT_NAME)
                && model.superclass().filter(call.owner()::equals).isPresent();
    }

    /** Cuts code wherever the stack is empty and no jump passes. From a switch, a return or a throw on, it is all one. */
    static List<List<CodeElement>> statements(CodeModel code) {
        List<List<CodeElement>> statements = new ArrayList<>();
        List<CodeElement> statement = new ArrayList<>();
        Map<Label, Integer> depthAtJumps = new HashMap<>();
        boolean isStraight = true;
        int depth = 0;
        for (CodeElement element : code) {
            if (element instanceof LabelTarget target) {
                depth = Objects.requireNonNullElse(depthAtJumps.remove(target.label()), depth);
            } else if (element instanceof Instruction instruction) {
                StackEffect effect = StackEffect.of(instruction);
                depth += effect.left() - effect.taken();
                if (instruction instanceof BranchInstruction branch) {
                    depthAtJumps.put(branch.target(), depth);
                }
                isStraight &= !(instruction instanceof ReturnInstruction
                        || instruction instanceof ThrowInstruction
                        || instruction instanceof TableSwitchInstruction
                        || instruction instanceof LookupSwitchInstruction);
            } else if (!(element instanceof LineNumber)) {
                continue;
            }
            statement.add(element);
            if (isStraight && depth == 0 && depthAtJumps.isEmpty() && !(element instanceof LineNumber)) {
                statements.add(statement);
                statement = new ArrayList<>();
            }
        }
        statements.add(statement);
        return statements;
    }

    private @Nullable Initializer asInitializer(List<CodeElement> statement) {
        List<Instruction> instructions = instructionsIn(statement);
        if (instructions.size() < 3
                || !(instructions.getFirst() instanceof LoadInstruction)
                || !(statement.getLast() instanceof FieldInstruction assignment)
                || !setsOwnField(assignment)
                || !instructions.subList(0, instructions.size() - 1).stream().allMatch(Constructors::standsAlone)) {
            return null;
        }
        return new Initializer(assignment, statement.subList(0, statement.size() - 1));
    }

    /** Whether it needs no parameter or variable, and sets no field. */
    private static boolean standsAlone(CodeElement instruction) {
        return switch (instruction) {
            case LoadInstruction load -> load.slot() == 0;
            case StoreInstruction _, IncrementInstruction _ -> false;
            case FieldInstruction access -> access.opcode() != Opcode.PUTFIELD;
            default -> true;
        };
    }

    public static boolean mayChange(FieldInstruction access) {
        return access.opcode() == Opcode.PUTFIELD
                || (access.opcode() == Opcode.GETFIELD
                        && CONTAINER.matcher(access.type().stringValue()).matches());
    }

    private void noteEffects(List<CodeElement> code) {
        for (CodeElement element : OwnCode.reachedFrom(code, model)) {
            if (element instanceof FieldInstruction access
                    && access.owner().equals(model.thisClass())
                    && mayChange(access)) {
                constructed.add(access.name().stringValue());
            }
        }
    }
}
