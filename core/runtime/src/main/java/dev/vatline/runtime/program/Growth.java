package dev.vatline.runtime.program;

import java.lang.classfile.constantpool.FieldRefEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The allowed JDK methods whose cost follows from a number and not from data that already exists. */
enum Growth {
    /** Its last {@code int} is a number of elements. */
    ELEMENTS,
    /** Its last {@code int} is how many times some text is repeated. */
    COPIES,
    /** Its first {@code int} is a number of digits or bits. */
    DIGITS,
    /** Its {@code int} is an exponent. */
    POWER,
    /** It returns a stream that can be endless, or whose elements are much larger than their source. */
    STREAM;

    private static final Set<String> SIZED_CLASSES = AllowList.words("java/", """
            lang/StringBuffer lang/StringBuilder util/ArrayDeque util/ArrayList util/HashMap util/HashSet util/LinkedHashMap
            util/LinkedHashSet util/PriorityQueue
            """);
    private static final Set<String> SIZED_METHODS = AllowList.words("", """
            allocate copyOf ensureCapacity nCopies newHashMap newHashSet newLinkedHashMap
            newLinkedHashSet padNext setLength setSize windowFixed windowSliding
            """);
    private static final Set<String> DIGIT_METHODS = AllowList.words("", """
            clearBit divide flipBit movePointLeft movePointRight probablePrime scaleByPowerOfTen setBit setScale
            shiftLeft shiftRight
            """);
    private static final Set<String> STREAM_SOURCES = AllowList.words("", """
            chars codePoints concat datesUntil doubles equiDoubles gather generate ints iterate lines longs range
            rangeClosed results rngs splits
            """);

    static @Nullable Growth of(MemberRefEntry member) {
        String owner = member.owner().asInternalName();
        if (member instanceof FieldRefEntry || !owner.startsWith("java/")) {
            return null;
        }
        String name = member.name().stringValue();
        MethodTypeDesc type = MethodTypeDesc.ofDescriptor(member.type().stringValue());
        if ((STREAM_SOURCES.contains(name) || owner.equals("java/util/BitSet"))
                && type.returnType().displayName().endsWith("Stream")) {
            return STREAM;
        } else if (!type.parameterList().contains(ConstantDescs.CD_int)) {
            return null;
        } else if (owner.startsWith("java/math/")) {
            boolean precision = name.equals("<init>")
                    && (owner.endsWith("MathContext") || type.descriptorString().endsWith("ILjava/util/Random;)V"));
            return name.equals("pow") ? POWER : DIGIT_METHODS.contains(name) || precision ? DIGITS : null;
        } else if (name.equals("repeat")) {
            return COPIES;
        }
        return SIZED_METHODS.contains(name) || (name.equals("<init>") && SIZED_CLASSES.contains(owner))
                ? ELEMENTS
                : null;
    }
}
