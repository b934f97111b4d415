package dev.vatline.runtime.program;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.util.Map;
import java.util.Objects;
import java.util.stream.StreamSupport;

/**
 * Makes each new {@code HashMap} and {@code HashSet} a linked one. Enums, currencies and the records that contain them
 * hash differently in each process, so the order of iteration would depend on the node.
 */
final class InsertionOrder {
    private static final Map<String, ClassDesc> LINKED = Map.of(
            "java/util/HashMap", ClassDesc.of("java.util.LinkedHashMap"),
            "java/util/HashSet", ClassDesc.of("java.util.LinkedHashSet"));

    private InsertionOrder() {}

    /** A subclass of either is left alone, since its call of {@code super} looks like any other constructor's. */
    static ClassModel keep(ClassModel model, ClassFile files) {
        boolean makesAny = StreamSupport.stream(model.constantPool().spliterator(), false)
                .anyMatch(entry -> entry instanceof ClassEntry type && isHashed(type));
        if (!makesAny || model.superclass().filter(InsertionOrder::isHashed).isPresent()) {
            return model;
        }
        return files.parse(
                files.transformClass(model, ClassTransform.transformingMethodBodies(InsertionOrder::rewrite)));
    }

    private static void rewrite(CodeBuilder out, CodeElement element) {
        switch (element) {
            case NewObjectInstruction made when isHashed(made.className()) -> out.new_(linked(made.className()));
            case InvokeInstruction call
            when isHashed(call.owner()) && call.name().equalsString("<init>") ->
                out.invokespecial(linked(call.owner()), "<init>", call.typeSymbol());
            case InvokeInstruction call
            when isHashed(call.owner()) && call.name().stringValue().startsWith("newHash") -> {
                ClassDesc type = linked(call.owner());
                out.invokestatic(
                        type, "new" + type.displayName(), call.typeSymbol().changeReturnType(type));
            }
            default -> out.with(element);
        }
    }

    private static boolean isHashed(ClassEntry type) {
        return LINKED.containsKey(type.asInternalName());
    }

    private static ClassDesc linked(ClassEntry type) {
        return Objects.requireNonNull(LINKED.get(type.asInternalName()));
    }
}
