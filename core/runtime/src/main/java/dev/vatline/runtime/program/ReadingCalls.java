package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.SharedValueFlow.RISK;
import static java.lang.constant.ConstantDescs.CD_Object;

import dev.vatline.runtime.bytecode.StackEffect;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** For {@link SharedValueFlow}: the JDK's and Kotlin's methods that only read an array or a collection, and the marks of their results. */
final class ReadingCalls {
    /** These tell of the container or its keys, which are always constants. */
    private static final Set<String> QUERIES = AllowList.words("", """
            ceilingKey containsKey firstKey floorKey getKey hasNext hashCode higherKey isEmpty lastKey lowerKey size
            toString
            """);

    private static final Set<String> ELEMENTS = AllowList.words("", """
            ceiling first floor get getFirst getLast getOrDefault getValue higher last lower next
            """);

    private static final Set<String> VIEWS = AllowList.words("", """
            descendingMap headMap headSet iterator reversed subList subMap subSet tailMap tailSet values
            """);

    /** These hand the elements to code that is not followed, so the elements must be constants. */
    private static final Set<String> SHOWS = AllowList.words("", """
            ceilingEntry clone contains containsAll containsValue equals firstEntry floorEntry forEach higherEntry
            indexOf lastEntry lastIndexOf lowerEntry stream toArray
            """);

    /** These do the same with an argument. */
    private static final Set<String> SHOWS_ARGUMENT = AllowList.words("", """
            <init> addAll binarySearch complementOf containsAll copyOf copyOfRange disjoint equals frequency hashCode
            join max min of putAll removeAll retainAll stream toString valueOf
            """);

    /** These return their argument, or a view of it. */
    private static final Set<String> ALIASES = AllowList.words("java/util/", "Arrays.asList Objects.requireNonNull");

    private static final Set<String> PRINTERS = AllowList.words("java/lang/", "String.valueOf StringBuilder.append");

    private static final Pattern KOTLIN_FUNCTIONS =
            Pattern.compile("kotlin/collections/(Arrays|Collections|Maps|Sets)Kt");

    /** Those of them that hand over the elements of their arguments, and neither keep nor change one. */
    private static final Set<String> KOTLIN_SHOWS = AllowList.words("", """
            collectionSizeOrDefault contains distinct drop dropLast elementAt filterNotNull first firstOrNull getIndices
            getLastIndex getOrNull getValue indexOf intersect joinToString joinToString$default last lastIndexOf lastOrNull
            maxOrNull maxOrThrow minOrNull minOrThrow minus plus reversed single singleOrNull sorted sortedDescending
            sortedWith subtract sum sumOfDouble sumOfInt sumOfLong take takeLast toList toMap toMutableList toMutableMap
            toMutableSet toSet toSortedMap toSortedSet union zip
            """);

    private ReadingCalls() {}

    /** @param marks one for each slot of the operands */
    static int resultOf(InvokeInstruction call, List<Integer> marks) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        boolean isOfKotlin = KOTLIN_FUNCTIONS.matcher(owner).matches() && KOTLIN_SHOWS.contains(name);
        if (owner.equals("kotlin/jvm/internal/Intrinsics")) {
            return 0;
        } else if (!owner.startsWith("java/") && !owner.startsWith("[") && !isOfKotlin) {
            return RISK;
        } else if (ALIASES.contains(owner + "." + name)) {
            return marks.getFirst();
        } else if (PRINTERS.contains(owner + "." + name)) {
            return 0;
        }
        boolean isStatic = call.opcode() == Opcode.INVOKESTATIC;
        int slot = isStatic ? 0 : 1;
        for (ClassDesc parameter : call.typeSymbol().parameterList()) {
            // An argument of any type could be kept as an element, and the first of a static addAll is added to.
            boolean isShown = name.equals("arraycopy")
                    ? slot == 0
                    : !parameter.equals(CD_Object)
                            && !(slot == 0 && name.equals("addAll"))
                            && (isOfKotlin || SHOWS_ARGUMENT.contains(name) || name.startsWith("unmodifiable"));
            if (marks.get(slot) > (isShown ? 1 : 0)) {
                return RISK;
            }
            slot += StackEffect.slotsOf(parameter);
        }
        return isStatic || marks.getFirst() == 0 ? 0 : onReceiver(name, marks.getFirst());
    }

    /** Joining it to text reads it, and so can a method reference such as {@code NAMES::contains}. */
    static int resultOf(InvokeDynamicInstruction call, List<Integer> marks) {
        DirectMethodHandleDesc target = MethodReferences.targetInJdk(call);
        boolean isReadingReference = target != null
                && (target.kind() == DirectMethodHandleDesc.Kind.VIRTUAL
                        || target.kind() == DirectMethodHandleDesc.Kind.INTERFACE_VIRTUAL)
                && marks.size() == 1
                && onReceiver(target.methodName(), marks.getFirst()) == 0;
        return isReadingReference || Metering.isConcatenation(call) ? 0 : RISK;
    }

    private static int onReceiver(String method, int levels) {
        if (QUERIES.contains(method) || (SHOWS.contains(method) && levels == 1)) {
            return 0;
        } else if (ELEMENTS.contains(method)) {
            return levels - 1;
        } else if (VIEWS.contains(method)) {
            return levels;
        }
        return switch (method) {
            case "keySet" -> 1;
            // Its entries can be set, so they are one more level.
            case "entrySet" -> levels + 1;
            default -> RISK;
        };
    }
}
