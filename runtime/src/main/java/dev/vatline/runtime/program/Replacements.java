package dev.vatline.runtime.program;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Modifier;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Each public method of {@link Texts} and {@link Streams} is called in place of the JDK's method with the same name,
 * whose receiver, if it has one, is the first parameter.
 */
final class Replacements {
    private static final Set<String> REPLACED_CLASSES = AllowList.words("java/", """
            lang/String util/regex/Matcher util/stream/Collectors util/stream/StreamSupport
            """);

    /** By name and descriptor. */
    private static final Map<String, ClassDesc> HOMES = Stream.of(Texts.class, Streams.class)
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
        MethodTypeDesc type = MethodTypeDesc.of(call.typeSymbol().returnType(), Precaution.operandTypes(call));
        ClassDesc home = HOMES.get(name + type.descriptorString());
        if (home != null) {
            out.invokestatic(home, name, type);
        }
        return home != null;
    }
}
