package dev.vatline.runtime.bytecode;

import dev.vatline.api.Durable;
import dev.vatline.api.Migration;
import java.lang.classfile.AnnotationValue;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the migrations of a class to which a field's first value makes no difference. */
final class Migrations {
    private static final List<String> OF_DURABLE = Arrays.stream(Durable.class.getDeclaredMethods())
            .map(Method::getName)
            .toList();

    private Migrations() {}

    /** By form: the fields that its migration is sure to assign before anything can read them. */
    static Map<Integer, Set<String>> overwritten(ClassModel model) {
        Map<Integer, Set<String>> all = new TreeMap<>();
        for (MethodModel method : model.methods()) {
            formOf(method).forEach(form -> method.code().ifPresent(code -> all.put(form, overwrittenBy(code, model))));
        }
        return all;
    }

    private static Stream<Integer> formOf(MethodModel method) {
        return method.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
                .flatMap(attribute -> attribute.annotations().stream())
                .filter(annotation -> annotation.className().equalsString(Migration.class.descriptorString()))
                .map(annotation -> ((AnnotationValue.OfInt)
                                annotation.elements().getFirst().value())
                        .intValue());
    }

    private static Set<String> overwrittenBy(CodeModel code, ClassModel model) {
        Set<String> overwritten = new TreeSet<>();
        Set<String> read = new HashSet<>();
        for (List<CodeElement> statement : Constructors.statements(code)) {
            List<Instruction> instructions = Constructors.instructionsIn(statement);
            String assigned = !instructions.isEmpty()
                            && isThis(instructions.getFirst())
                            && statement.getLast() instanceof FieldInstruction access
                            && access.opcode() == Opcode.PUTFIELD
                    ? access.name().stringValue()
                    : null;
            List<Instruction> value = instructions.subList(assigned == null ? 0 : 1, instructions.size());
            List<CodeElement> reached = OwnCode.reachedFrom(value, model);
            if (passesThis(value) && reached.stream().anyMatch(element -> callsUnseenCode(element, model))) {
                break;
            }
            for (CodeElement element : reached) {
                if (element instanceof FieldInstruction access && access.opcode() == Opcode.GETFIELD) {
                    read.add(access.name().stringValue());
                }
            }
            if (assigned != null && !read.contains(assigned)) {
                overwritten.add(assigned);
            }
        }
        return overwritten;
    }

    private static boolean passesThis(List<Instruction> instructions) {
        return IntStream.range(0, instructions.size() - 1)
                .anyMatch(i -> isThis(instructions.get(i))
                        && !(instructions.get(i + 1) instanceof FieldInstruction access
                                && access.opcode() == Opcode.GETFIELD));
    }

    /** The program's other classes could read any field of an object that they are handed. */
    private static boolean callsUnseenCode(CodeElement element, ClassModel model) {
        if (!(element instanceof InvokeInstruction call)) {
            return false;
        }
        return call.owner().equals(model.thisClass())
                ? !OF_DURABLE.contains(call.name().stringValue())
                        && model.methods().stream()
                                .noneMatch(method -> method.methodName().equals(call.name()))
                : !call.owner().asInternalName().matches("(java|dev/vatline/api)/.*");
    }

    private static boolean isThis(CodeElement instruction) {
        return instruction instanceof LoadInstruction load && load.slot() == 0;
    }
}
