package dev.vatline.runtime.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Follows code into the methods and lambdas of its own class. */
public final class OwnCode {
    /** A method, with its class's internal name and the way in which it is called. */
    public record Callee(String owner, String name, boolean isStatic, boolean isByInterface) {}

    private OwnCode() {}

    /** The code, and then all that it may run in that class. */
    static List<CodeElement> reachedFrom(List<? extends CodeElement> code, ClassModel model) {
        List<CodeElement> reached = new ArrayList<>(code);
        Set<String> followed = new HashSet<>(Set.of(ConstantDescs.INIT_NAME));
        for (int i = 0; i < reached.size(); i++) {
            called(reached.get(i))
                    .filter(callee -> model.thisClass().name().equalsString(callee.owner))
                    .map(Callee::name)
                    .filter(followed::add)
                    .flatMap(name -> model.methods().stream()
                            .filter(method -> method.methodName().equalsString(name)))
                    .flatMap(method -> method.code().stream())
                    .forEach(body -> body.forEach(reached::add));
        }
        return reached;
    }

    /** The methods that an instruction calls, or makes a lambda or a reference of. */
    public static Stream<Callee> called(CodeElement element) {
        return switch (element) {
            case InvokeInstruction call ->
                Stream.of(new Callee(
                        call.owner().asInternalName(),
                        call.name().stringValue(),
                        call.opcode() == Opcode.INVOKESTATIC,
                        call.opcode() == Opcode.INVOKEINTERFACE));
            case InvokeDynamicInstruction lambda ->
                lambda.bootstrapArgs().stream()
                        .flatMap(argument -> argument instanceof DirectMethodHandleDesc method
                                ? Stream.of(calleeOf(method))
                                : Stream.empty());
            default -> Stream.empty();
        };
    }

    public static Callee calleeOf(DirectMethodHandleDesc method) {
        String owner = method.owner().descriptorString();
        return new Callee(
                owner.substring(1, owner.length() - 1),
                method.methodName(),
                method.kind() == DirectMethodHandleDesc.Kind.STATIC,
                method.kind() == DirectMethodHandleDesc.Kind.INTERFACE_VIRTUAL);
    }
}
