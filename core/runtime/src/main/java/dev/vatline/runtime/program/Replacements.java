package dev.vatline.runtime.program;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_Set;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Each public method of {@link Texts}, {@link Streams} and {@link OrderedCollections} is called in place of the JDK's
 * method with the same name, whose receiver, if it has one, is the first parameter.
 */
final class Replacements {
    private static final Set<String> REPLACED_CLASSES = AllowList.words("java/", """
            lang/String util/Map util/Set util/regex/Matcher util/stream/Collectors util/stream/StreamSupport
            """);

    /** By name and descriptor. */
    private static final Map<String, ClassDesc> HOMES = Stream.of(Texts.class, Streams.class, OrderedCollections.class)
            .flatMap(home -> Stream.of(home.getDeclaredMethods()))
            .filter(method -> Modifier.isPublic(method.getModifiers()))
            .collect(Collectors.toUnmodifiableMap(
                    method -> method.getName()
                            + MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                                    .descriptorString(),
                    method -> ClassDesc.of(method.getDeclaringClass().getName())));

    private Replacements() {}

    /** Writes a call to the replacement, or returns false if there is none. */
    static boolean replace(InvokeInstruction call, CodeBuilder out) {
        if (!REPLACED_CLASSES.contains(call.owner().asInternalName())) {
            return false;
        }
        String name = call.name().stringValue();
        if (name.equals("of")) {
            replaceFactory(call.typeSymbol(), out);
            return true;
        }
        MethodTypeDesc type = MethodTypeDesc.of(call.typeSymbol().returnType(), Precaution.operandTypes(call));
        ClassDesc home = HOMES.get(name + type.descriptorString());
        if (home != null) {
            out.invokestatic(home, name, type);
        }
        return home != null;
    }

    /** {@code Set.of} and {@code Map.of} have a form for each number of items, and their replacements take an array. */
    private static void replaceFactory(MethodTypeDesc type, CodeBuilder out) {
        ClassDesc array = CD_Object.arrayType();
        if (!type.parameterList().equals(List.of(array))) {
            int[] slots = Operands.store(type.parameterList(), out);
            out.loadConstant(slots.length).anewarray(CD_Object);
            for (int i = 0; i < slots.length; i++) {
                out.dup().loadConstant(i).aload(slots[i]).aastore();
            }
        }
        out.invokestatic(
                ClassDesc.of(OrderedCollections.class.getName()),
                type.returnType().equals(CD_Set) ? "setOf" : "mapOf",
                MethodTypeDesc.of(type.returnType(), array));
    }
}
