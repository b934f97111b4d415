package dev.vatline.runtime.program;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.reflect.AccessFlag;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds a program's {@code hashCode} methods that can work as a record's does: by identities for the JDK's tables, and with
 * {@link StableHashes} for the program. Keys whose parts have only identities would otherwise all collide.
 */
final class KeyHashes {
    private static final Pattern KEEPS_NOTHING =
            Pattern.compile("java/.*\\.(hash|hashCode|identityHashCode|valueOf|of|\\w+Bits)");

    private KeyHashes() {}

    /** Whether it is a {@code hashCode} that keeps nothing, and need agree with no other class's. Its class must have no subclass. */
    static boolean mayUseIdentities(ClassModel model, MethodModel method) {
        return method.methodName().equalsString("hashCode")
                && method.methodType().equalsString("()I")
                && !method.flags().has(AccessFlag.STATIC)
                && codeOf(method).allMatch(KeyHashes::keepsNothing)
                && equalsOnlyItsOwnKind(model);
    }

    private static boolean keepsNothing(CodeElement element) {
        return switch (element) {
            case FieldInstruction field -> field.opcode() == Opcode.GETFIELD || field.opcode() == Opcode.GETSTATIC;
            case ArrayStoreInstruction store -> store.typeKind() == TypeKind.REFERENCE;
            case InvokeInstruction call ->
                call.typeSymbol().parameterCount() == 0
                        || KEEPS_NOTHING
                                .matcher(call.owner().asInternalName() + "." + call.name())
                                .matches();
            default -> !(element instanceof InvokeDynamicInstruction);
        };
    }

    private static boolean equalsOnlyItsOwnKind(ClassModel model) {
        String own = model.thisClass().asInternalName();
        return model.methods().stream()
                .filter(method -> method.methodName().equalsString("equals"))
                .flatMap(KeyHashes::codeOf)
                .flatMap(element -> element instanceof TypeCheckInstruction check
                        ? Stream.of(check.type().asInternalName())
                        : Stream.ofNullable(Metering.isOfRecord(element, "equals") ? own : null))
                .distinct()
                .toList()
                .equals(List.of(own));
    }

    private static Stream<CodeElement> codeOf(MethodModel method) {
        return method.code().stream().flatMap(CodeModel::elementStream);
    }
}
