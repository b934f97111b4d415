package dev.vatline.runtime.program;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One element of a method's code. It prints as its class and line. */
record Site(ClassModel type, MethodModel method, List<CodeElement> code, int index) {
    static Stream<Site> all(ClassModel type, MethodModel method) {
        List<CodeElement> code = method.code().map(CodeModel::elementList).orElse(List.of());
        return IntStream.range(0, code.size()).mapToObj(index -> new Site(type, method, code, index));
    }

    /** A class with its source file, and with a line unless that is zero. */
    static String show(ClassModel type, int line) {
        String name = type.thisClass().asInternalName().replace('/', '.');
        return type.findAttribute(Attributes.sourceFile())
                .map(source -> name + " (" + source.sourceFile().stringValue() + (line > 0 ? ":" + line : "") + ")")
                .orElse(line > 0 ? name + " (line " + line + ")" : name);
    }

    CodeElement element() {
        return code.get(index);
    }

    /** The fields and methods that this uses, or makes a lambda of. */
    Stream<MemberRefEntry> members() {
        return switch (element()) {
            case InvokeInstruction call -> Stream.of(call.method());
            case FieldInstruction access -> Stream.of(access.field());
            case InvokeDynamicInstruction lambda ->
                lambda.invokedynamic().bootstrap().arguments().stream()
                        .flatMap(each -> each instanceof MethodHandleEntry handle
                                ? Stream.of(handle.reference())
                                : Stream.empty());
            default -> Stream.empty();
        };
    }

    Site at(int other) {
        return new Site(type, method, code, other);
    }

    boolean isIn(String methodName) {
        return method.methodName().equalsString(methodName);
    }

    /** The line that this is on, or else the next one in the method. Zero if the compiler recorded none. */
    int line() {
        return IntStream.concat(
                        IntStream.iterate(index, at -> at >= 0, at -> at - 1), IntStream.range(index, code.size()))
                .map(at -> code.get(at) instanceof LineNumber number ? number.line() : 0)
                .filter(line -> line > 0)
                .findFirst()
                .orElse(0);
    }

    @Override
    public String toString() {
        int line = line();
        return show(type, line) + (line > 0 ? "" : ", in " + method.methodName().stringValue());
    }
}
