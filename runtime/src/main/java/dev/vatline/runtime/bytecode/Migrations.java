package dev.vatline.runtime.bytecode;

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
import java.lang.classfile.instruction.LoadInstruction;
import java.util.List;
import java.util.stream.Stream;

/** Finds the migrations of a class to which a field's first value makes no difference. */
final class Migrations {
    private Migrations() {}

    /** The forms whose migrations are sure to assign the field before anything can read it. */
    static List<Integer> overwriting(String field, ClassModel model) {
        return model.methods().stream()
                .filter(method ->
                        method.code().filter(code -> overwrites(code, field)).isPresent())
                .flatMap(Migrations::formOf)
                .toList();
    }

    private static Stream<Integer> formOf(MethodModel method) {
        return method.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
                .flatMap(attribute -> attribute.annotations().stream())
                .filter(annotation -> annotation.className().equalsString(Migration.class.descriptorString()))
                .map(annotation -> ((AnnotationValue.OfInt)
                                annotation.elements().getFirst().value())
                        .intValue());
    }

    private static boolean overwrites(CodeModel code, String field) {
        for (List<CodeElement> statement : Constructors.statements(code)) {
            List<CodeElement> instructions =
                    statement.stream().filter(Instruction.class::isInstance).toList();
            boolean isAssignment = !instructions.isEmpty()
                    && isThis(instructions.getFirst())
                    && statement.getLast() instanceof FieldInstruction access
                    && access.opcode() == Opcode.PUTFIELD;
            if (mayRead(instructions.subList(isAssignment ? 1 : 0, instructions.size()), field)) {
                return false;
            } else if (isAssignment
                    && ((FieldInstruction) statement.getLast()).name().equalsString(field)) {
                return true;
            }
        }
        return false;
    }

    /** Whoever is handed the object may read it too. */
    private static boolean mayRead(List<CodeElement> instructions, String field) {
        boolean holdsThis = false;
        for (CodeElement instruction : instructions) {
            if ((instruction instanceof FieldInstruction access && access.opcode() == Opcode.GETFIELD)
                    ? access.name().equalsString(field)
                    : holdsThis) {
                return true;
            }
            holdsThis = isThis(instruction);
        }
        return false;
    }

    private static boolean isThis(CodeElement instruction) {
        return instruction instanceof LoadInstruction load && load.slot() == 0;
    }
}
