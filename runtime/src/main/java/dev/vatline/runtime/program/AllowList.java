package dev.vatline.runtime.program;

import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The classes and members outside itself that a program may use. Names are internal ones, with slashes. */
final class AllowList {
    private static final Set<String> PACKAGES = words("", """
            dev/vatline/api java/math java/time java/time/chrono java/time/format java/time/temporal java/util/function java/util/regex
            """);

    private static final Set<String> CLASSES = union(
            words("java/lang/", """
                    Appendable AutoCloseable Boolean Byte CharSequence Character Class Cloneable Comparable Double Enum
                    Float Integer Iterable Long Math Number Object Record Runnable Short StrictMath String StringBuffer
                    StringBuilder System Throwable Void
                    """), words("java/util/", """
                    AbstractMap AbstractMap$SimpleEntry AbstractMap$SimpleImmutableEntry ArrayDeque ArrayList Arrays
                    Base64 Base64$Decoder Base64$Encoder BitSet Collection Collections Comparator Currency Deque
                    DoubleSummaryStatistics EnumMap EnumSet HashMap HashSet HexFormat IntSummaryStatistics Iterator
                    LinkedHashMap LinkedHashSet LinkedList List ListIterator Locale LongSummaryStatistics Map Map$Entry
                    NavigableMap NavigableSet Objects Optional OptionalDouble OptionalInt OptionalLong PrimitiveIterator
                    PrimitiveIterator$OfDouble PrimitiveIterator$OfInt PrimitiveIterator$OfLong PriorityQueue Queue
                    Random SequencedCollection SequencedMap SequencedSet Set SortedMap SortedSet Spliterator
                    Spliterators SplittableRandom Stack StringTokenizer
                    StringJoiner TreeMap TreeSet UUID concurrent/atomic/AtomicBoolean concurrent/atomic/AtomicInteger
                    concurrent/atomic/AtomicLong concurrent/atomic/AtomicReference concurrent/ThreadLocalRandom
                    concurrent/Callable concurrent/TimeUnit random/RandomGenerator zip/CRC32 zip/CRC32C zip/Checksum
                    """), words("java/util/stream/", """
                    BaseStream Collector Collector$Characteristics Collectors DoubleStream DoubleStream$Builder
                    DoubleStream$DoubleMapMultiConsumer Gatherer Gatherer$Downstream Gatherer$Integrator
                    Gatherer$Integrator$Greedy Gatherers IntStream IntStream$Builder IntStream$IntMapMultiConsumer
                    LongStream LongStream$Builder LongStream$LongMapMultiConsumer Stream Stream$Builder StreamSupport
                    """), words("java/", """
                    io/Closeable io/IOException io/Serializable io/UncheckedIOException io/UnsupportedEncodingException
                    text/DecimalFormat text/DecimalFormatSymbols text/Normalizer text/Normalizer$Form text/NumberFormat
                    text/ParseException time/zone/ZoneOffsetTransition time/zone/ZoneRules lang/invoke/SerializedLambda nio/CharBuffer
                    nio/ByteBuffer nio/ByteOrder nio/charset/Charset nio/charset/StandardCharsets
                    security/GeneralSecurityException security/MessageDigest security/NoSuchAlgorithmException
                    """));

    /** Classes of which only these members are allowed. */
    private static final Map<String, Set<String>> ONLY = Map.of(
            "java/lang/System", words("", "arraycopy currentTimeMillis identityHashCode lineSeparator nanoTime"),
            "java/lang/Class", words("", """
                    cast desiredAssertionStatus getEnumConstants getName getSimpleName getTypeName isAssignableFrom isEnum
                    isInstance isRecord
                    """),
            "java/nio/CharBuffer", words("", "toString"),
            // A compiler writes a method that reads one for each class with a serializable lambda. Nothing calls it.
            "java/lang/invoke/SerializedLambda", words("", """
                    getCapturedArg getFunctionalInterfaceClass getFunctionalInterfaceMethodName
                    getFunctionalInterfaceMethodSignature getImplClass getImplMethodKind getImplMethodName
                    getImplMethodSignature
                    """),
            "java/util/Spliterator", words("", "forEachRemaining tryAdvance"),
            "java/util/Spliterators", words("", "spliteratorUnknownSize"),
            "java/util/stream/StreamSupport", words("", "stream"),
            "java/util/concurrent/TimeUnit", words("", """
                    DAYS HOURS MICROSECONDS MILLISECONDS MINUTES NANOSECONDS SECONDS convert ordinal toChronoUnit toDays
                    toHours toMicros toMillis toMinutes toNanos toSeconds values
                    """),
            "java/util/random/RandomGenerator",
                    words("", "doubles ints longs nextBoolean nextBytes nextDouble nextGaussian nextInt nextLong"));

    /** Members that are refused in every class that has them, with the reason. */
    private static final Map<String, String> MEMBERS = reasons(Map.of(
            "wait notify notifyAll parallel parallelStream parallelSort parallelPrefix parallelSetAll parallelMultiply"
                    + " mapConcurrent groupingByConcurrent toConcurrentMap",
            "it uses threads",
            "printStackTrace",
            "it writes to the node's output",
            "setDefault intern",
            "it changes state that the whole process shares",
            "allocateDirect",
            "it allocates memory that cannot be metered"));

    private static final Set<String> SYSTEM_PROPERTY_READERS =
            words("java/lang/", "Boolean.getBoolean Integer.getInteger Long.getLong");

    private static final Set<String> UNMETERED_OVERLOADS = words("java/", """
            math/MathContext.<init>(Ljava/lang/String;)V util/Base64.getMimeEncoder(I[B)Ljava/util/Base64$Encoder;
            util/stream/StreamSupport.stream(Ljava/util/function/Supplier;IZ)Ljava/util/stream/Stream;
            """);

    private static final Set<String> SUPERCLASSES = words("", """
            java/lang/Object java/lang/Record java/lang/Enum java/lang/Throwable dev/vatline/api/Durable
            dev/vatline/api/Refusal
            """);

    /** The JDK takes a collection's or a text's word for its size, and hides a clock or a field inside other values. */
    private static final Set<String> INTERFACES = words("java/", """
            io/Closeable io/Serializable lang/Appendable lang/AutoCloseable lang/Cloneable lang/Comparable lang/Iterable
            lang/Runnable lang/annotation/Annotation time/temporal/TemporalAdjuster time/temporal/TemporalQuery
            util/concurrent/Callable util/Comparator util/Iterator util/ListIterator util/Map$Entry util/PrimitiveIterator$OfDouble
            util/PrimitiveIterator$OfInt util/PrimitiveIterator$OfLong util/stream/Collector
            util/stream/DoubleStream$DoubleMapMultiConsumer util/stream/Gatherer util/stream/Gatherer$Integrator
            util/stream/Gatherer$Integrator$Greedy util/stream/IntStream$IntMapMultiConsumer
            util/stream/LongStream$LongMapMultiConsumer
            """);

    private static final Pattern THROWABLE = Pattern.compile("java/(lang|util|time)/\\w*(Exception|Error)");

    private AllowList() {}

    /** Whether a class with this name belongs to the JDK or to Vatline, whatever a jar says. */
    static boolean isReserved(String name) {
        return name.startsWith("java/")
                || name.startsWith("dev/vatline/api/")
                || name.startsWith("dev/vatline/values/")
                || name.startsWith("dev/vatline/runtime/");
    }

    static boolean allowsClass(String name) {
        return CLASSES.contains(name)
                || PACKAGES.contains(packageOf(name))
                || THROWABLE.matcher(name).matches();
    }

    static boolean allowsType(ClassDesc type, Predicate<String> isOwn) {
        if (type.isArray()) {
            return allowsType(type.componentType(), isOwn);
        }
        return type.isPrimitive() || isOwn.test(internalName(type)) || allowsClass(internalName(type));
    }

    static String internalName(ClassDesc type) {
        String descriptor = type.descriptorString();
        return type.isClassOrInterface() ? descriptor.substring(1, descriptor.length() - 1) : descriptor;
    }

    /** A subclass of anything else could reach its parent's members under a name that is not checked. */
    static boolean allowsSuperclass(String name) {
        return SUPERCLASSES.contains(name) || THROWABLE.matcher(name).matches();
    }

    static boolean allowsImplementing(String name) {
        return INTERFACES.contains(name)
                || packageOf(name).equals("java/util/function")
                || packageOf(name).equals("dev/vatline/api");
    }

    /** Takes the class, a dot, the method and its descriptor. */
    static boolean isUnmeteredOverload(String method) {
        return UNMETERED_OVERLOADS.contains(method);
    }

    /** Why a member is refused, or null if it is allowed. */
    static @Nullable String objection(String owner, String member) {
        if (!allowsClass(owner)) {
            return "its class is not on the list of what programs may use";
        }
        Set<String> only = ONLY.get(owner);
        if (only != null && !only.contains(member)) {
            return "of that class, programs may use only " + new TreeSet<>(only);
        }
        return SYSTEM_PROPERTY_READERS.contains(owner + "." + member)
                ? "it reads system properties"
                : objection(member);
    }

    /** Why a method that takes or returns these types is refused, or null. */
    static @Nullable String objection(MethodTypeDesc signature, Predicate<String> isOwn) {
        return Stream.concat(signature.parameterList().stream(), Stream.of(signature.returnType()))
                .filter(type -> !allowsType(type, isOwn))
                .map(type -> "it uses " + type.displayName() + ", which is not on the list of what programs may use")
                .findFirst()
                .orElse(null);
    }

    /** Why a member with this name is refused in every class outside the program, or null. */
    static @Nullable String objection(String member) {
        return MEMBERS.get(member);
    }

    static Set<String> words(String prefix, String text) {
        return Pattern.compile("\\s+")
                .splitAsStream(text.strip())
                .map(prefix::concat)
                .collect(Collectors.toUnmodifiableSet());
    }

    private static String packageOf(String name) {
        return name.substring(0, Math.max(0, name.lastIndexOf('/')));
    }

    private static Map<String, String> reasons(Map<String, String> byNames) {
        Map<String, String> reasons = new HashMap<>();
        byNames.forEach((names, reason) -> words("", names).forEach(name -> reasons.put(name, reason)));
        return reasons;
    }

    @SafeVarargs
    private static Set<String> union(Set<String>... sets) {
        Set<String> all = new HashSet<>();
        for (Set<String> set : sets) {
            all.addAll(set);
        }
        return all;
    }
}
