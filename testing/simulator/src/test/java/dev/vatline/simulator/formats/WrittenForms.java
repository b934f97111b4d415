package dev.vatline.simulator.formats;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads from compiled code what each class writes: every call to an encoder, with the constants and names in its arguments. */
final class WrittenForms {
    private static final Pattern ENCODER = Pattern.compile("vatline/base/Encoder|vatline/values/CborWriter");
    private static final Pattern BUFFER_WRITE =
            Pattern.compile("java/nio/ByteBuffer\\.put|io/netty/buffer/ByteBuf\\.write");

    private WrittenForms() {}

    /** By outermost class, with one text for each method that writes. The methods' names and order do not count. */
    static Map<String, List<String>> in(Path classes) throws IOException {
        Map<String, List<String>> forms = new TreeMap<>();
        try (Stream<Path> files = Files.walk(classes)) {
            for (Path file :
                    files.filter(each -> each.toString().endsWith(".class")).toList()) {
                ClassModel type = ClassFile.of().parse(file);
                String name = type.thisClass().asInternalName().replaceAll("^dev/vatline/|\\$.*", "");
                type.methods().stream()
                        .map(WrittenForms::of)
                        .filter(form -> !form.isEmpty())
                        .forEach(form -> forms.computeIfAbsent(name, _ -> new ArrayList<>())
                                .add(form));
            }
        }
        forms.values().forEach(Collections::sort);
        return forms;
    }

    static String of(MethodModel method) {
        StringBuilder form = new StringBuilder();
        List<Object> operands = new ArrayList<>();
        ClassDesc last = ConstantDescs.CD_void;
        for (CodeElement element : method.code().map(CodeModel::elementList).orElse(List.of())) {
            switch (element) {
                case ConstantInstruction constant -> operands.add(constant.constantValue());
                case FieldInstruction field -> {
                    operands.add(field.name().stringValue());
                    last = field.typeSymbol();
                }
                case InvokeInstruction call -> {
                    operands.add(
                            call.name().equalsString("choice")
                                    ? constantsOf(last)
                                    : call.name().stringValue());
                    last = call.typeSymbol().returnType();
                    if (writes(call)) {
                        form.append(operands);
                    }
                    if (writes(call) || last.equals(ConstantDescs.CD_void)) {
                        operands.clear();
                    }
                }
                case StoreInstruction _ -> operands.clear();
                default -> {}
            }
        }
        return form.toString();
    }

    private static boolean writes(InvokeInstruction call) {
        String target = call.owner().asInternalName() + "." + call.name().stringValue();
        return !call.name().equalsString("<init>")
                && (ENCODER.matcher(target + call.type().stringValue()).find()
                        || BUFFER_WRITE.matcher(target).lookingAt());
    }

    private static String constantsOf(ClassDesc type) {
        try {
            return type.isClassOrInterface()
                    ? Arrays.toString(Class.forName(type.packageName() + "." + type.displayName())
                            .getEnumConstants())
                    : "choice";
        } catch (ClassNotFoundException missing) {
            throw new AssertionError(missing);
        }
    }
}
