package dev.vatline.runtime.program;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_float;
import static java.lang.constant.ConstantDescs.CD_int;

import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A method of {@link Forecast} that must be called before a JDK call.
 *
 * @param operands which of the call's operands it takes. The receiver is the first, except in a constructor
 */
record Precaution(String forecast, List<Integer> operands) {
    private static final ClassDesc CHARACTERS = ClassDesc.of(CharSequence.class.getName());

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
        String simpleOwner = owner.substring(owner.lastIndexOf('/') + 1);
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
            case "BigInteger.<init>", "BigDecimal.<init>" ->
                types.equals(List.of(CD_int, CD_int, ClassDesc.of("java.util.Random")))
                        ? one("findPrime", 0)
                        : types.getFirst().isPrimitive() ? List.of() : one("parse", 0);
            case "BigInteger.modPow" -> each("modular", IntStream.of(1, 2));
            case "BigInteger.isProbablePrime" -> one("modular", 0);
            case "BigInteger.probablePrime", "BigInteger.nextProbablePrime" -> one("findPrime", 0);
            case "HexFormat.formatHex" ->
                types.get(last).isArray() ? one("hex", 0, last) : one("hex", 0, last - 1, last);
            case "Arrays.toString", "Arrays.deepToString" -> one("printArray", 0);
            case "Arrays.copyOfRange" -> one("copyRange", 1, 2);
            case "String.toLowerCase" -> one("lowerCase", 0);
            case "HashMap.<init>", "LinkedHashMap.<init>" ->
                types.contains(CD_float) ? one("loadFactor", 1) : List.of();
            case "HashSet.<init>", "LinkedHashSet.<init>" ->
                types.contains(CD_float)
                        ? one("loadFactor", 1)
                        : types.contains(CD_int) ? List.of() : one("compare", 0);
            case "Set.copyOf", "Predicate.isEqual" -> one("compare", 0);
            case "Collections.replaceAll" -> one("compare", 1);
            // These hash their keys, and print one that is repeated.
            case "Set.of", "Map.ofEntries" -> each("print", IntStream.rangeClosed(0, last));
            case "Map.of" -> each("print", IntStream.rangeClosed(0, last).filter(index -> index % 2 == 0));
            default -> inAnyClass(owner, name, types);
        };
    }

    private static List<Precaution> inAnyClass(String owner, String name, List<ClassDesc> types) {
        ClassDesc first = types.getFirst();
        boolean isGeneral = owner.startsWith("java/util/") || first.equals(CD_Object) || first.equals(CHARACTERS);
        if (first.isPrimitive() || (!isGeneral && !owner.equals("java/lang/Iterable"))) {
            return List.of();
        }
        return switch (name) {
            case "toString" -> one("print", 0);
            case "hashCode", "deepHashCode", "hash" -> one("compare", 0);
            default ->
                types.size() < 2 || types.get(1).isPrimitive() || types.get(1).equals(CD_String)
                        ? List.of()
                        : withArgument(name);
        };
    }

    private static List<Precaution> withArgument(String name) {
        return switch (name) {
            case "compute",
                    "computeIfAbsent",
                    "computeIfPresent",
                    "contains",
                    "containsKey",
                    "containsValue",
                    "deepEquals",
                    "equals",
                    "frequency",
                    "get",
                    "getOrDefault",
                    "indexOf",
                    "lastIndexOf",
                    "merge",
                    "mismatch",
                    "put",
                    "putFirst",
                    "putIfAbsent",
                    "putLast",
                    "remove",
                    "removeFirstOccurrence",
                    "removeLastOccurrence",
                    "replace" -> one("compare", 1);
            case "add", "addAll", "addFirst", "addLast" -> one("add", 0, 1);
            case "containsAll", "indexOfSubList", "lastIndexOfSubList" -> one("search", 0, 1);
            case "retainAll" -> one("search", 1, 0);
            case "removeAll", "disjoint" -> one(name, 0, 1);
            default -> List.of();
        };
    }

    private static List<Precaution> one(String forecast, Integer... operands) {
        return List.of(new Precaution(forecast, List.of(operands)));
    }

    private static List<Precaution> each(String forecast, IntStream operands) {
        return operands.mapToObj(operand -> new Precaution(forecast, List.of(operand)))
                .toList();
    }
}
