package dev.vatline.runtime.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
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
final class OwnCode {
    private OwnCode() {}

    /** The code, and then all that it may run in that class. */
    static List<CodeElement> reachedFrom(List<CodeElement> code, ClassModel model) {
        List<CodeElement> reached = new ArrayList<>(code);
        Set<String> followed = new HashSet<>(Set.of(ConstantDescs.INIT_NAME));
        for (int i = 0; i < reached.size(); i++) {
            called(reached.get(i), model)
                    .filter(followed::add)
                    .flatMap(name -> model.methods().stream()
                            .filter(method -> method.methodName().equalsString(name)))
                    .flatMap(method -> method.code().stream())
                    .forEach(body -> body.forEach(reached::add));
        }
        return reached;
    }

    private static Stream<String> called(CodeElement element, ClassModel model) {
        return switch (element) {
            case InvokeInstruction call
            when call.owner().equals(model.thisClass()) -> Stream.of(call.name().stringValue());
            case InvokeDynamicInstruction lambda ->
                lambda.bootstrapArgs().stream()
                        .flatMap(argument -> argument instanceof DirectMethodHandleDesc body
                                        && body.owner().equals(model.thisClass().asSymbol())
                                ? Stream.of(body.methodName())
                                : Stream.empty());
            default -> Stream.empty();
        };
    }
}
