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
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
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
 * start of every constructor, so an initializer is a statement there that sets one field and uses no parameter.
 */
final class Constructors {
    /** One field's initializer: the code that leaves its value on top of the stack. */
    record Initializer(FieldInstruction assignment, List<CodeElement> value) {
        private boolean readsItsField() {
            return value.stream()
                    .anyMatch(element -> element instanceof FieldInstruction access
                            && access.name().equals(assignment.name()));
        }

        private List<String> instructions() {
            return value.stream()
                    .filter(Instruction.class::isInstance)
                    .map(Object::toString)
                    .toList();
        }
    }

    /** What a constructor can fill after it was assigned. */
    private static final Pattern CONTAINER =
            Pattern.compile("\\[.*|Ldev/vatline/api/Table;|Ljava/util/\\w*(Collection|List|Set|Map|Queue|Deque);");

    private final ClassModel model;
    private final List<Map<String, Initializer>> ofEachConstructor = new ArrayList<>();
    private final Map<String, Initializer> initializers = new TreeMap<>();
    private final Set<String> constructed = new TreeSet<>();
    private final Set<String> setInABody = new HashSet<>();
    private final Set<String> setOutsideABody = new HashSet<>();
    private final Set<String> mayBeStatements = new HashSet<>();
    private final Set<String> outOfOrder = new HashSet<>();
    private final Set<String> followed = new HashSet<>();

    Constructors(ClassModel model) {
        this.model = model;
        for (MethodModel method : model.methods()) {
            if (method.methodName().equalsString(ConstantDescs.INIT_NAME)) {
                method.code().ifPresent(code -> read(code, new ConstructorBody(method, code, model)));
            }
        }
        ofEachConstructor.forEach(initializers::putAll);
        Map.copyOf(initializers).forEach((field, initializer) -> {
            if (!isInEveryConstructor(field, initializer)
                    || (constructed.contains(field) && (initializer.readsItsField() || setInABody.contains(field)))) {
                constructed.add(field);
                initializers.remove(field);
            }
        });
    }

    private boolean isInEveryConstructor(String field, Initializer initializer) {
        return ofEachConstructor.stream()
                .map(found -> found.get(field))
                .allMatch(other -> other != null && other.instructions().equals(initializer.instructions()));
    }

    /** By the field's name. A constructor may go on to change one of these, which is then {@link #constructed} too. */
    Map<String, Initializer> initializers() {
        return initializers;
    }

    /** The fields that are set or filled in any other way, so that only a constructor could say what they start as. */
    Set<String> constructed() {
        return constructed;
    }

    /** The fields that a constructor changes, and whose initializer may really be its own first statement. */
    List<String> unclear() {
        return initializers.keySet().stream()
                .filter(field -> constructed.contains(field) && !setOutsideABody.contains(field))
                .toList();
    }

    /** Those of the {@link #initializers} that may have been written as statements, in a constructor or a block. */
    Map<String, Initializer> statements() {
        Map<String, Initializer> found = new TreeMap<>(initializers);
        found.keySet()
                .removeIf(field -> !outOfOrder.contains(field)
                        && (setOutsideABody.contains(field) || !mayBeStatements.contains(field)));
        return found;
    }

    /** Whether what stands for the field's initializer is known to be a constructor's own statement. */
    boolean isSetInABody(String field) {
        return setInABody.contains(field);
    }

    private void read(CodeModel code, ConstructorBody body) {
        Map<String, Initializer> found = new HashMap<>();
        List<String> declared = model.fields().stream()
                .map(field -> field.fieldName().stringValue())
                .toList();
        int furthest = 0;
        boolean callsSuper = false;
        for (List<CodeElement> statement : statements(code)) {
            ConstructorBody.Place place = body.placeOf(statement, callsSuper);
            callsSuper |= statement.stream()
                    .filter(Instruction.class::isInstance)
                    .reduce((_, last) -> last)
                    .filter(this::isSuperCall)
                    .isPresent();
            Initializer initializer = callsSuper ? asInitializer(statement) : null;
            if (initializer == null
                    || found.putIfAbsent(initializer.assignment().name().stringValue(), initializer) != null) {
                statement.forEach(this::noteEffects);
                continue;
            }
            String field = initializer.assignment().name().stringValue();
            switch (place) {
                case INSIDE -> {
                    setInABody.add(field);
                    mayBeStatements.add(field);
                }
                case UNCLEAR -> mayBeStatements.add(field);
                case OUTSIDE -> setOutsideABody.add(field);
                case AS_IF_OUTSIDE -> {}
            }
            // Initializers run in the order of their fields.
            if (declared.indexOf(field) < furthest) {
                outOfOrder.add(field);
            }
            furthest = Math.max(furthest, declared.indexOf(field));
        }
        if (callsSuper) {
            ofEachConstructor.add(found);
        }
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
        List<CodeElement> instructions =
                statement.stream().filter(Instruction.class::isInstance).toList();
        if (instructions.size() < 3
                || !(instructions.getFirst() instanceof LoadInstruction)
                || !(statement.getLast() instanceof FieldInstruction assignment)
                || assignment.opcode() != Opcode.PUTFIELD
                || !assignment.owner().equals(model.thisClass())
                || model.fields().stream().noneMatch(field -> field.fieldName().equals(assignment.name()))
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

    static boolean mayChange(FieldInstruction access) {
        return access.opcode() == Opcode.PUTFIELD
                || (access.opcode() == Opcode.GETFIELD
                        && CONTAINER.matcher(access.type().stringValue()).matches());
    }

    private void noteEffects(CodeElement element) {
        switch (element) {
            case FieldInstruction access
            when access.owner().equals(model.thisClass()) && mayChange(access) ->
                constructed.add(access.name().stringValue());
            case InvokeInstruction call
            when call.owner().equals(model.thisClass()) -> follow(call.name().stringValue());
            case InvokeDynamicInstruction lambda -> {
                for (ConstantDesc argument : lambda.bootstrapArgs()) {
                    if (argument instanceof DirectMethodHandleDesc body
                            && body.owner().equals(model.thisClass().asSymbol())) {
                        follow(body.methodName());
                    }
                }
            }
            default -> {}
        }
    }

    private void follow(String methodName) {
        if (!methodName.equals(ConstantDescs.INIT_NAME) && followed.add(methodName)) {
            model.methods().stream()
                    .filter(method -> method.methodName().equalsString(methodName))
                    .flatMap(method -> method.code().stream())
                    .forEach(code -> code.forEach(this::noteEffects));
        }
    }
}
