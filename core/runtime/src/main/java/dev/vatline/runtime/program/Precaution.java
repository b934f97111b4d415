package dev.vatline.runtime.program;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_float;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A method of {@link Forecast} or of {@link Guards} that must be called before a JDK call.
 *
 * @param operands which of the call's operands it takes. The receiver is the first, except in a constructor
 */
record Precaution(String check, List<Integer> operands) {
    private static final ClassDesc CHARACTERS = ClassDesc.of(CharSequence.class.getName());

    private static final Set<String> GENERAL_TYPES =
            AllowList.words("java/", "io/Serializable lang/Cloneable lang/Iterable lang/Object");

    static List<ClassDesc> operandTypes(InvokeInstruction call) {
        List<ClassDesc> types = new ArrayList<>(call.typeSymbol().parameterList());
        if (call.opcode() != Opcode.INVOKESTATIC && !call.name().equalsString("<init>")) {
            types.addFirst(call.owner().asSymbol());
        }
        return types;
    }

    static List<Precaution> before(InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        List<ClassDesc> types = operandTypes(call);
        if (!owner.startsWith("java/") || types.isEmpty()) {
            return List.of();
        }
        String name = call.name().stringValue();
        int last = types.size() - 1;
        String simpleOwner = owner.substring(owner.lastIndexOf('/') + 1).replace("StringBuffer", "StringBuilder");
        return switch (simpleOwner + "." + name) {
            case "String.format", "String.formatted" -> one("format", last - 1, last);
            case "String.valueOf",
                    "StringBuilder.append",
                    "StringBuilder.insert",
                    "Appendable.append",
                    "AssertionError.<init>" ->
                types.get(last).equals(CD_Object) || types.get(last).equals(CHARACTERS)
                        ? one("print", last)
                        : List.of();
            case "StringJoiner.merge" -> one("print", 1);
            case "String.contains",
                    "String.indexOf",
                    "String.lastIndexOf",
                    "StringBuilder.indexOf",
                    "StringBuilder.lastIndexOf" -> types.get(1).isPrimitive() ? List.of() : one("search", 0, 1);
            case "DateTimeFormatterBuilder.append", "DateTimeFormatterBuilder.appendOptional" -> one("compose", 1);
            case "Matcher.appendReplacement" -> one("expand", 0, 2);
            case "BitSet.<init>", "BitSet.set", "BitSet.flip" ->
                each(
                        "bit",
                        IntStream.rangeClosed(0, last)
                                .filter(index -> types.get(index).equals(CD_int)));
            case "HexFormat.formatHex" ->
                types.get(last).isArray() ? one("hex", 0, last) : one("hex", 0, last - 1, last);
            case "Arrays.toString", "Arrays.deepToString" -> one("printArray", 0);
            case "Arrays.copyOfRange" -> one("copyRange", 1, 2);
            case "ByteArrayOutputStream.<init>",
                    "SecureRandom.generateSeed",
                    "SecureRandom.getSeed",
                    "StringWriter.<init>" -> types.get(last).equals(CD_int) ? one("bytes", last) : List.of();
            case "ByteArrayInputStream.<init>" -> last == 2 ? one("window", 0, 1, 2) : List.of();
            case "BufferedReader.<init>" -> last == 1 ? one("characters", last) : List.of();
            case "BufferedReader.mark", "Reader.mark" -> one("readAhead", 0, last);
            case "OutputStreamWriter.write", "Writer.write" ->
                last == 3 && !types.get(1).isArray() ? one("characters", last) : List.of();
            case "HashMap.<init>", "HashSet.<init>", "LinkedHashMap.<init>", "LinkedHashSet.<init>" ->
                types.contains(CD_float) ? one("loadFactor", 1) : List.of();

            default -> name.equals("toString") && canHoldOthers(owner) ? one("print", 0) : List.of();
        };
    }

    /** Writes the calls to these methods of {@code home}, and leaves the call's own operands on the stack. */
    static void take(List<Precaution> precautions, ClassDesc home, InvokeInstruction call, CodeBuilder out) {
        if (precautions.isEmpty()) {
            return;
        }
        List<ClassDesc> types = operandTypes(call);
        int[] slots = Operands.store(types, out);
        for (Precaution precaution : precautions) {
            List<ClassDesc> parameters = new ArrayList<>();
            for (int operand : precaution.operands) {
                ClassDesc type = types.get(operand);
                out.loadLocal(TypeKind.from(type), slots[operand]);
                parameters.add(type.isPrimitive() ? type : CD_Object);
            }
            out.invokestatic(home, precaution.check, MethodTypeDesc.of(CD_void, parameters));
        }
        Operands.load(types, slots, out);
    }

    private static boolean canHoldOthers(String type) {
        return type.startsWith("java/util/") || GENERAL_TYPES.contains(type);
    }

    private static List<Precaution> one(String forecast, Integer... operands) {
        return List.of(new Precaution(forecast, List.of(operands)));
    }

    private static List<Precaution> each(String forecast, IntStream operands) {
        return operands.mapToObj(operand -> new Precaution(forecast, List.of(operand)))
                .toList();
    }
}
