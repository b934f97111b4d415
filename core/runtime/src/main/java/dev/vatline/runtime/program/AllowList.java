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
            java/security/interfaces java/security/spec javax/crypto/spec javax/xml/namespace javax/xml/stream/events
            """);

    private static final Set<String> CLASSES = union(
            words("java/lang/", """
                    Appendable AutoCloseable Boolean Byte CharSequence Character Class Cloneable Comparable Double Enum
                    Float Integer Iterable Long Math Number Object Record Runnable Short StrictMath String StringBuffer
                    StringBuilder System System$Logger System$Logger$Level Throwable Void
                    """),
            words("java/util/", """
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
                    """),
            words("java/util/stream/", """
                    BaseStream Collector Collector$Characteristics Collectors DoubleStream DoubleStream$Builder
                    DoubleStream$DoubleMapMultiConsumer Gatherer Gatherer$Downstream Gatherer$Integrator
                    Gatherer$Integrator$Greedy Gatherers IntStream IntStream$Builder IntStream$IntMapMultiConsumer
                    LongStream LongStream$Builder LongStream$LongMapMultiConsumer Stream Stream$Builder StreamSupport
                    """),
            words("java/", """
                    io/Closeable io/IOException io/Serializable io/UncheckedIOException io/UnsupportedEncodingException
                    text/DecimalFormat text/DecimalFormatSymbols text/Normalizer text/Normalizer$Form text/NumberFormat
                    text/ParseException time/zone/ZoneOffsetTransition time/zone/ZoneRules lang/invoke/SerializedLambda nio/CharBuffer
                    nio/ByteBuffer nio/ByteOrder nio/charset/Charset nio/charset/StandardCharsets
                    security/GeneralSecurityException security/MessageDigest security/NoSuchAlgorithmException
                    io/BufferedReader io/ByteArrayInputStream io/ByteArrayOutputStream io/InputStream io/InputStreamReader
                    io/OutputStream io/OutputStreamWriter io/Reader io/StringReader io/StringWriter io/Writer
                    security/AsymmetricKey security/InvalidAlgorithmParameterException security/InvalidKeyException security/Key
                    security/KeyFactory security/KeyPair security/PrivateKey security/PublicKey security/SecureRandom
                    security/Signature security/SignatureException security/cert/Certificate
                    security/cert/CertificateException security/cert/CertificateFactory security/cert/X509Certificate
                    """),
            words("javax/", """
                    crypto/AEADBadTagException crypto/BadPaddingException crypto/Cipher crypto/IllegalBlockSizeException
                    crypto/Mac crypto/NoSuchPaddingException crypto/SecretKey xml/XMLConstants xml/parsers/DocumentBuilder
                    xml/parsers/DocumentBuilderFactory xml/parsers/ParserConfigurationException xml/parsers/SAXParser
                    xml/parsers/SAXParserFactory xml/stream/Location xml/stream/XMLEventReader xml/stream/XMLInputFactory
                    xml/stream/XMLStreamConstants xml/stream/XMLStreamException xml/stream/XMLStreamReader xml/xpath/XPath
                    xml/xpath/XPathConstants xml/xpath/XPathExpression xml/xpath/XPathExpressionException xml/xpath/XPathFactory
                    """),
            words("org/", """
                    slf4j/Logger slf4j/LoggerFactory slf4j/MDC slf4j/Marker slf4j/MarkerFactory slf4j/event/Level
                    slf4j/spi/LoggingEventBuilder w3c/dom/Attr w3c/dom/CDATASection w3c/dom/CharacterData w3c/dom/Comment
                    w3c/dom/DOMException w3c/dom/Document w3c/dom/Element w3c/dom/NamedNodeMap w3c/dom/Node w3c/dom/NodeList
                    w3c/dom/Text xml/sax/Attributes xml/sax/ContentHandler xml/sax/ErrorHandler xml/sax/InputSource
                    xml/sax/Locator xml/sax/SAXException xml/sax/SAXParseException xml/sax/XMLReader
                    xml/sax/helpers/DefaultHandler
                    """));

    /** Classes of which only these members are allowed. */
    private static final Map<String, Set<String>> ONLY = Map.ofEntries(
            Map.entry(
                    "java/lang/System",
                    words("", "arraycopy currentTimeMillis getLogger identityHashCode lineSeparator nanoTime")),
            Map.entry("org/slf4j/LoggerFactory", words("", "getLogger")),
            Map.entry("org/slf4j/MDC", words("", "clear get put remove")),
            Map.entry("java/lang/Class", words("", """
                    cast desiredAssertionStatus getEnumConstants getName getSimpleName getTypeName isAssignableFrom isEnum
                    isInstance isRecord
                    """)),
            Map.entry("java/nio/CharBuffer", words("", "toString")),
            // A compiler writes a method that reads one for each class with a serializable lambda. Nothing calls it.
            Map.entry("java/lang/invoke/SerializedLambda", words("", """
                    getCapturedArg getFunctionalInterfaceClass getFunctionalInterfaceMethodName
                    getFunctionalInterfaceMethodSignature getImplClass getImplMethodKind getImplMethodName
                    getImplMethodSignature
                    """)),
            Map.entry("java/util/Spliterator", words("", "forEachRemaining tryAdvance")),
            Map.entry("java/util/Spliterators", words("", "spliteratorUnknownSize")),
            Map.entry("java/util/stream/StreamSupport", words("", "stream")),
            Map.entry("java/util/concurrent/TimeUnit", words("", """
                    DAYS HOURS MICROSECONDS MILLISECONDS MINUTES NANOSECONDS SECONDS convert ordinal toChronoUnit toDays
                    toHours toMicros toMillis toMinutes toNanos toSeconds values
                    """)),
            Map.entry(
                    "java/util/random/RandomGenerator",
                    words("", "doubles ints longs nextBoolean nextBytes nextDouble nextGaussian nextInt nextLong")));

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
            dev/vatline/api/Refusal org/xml/sax/helpers/DefaultHandler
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

    /** These would have an XML reader open a file or a socket, or forget that it must not. */
    private static final Pattern BY_ADDRESS = Pattern.compile("""
              (javax/xml|org/xml/sax)/.*\\.(parse|createXML\\w+Reader)\\(Ljava/lang/String;.*
            | org/xml/sax/InputSource\\.(<init>\\(Ljava/lang/String;|setSystemId).*
            | javax/xml/parsers/SAXParser\\.reset.*
            | javax/xml/xpath/.*Lorg/xml/sax/InputSource;.*
            """, Pattern.COMMENTS);

    private static final Pattern RESERVED = Pattern.compile(
            "(java|javax/(crypto|xml/(namespace|parsers|stream|xpath))|org/(slf4j|w3c/dom|xml/sax)|dev/vatline/(api|values|runtime))/");

    private AllowList() {}

    /** Whether a class with this name is one that the node supplies, whatever a jar says. */
    static boolean isReserved(String name) {
        return RESERVED.matcher(name).lookingAt();
    }

    /** Takes the class, a dot, the method and its descriptor. */
    static boolean readsByAddress(String method) {
        return BY_ADDRESS.matcher(method).matches();
    }

    /** A use of a member, as its source has it. */
    static String show(String owner, String member) {
        String type = owner.replace('/', '.');
        return member.equals("<init>") ? "new " + type : type + "." + member;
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
                || name.equals("org/xml/sax/ErrorHandler")
                || name.equals("javax/xml/namespace/NamespaceContext")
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

    static String packageOf(String name) {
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
