package dev.vatline.runtime.program;

import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Member;
import java.lang.reflect.Modifier;
import java.net.URL;
import java.security.cert.Certificate;
import java.security.interfaces.DSAKey;
import java.security.interfaces.DSAParams;
import java.security.interfaces.DSAPublicKey;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks that {@link Confinement} puts before the calls whose operands decide whether they are allowed. */
public final class Guards {
    private static final Set<String> REFLECTIVE_USES =
            AllowList.words("", "invoke newInstance setAccessible trySetAccessible");
    private static final Set<String> FIELD_USES = AllowList.words("", """
            get getBoolean getByte getChar getDouble getFloat getInt getLong getShort
            set setBoolean setByte setChar setDouble setFloat setInt setLong setShort
            """);
    private static final Set<String> XML_FACTORIES = AllowList.words("", """
            javax/xml/parsers/DocumentBuilderFactory javax/xml/parsers/SAXParser javax/xml/stream/XMLInputFactory
            javax/xml/parsers/SAXParserFactory javax/xml/xpath/XPathFactory org/xml/sax/XMLReader
            """);
    private static final Set<String> XML_SETTERS = AllowList.words("", "setAttribute setFeature setProperty");
    private static final Set<String> KEY_USES =
            AllowList.words("", "Certificate.verify Signature.initSign Signature.initVerify X509Certificate.verify");

    /** A library that was written for a security manager expects this kind, and often has another way. */
    static final class NotAllowed extends SecurityException {
        NotAllowed(String message) {
            super(message);
        }
    }

    private Guards() {}

    static @Nullable Precaution before(String owner, String method) {
        Precaution onReceiver = new Precaution("reflect", List.of(0));
        return switch (owner) {
            case "java/lang/reflect/AccessibleObject",
                    "java/lang/reflect/Constructor",
                    "java/lang/reflect/Executable",
                    "java/lang/reflect/Method" -> REFLECTIVE_USES.contains(method) ? onReceiver : null;
            case "java/lang/reflect/Field" -> beforeFieldUse(method);
            case "java/lang/ThreadLocal", "java/lang/InheritableThreadLocal" ->
                method.equals("get") || method.equals("set") ? new Precaution("useLocal", List.of(0)) : null;
            case "java/lang/Class" -> method.equals("newInstance") ? new Precaution("construct", List.of(0)) : null;
            case "java/lang/invoke/MethodHandles$Lookup" -> beforeLookup(method);
            case "java/net/URL" -> method.equals("openStream") ? new Precaution("open", List.of(0)) : null;
            case "java/security/Signature", "java/security/cert/Certificate", "java/security/cert/X509Certificate" ->
                KEY_USES.contains(owner.substring(owner.lastIndexOf('/') + 1) + "." + method)
                        ? new Precaution("useKey", List.of(1))
                        : null;
            case "javax/xml/xpath/XPath" ->
                method.equals("compile") || method.startsWith("evaluate")
                        ? new Precaution("evaluate", List.of(1))
                        : null;
            default ->
                XML_FACTORIES.contains(owner) && XML_SETTERS.contains(method)
                        ? new Precaution("configureXml", List.of(1, 2))
                        : null;
        };
    }

    private static @Nullable Precaution beforeFieldUse(String method) {
        if (FIELD_USES.contains(method) && method.startsWith("set")) {
            return new Precaution("assign", List.of(0, 1));
        }
        return REFLECTIVE_USES.contains(method) || FIELD_USES.contains(method)
                ? new Precaution("reflect", List.of(0))
                : null;
    }

    private static @Nullable Precaution beforeLookup(String method) {
        if (method.equals("unreflectSetter")) {
            // It has a substitute.
            return null;
        } else if (method.startsWith("unreflect")) {
            return new Precaution("reflect", List.of(1));
        } else if (method.equals("findConstructor")) {
            return new Precaution("findConstructor", List.of(1, 2));
        }
        return method.startsWith("find") && !method.equals("findClass")
                ? new Precaution("find", List.of(1, 2, 3))
                : null;
    }

    @SuppressWarnings("DoNotCallSuggester")
    public static void refuse(String message) {
        throw new NotAllowed(message);
    }

    /** Reflection reaches the program, its libraries, and what they could call directly. */
    public static void reflect(Object target) {
        if (target instanceof Object[] several) {
            List.of(several).forEach(Guards::reflect);
        } else if (target instanceof Member member && !isOfProgram(member.getDeclaringClass())) {
            Class<?> owner = member.getDeclaringClass();
            String name = member instanceof Constructor ? "<init>" : member.getName();
            // The JDK's modules keep their own private members closed.
            if (!Modifier.isPublic(member.getModifiers()) && !owner.getModule().isNamed()) {
                refuse(LibraryRules.refusal(SourceLines.nameOf(owner), name, null));
            }
            find(
                    owner,
                    name,
                    member instanceof Executable code
                            ? MethodType.methodType(void.class, code.getParameterTypes())
                            : "");
        }
    }

    public static void assign(Object field, @Nullable Object owner) {
        reflect(field);
        var _ = changeable(owner);
    }

    /** Reflection can set a final field. */
    static @Nullable Object changeable(@Nullable Object owner) {
        if (owner != null && ProgramLoader.isConstant(owner)) {
            refuse("changing this " + owner.getClass().getSimpleName()
                    + " is not allowed: a static field holds it, and vats cannot share mutable state");
        }
        return owner;
    }

    public static void useLocal(Object variable) {
        LibraryLocals.note((ThreadLocal<?>) variable);
    }

    public static void construct(Object type) {
        findConstructor(type, MethodType.methodType(void.class));
    }

    public static void findConstructor(Object type, Object signature) {
        find(type, "<init>", signature);
    }

    public static void find(Object type, Object member, Object signature) {
        String descriptor = signature instanceof MethodType method ? method.descriptorString() : "";
        if (type instanceof Class<?> owner
                && !isOfProgram(owner)
                && !Confinement.isFree(SourceLines.nameOf(owner), (String) member, descriptor)) {
            refuse(LibraryRules.refusal(SourceLines.nameOf(owner), (String) member, null));
        }
    }

    public static void open(Object address) {
        if (!((URL) address).getProtocol().equals(LibraryLoader.PROTOCOL)) {
            refuse("opening " + address
                    + " is not allowed: a library can read only the resources in its program's jar");
        }
    }

    public static void configureXml(Object name, boolean isOn) {
        configureXml(name, (Object) isOn);
    }

    public static void configureXml(Object name, @Nullable Object value) {
        if (!XmlRules.allowsSetting((String) name, value)) {
            refuse("this value of " + name + " is not allowed: an XML reader in a vat cannot open files or sockets");
        }
    }

    public static void evaluate(@Nullable Object path) {
        if (path instanceof String expression && !XmlRules.allowsPath(expression)) {
            refuse("XPath's system-property is not allowed: a vat cannot reach the node that runs it");
        }
    }

    /** The JDK bounds every kind of key but DSA's, and one product of huge numbers cannot be interrupted. */
    public static void useKey(@Nullable Object key) {
        if (key instanceof Certificate certificate) {
            useKey(certificate.getPublicKey());
        } else if (key instanceof DSAKey dsa && dsa.getParams() != null) {
            DSAParams numbers = dsa.getParams();
            List.of(numbers.getP(), numbers.getQ(), numbers.getG()).forEach(Meter.current()::madeNumber);
            Meter.current().madeNumber(key instanceof DSAPublicKey known ? known.getY() : null);
        }
    }

    static boolean isOfProgram(Class<?> type) {
        return type.getClassLoader() instanceof ProgramLoader || type.getClassLoader() instanceof LibraryLoader;
    }
}
