package dev.vatline.runtime.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.List;

/** Tells a constructor's own statements from the initializers that the compiler has put before them, as far as that shows. */
final class ConstructorBody {
    /** Where a statement was written. */
    enum Place {
        OUTSIDE,
        INSIDE,
        /** It may be either, since the class has a constructor or a block there. */
        UNCLEAR,
        /** As far as can be seen, the constructor is the compiler's and has only fields' initializers. */
        AS_IF_OUTSIDE
    }

    private final int parameterSlots;
    private final boolean isWritten;
    private final boolean hasAClosingLine;
    private final int firstLine;
    private final int lastLine;
    private int line;
    private boolean hasUsedAParameter;

    ConstructorBody(MethodModel constructor, CodeModel code, ClassModel owner) {
        parameterSlots = constructor.methodTypeSymbol().parameterList().stream()
                .mapToInt(type -> TypeKind.from(type).slotSize())
                .sum();
        List<Integer> lines = code.elementStream()
                .filter(LineNumber.class::isInstance)
                .map(number -> ((LineNumber) number).line())
                .toList();
        firstLine = lines.isEmpty() ? 0 : lines.getFirst();
        lastLine = lines.isEmpty() ? 0 : lines.getLast();
        // The compiler's own constructor has lines that span the class, and none above its first.
        isWritten = !isLikeTheCompilers(constructor, owner) || lines.stream().anyMatch(other -> other < firstLine);
        List<CodeElement> steps = code.elementStream()
                .filter(element -> element instanceof Instruction || element instanceof LineNumber)
                .toList();
        hasAClosingLine = steps.size() > 1
                && steps.get(steps.size() - 2) instanceof LineNumber
                && lines.indexOf(lastLine) == lines.size() - 1;
    }

    /** That is a class's only one, has no parameters, and is as public as the class. A protected class counts as public. */
    private static boolean isLikeTheCompilers(MethodModel constructor, ClassModel owner) {
        boolean isPublic = constructor.flags().has(AccessFlag.PUBLIC)
                || constructor.flags().has(AccessFlag.PROTECTED);
        return constructor.methodTypeSymbol().parameterCount() == 0
                && isPublic == owner.flags().has(AccessFlag.PUBLIC)
                && owner.methods().stream()
                                .filter(method -> method.methodName().equalsString(ConstantDescs.INIT_NAME))
                                .count()
                        == 1;
    }

    /** Takes each statement in turn, and says whether it is the constructor's own. */
    Place placeOf(List<CodeElement> statement, boolean followsSuper) {
        for (CodeElement element : statement) {
            if (element instanceof LineNumber number) {
                line = number.line();
            } else if (element instanceof LoadInstruction load && followsSuper) {
                hasUsedAParameter |= load.slot() >= 1 && load.slot() <= parameterSlots;
            }
        }
        if (hasUsedAParameter || (isWritten && line > firstLine && line < lastLine)) {
            return Place.INSIDE;
        }
        if (line < firstLine || line > lastLine) {
            return Place.OUTSIDE;
        }
        return isWritten || hasAClosingLine ? Place.UNCLEAR : Place.AS_IF_OUTSIDE;
    }
}
