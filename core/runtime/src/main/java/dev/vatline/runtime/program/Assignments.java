package dev.vatline.runtime.program;

import dev.vatline.runtime.program.CodeReach.Method;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.util.List;

/** The statements of a record's constructor that assign one parameter or its field. */
final class Assignments {
    private Assignments() {}

    /** Differs between versions if they do, or a constant or a function that they use. Other parameters can come and go. */
    static String fingerprint(CodeReach code, Method method, int slot, String field) {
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
        List<Method> used = code.calledBy(assigning, method, Object.class).stream()
                .filter(callee -> callee.isConstant() || !callee.descriptor().endsWith(")V"))
                .toList();
        return code.fingerprint(assigning, used);
    }
}
