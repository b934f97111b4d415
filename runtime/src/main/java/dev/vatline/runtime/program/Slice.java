package dev.vatline.runtime.program;

import dev.vatline.runtime.bytecode.Constructors;
import dev.vatline.runtime.bytecode.StackEffect;
import dev.vatline.runtime.program.CodeReach.Method;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The code that decides how often an instruction runs: its statement, and the earlier ones that may return, or set what it reads. */
final class Slice {
    private final CodeReach code;
    private final Method method;
    private final Class<?> type;

    private Slice(CodeReach code, Method method, Class<?> type) {
        this.code = code;
        this.method = method;
        this.type = type;
    }

    /** Differs between versions if that code does, or a constant or a function that it uses. */
    static String fingerprint(CodeReach code, Method method, int index, Class<?> type) {
        return new Slice(code, method, type).describe(index);
    }

    /** The same for the statements that assign a parameter or its field. Other parameters can come and go. */
    static String ofAssignments(CodeReach code, Method method, int slot, String field) {
        Slice slice = new Slice(code, method, Object.class);
        List<Instruction> assigning = code.flowOf(method).statements().stream()
                .filter(statement -> statement.stream().anyMatch(each -> switch (each) {
                    case StoreInstruction store -> store.slot() == slot;
                    case IncrementInstruction increment -> increment.slot() == slot;
                    case FieldInstruction access ->
                        access.opcode() == Opcode.PUTFIELD && access.name().equalsString(field);
                    default -> false;
                }))
                .flatMap(List::stream)
                .filter(each -> !(each instanceof LoadInstruction || each instanceof StoreInstruction))
                .toList();
        return code.fingerprint(assigning, slice.valuesOf(assigning));
    }

    private String describe(int index) {
        List<List<Instruction>> statements = new ArrayList<>();
        int start = 0;
        for (List<Instruction> statement : code.flowOf(method).statements()) {
            if (start <= index) {
                statements.add(statement);
                start += statements.getLast().size();
            }
        }
        Set<String> needed = new HashSet<>();
        List<Instruction> deciding = new ArrayList<>();
        for (List<Instruction> statement : statements.reversed()) {
            if (deciding.isEmpty()
                    || statement.stream().anyMatch(ReturnInstruction.class::isInstance)
                    || places(statement, true).anyMatch(needed::contains)) {
                places(statement, false).forEach(needed::add);
                deciding.addAll(statement);
            }
        }
        return code.fingerprint(renumbered(deciding), steering(deciding));
    }

    /** One of its own methods whose result is thrown away can steer a statement only through a field or a collection. */
    private List<Method> steering(List<Instruction> statement) {
        List<Instruction> used = new ArrayList<>();
        List<Instruction> ignored = new ArrayList<>();
        for (int i = 0; i < statement.size(); i++) {
            boolean isIgnored = statement.get(i) instanceof InvokeInstruction call
                    && code.ancestry(SourceLines.nameOf(type))
                            .contains(call.owner().asInternalName())
                    && !call.type().stringValue().contains("Ljava/util/")
                    && !call.type().stringValue().contains("[")
                    && i + 1 < statement.size()
                    && Set.of(Opcode.POP, Opcode.POP2)
                            .contains(statement.get(i + 1).opcode());
            (isIgnored ? ignored : used).add(statement.get(i));
        }
        Set<String> read = places(used, false).collect(Collectors.toSet());
        return valuesOf(places(ignored, true).anyMatch(read::contains) ? statement : used);
    }

    /** With its variables numbered in the order of their use, so that other variables make no difference. */
    private static List<Instruction> renumbered(List<Instruction> instructions) {
        Map<Integer, Integer> numbers = new HashMap<>();
        UnaryOperator<Integer> number = slot -> numbers.computeIfAbsent(slot, _ -> numbers.size());
        return instructions.stream()
                .map(each -> switch (each) {
                    case LoadInstruction load -> LoadInstruction.of(load.typeKind(), number.apply(load.slot()));
                    case StoreInstruction store -> StoreInstruction.of(store.typeKind(), number.apply(store.slot()));
                    case IncrementInstruction step ->
                        IncrementInstruction.of(number.apply(step.slot()), step.constant());
                    default -> each;
                })
                .toList();
    }

    /** The constants that a statement reads, and the methods whose results it can use. */
    private List<Method> valuesOf(List<Instruction> statement) {
        return code.calledBy(statement, method, type).stream()
                .filter(callee -> callee.isConstant() || !callee.descriptor().endsWith(")V"))
                .toList();
    }

    /** The variables and fields that a statement uses, or only those that it may change. */
    private Stream<String> places(List<Instruction> statement, boolean isChange) {
        int parameters = StackEffect.slotsOf(
                MethodTypeDesc.ofDescriptor(method.descriptor()).parameterList());
        boolean isStatic = code.modelOf(method).orElseThrow().flags().has(AccessFlag.STATIC);
        int first = isStatic ? 0 : 1;
        Stream<String> variables = statement.stream().flatMap(instruction -> switch (instruction) {
            case StoreInstruction store -> Stream.of("" + store.slot());
            case IncrementInstruction increment -> Stream.of("" + increment.slot());
            case LoadInstruction load
            when isChange
                    ? load.typeKind() == TypeKind.REFERENCE && load.slot() >= first + parameters
                    : load.slot() >= first -> Stream.of("" + load.slot());
            default -> Stream.empty();
        });
        Stream<String> fields = Stream.concat(
                        statement.stream(),
                        code.runBy(code.calledBy(statement, method, type), type).stream()
                                .flatMap(callee -> code.instructions(callee).stream()))
                .flatMap(instruction -> instruction instanceof FieldInstruction access
                                && code.ancestry(SourceLines.nameOf(type))
                                        .contains(access.owner().asInternalName())
                                && (isChange ? Constructors.mayChange(access) : access.opcode() == Opcode.GETFIELD)
                        ? Stream.of(access.name().stringValue())
                        : Stream.empty());
        return Stream.concat(variables, fields);
    }
}
