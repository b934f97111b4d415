package dev.vatline.runtime.program;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_double;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.util.Set;

/** How much memory a call can have kept, and so what the {@link Meter} is told after it. */
enum MemoryCharge {
    /** It takes a short, fixed time, and runs none of the program's code. */
    NONE,
    /** The program's own method, which meters itself. */
    OWN,
    /** A few objects at most. */
    SMALL,
    /** About as much as the text that it returns. */
    TEXT,
    /** About as much as the big number that it leaves on the stack, as a compiler's call of a constructor does too. */
    NUMBER,
    UNKNOWN;

    private static final Set<String> PRIMITIVES =
            AllowList.words("java/lang/", "Boolean Byte Character Double Float Integer Long Math Short StrictMath");
    private static final Set<String> ROOTS = AllowList.words("java/lang/", "Enum Object Record");

    /** Each adds at most one element to something, or makes a view. */
    private static final Set<String> SMALL_METHODS = AllowList.words("", """
            accept addFirst addLast apply compute computeIfAbsent computeIfPresent entrySet get getFirst getKey getLast
            getOrDefault getValue iterator keySet map matcher merge next ofNullable orElse orElseThrow peek poll pop push
            put putIfAbsent remove removeFirst removeLast requireNonNull set stream values
            """);

    /** No constructor of the JDK takes its capacity as one of these. */
    private static final Set<ClassDesc> NOT_SIZES = Set.of(CD_boolean, CD_double, CD_long);
    /** Each gives a number hardly longer than its operands. */
    private static final Set<String> SLOW_GROWING = AllowList.words("", "abs add max min negate subtract");

    /** Each makes a few objects, and the runtime {@linkplain Meter#handled reports} the values that it reads or writes. */
    private static final Set<String> SELF_REPORTING = AllowList.words("dev/vatline/api/", """
        Deferred.promise Deferred.resolver Promise.done Promise.get Promise.isSettled Promise.of Promise.succeeded
        Resolver.resolve Table.containsKey Table.get Table.getOrDefault Table.put Table.remove Table.update
        """);

    static MemoryCharge of(InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        boolean isConstructor = name.equals("<init>");
        ClassDesc result =
                isConstructor ? call.owner().asSymbol() : call.typeSymbol().returnType();
        boolean canBeBig = result.descriptorString().startsWith("Ljava/math/Big")
                || (owner.startsWith("java/text/") && name.startsWith("parse"));
        if (canBeBig && AllowList.isReserved(owner)) {
            return owner.startsWith("java/math/") && SLOW_GROWING.contains(name) ? SMALL : NUMBER;
        } else if (SELF_REPORTING.contains(owner + "." + name)) {
            return SMALL;
        } else if (!owner.startsWith("java/")) {
            return owner.startsWith("[") || AllowList.isReserved(owner) ? UNKNOWN : OWN;
        } else if ((isConstructor && ROOTS.contains(owner))
                || (PRIMITIVES.contains(owner)
                        && !call.typeSymbol().parameterList().contains(CD_String))) {
            return NONE;
        } else if (!isConstructor
                && (result.equals(CD_String) || result.displayName().matches("StringBu(ffer|ilder)"))) {
            return TEXT;
        }
        boolean isSmall = SMALL_METHODS.contains(name)
                || owner.startsWith("java/time/")
                || (result.isPrimitive() && !result.equals(CD_void) && !name.equals("addAll"))
                || (isConstructor && call.typeSymbol().parameterList().stream().allMatch(NOT_SIZES::contains));
        return isSmall ? SMALL : UNKNOWN;
    }
}
