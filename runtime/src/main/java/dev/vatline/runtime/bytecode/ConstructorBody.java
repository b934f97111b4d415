package dev.vatline.runtime.bytecode;

import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.LoadInstruction;
import java.util.List;

/** Tells a constructor's own statements from the initializers that the compiler has put before them, as far as that shows. */
final class ConstructorBody {
    private final int parameterSlots;
    private final int firstLine;
    private final int lastLine;
    private int line;
    private boolean hasUsedAParameter;

    ConstructorBody(MethodModel constructor, CodeModel code) {
        parameterSlots = constructor.methodTypeSymbol().parameterList().stream()
                .mapToInt(type -> TypeKind.from(type).slotSize())
                .sum();
        List<Integer> lines = code.elementStream()
                .filter(LineNumber.class::isInstance)
                .map(number -> ((LineNumber) number).line())
                .toList();
        // One with no parameters may be the compiler's, whose lines span the class. That has none above its first.
        boolean hasOwnLines =
                !lines.isEmpty() && (parameterSlots > 0 || lines.stream().anyMatch(other -> other < lines.getFirst()));
        firstLine = hasOwnLines ? lines.getFirst() : 0;
        lastLine = hasOwnLines ? lines.getLast() : 0;
    }

    /** Takes each statement in turn, and returns whether it is known to be the constructor's own. */
    boolean has(List<CodeElement> statement, boolean followsSuper) {
        for (CodeElement element : statement) {
            if (element instanceof LineNumber number) {
                line = number.line();
            } else if (element instanceof LoadInstruction load && followsSuper) {
                hasUsedAParameter |= load.slot() >= 1 && load.slot() <= parameterSlots;
            }
        }
        return hasUsedAParameter || (line > firstLine && line <= lastLine);
    }
}
