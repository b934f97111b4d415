package dev.vatline.runtime.program;

import dev.vatline.runtime.logging.Loggers;
import dev.vatline.runtime.logging.TurnLog;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.Set;
import javax.xml.XMLConstants;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParser;
import javax.xml.parsers.SAXParserFactory;
import javax.xml.stream.XMLInputFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;
import org.slf4j.Marker;
import org.slf4j.MarkerFactory;
import org.xml.sax.SAXException;

/** What a deployed program calls in place of the methods that would show it the node's loggers, loaders, settings or files. */
public final class Substitutes {
    /** The receiver, if there is one, is the first parameter. A form of these methods that has no substitute is refused. */
    @Retention(RetentionPolicy.RUNTIME)
    @interface InPlaceOf {
        Class<?> owner();

        String[] methods();
    }

    /** The properties that are the same on every node. */
    private static final Set<String> PROPERTIES = AllowList.words("", """
            file.encoding file.separator java.class.version java.specification.version java.version line.separator
            path.separator
            """);

    private static final StackWalker STACK = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);
    /** By the owner and the method that they replace, and then by descriptor. */
    private static final Map<String, Map<String, String>> NAMES = index();

    private Substitutes() {}

    static boolean covers(String owner, String method) {
        return NAMES.containsKey(owner + "." + method);
    }

    static @Nullable String inPlaceOf(String owner, String method, MethodTypeDesc type) {
        return NAMES.getOrDefault(owner + "." + method, Map.of()).get(type.descriptorString());
    }

    @InPlaceOf(owner = LoggerFactory.class, methods = "getLogger")
    public static org.slf4j.Logger slf4jLogger(String name) {
        return Loggers.slf4j(name);
    }

    @InPlaceOf(owner = LoggerFactory.class, methods = "getLogger")
    public static org.slf4j.Logger slf4jLogger(Class<?> type) {
        return Loggers.slf4j(type.getName());
    }

    @InPlaceOf(owner = System.class, methods = "getLogger")
    public static System.Logger systemLogger(String name) {
        return Loggers.system(name);
    }

    @InPlaceOf(owner = java.util.logging.Logger.class, methods = "getLogger")
    public static java.util.logging.Logger javaUtilLogger(String name) {
        return Loggers.javaUtil(name);
    }

    /** SLF4J would keep each marker for as long as the node runs, and show it to every program. */
    @InPlaceOf(owner = MarkerFactory.class, methods = "getMarker")
    public static Marker marker(String name) {
        return MarkerFactory.getDetachedMarker(name);
    }

    @InPlaceOf(owner = MethodHandles.Lookup.class, methods = "unreflectSetter")
    public static MethodHandle setter(MethodHandles.Lookup lookup, Field field) throws ReflectiveOperationException {
        Guards.reflect(field);
        MethodHandle setter = lookup.unreflectSetter(field);
        if (Modifier.isStatic(field.getModifiers())) {
            return setter;
        }
        Class<?> owner = setter.type().parameterType(0);
        // Adapting a shared handle to a program's class would have it remember that class.
        MethodHandle check = MethodHandles.lookup()
                .findStatic(Guards.class, "changeable", MethodType.genericMethodType(1))
                .asType(MethodType.methodType(owner, owner));
        return MethodHandles.filterArguments(setter, 0, check);
    }

    @InPlaceOf(owner = MDC.class, methods = "put")
    public static void putInContext(String key, String value) {
        TurnLog.context().put(key, value);
    }

    @InPlaceOf(owner = MDC.class, methods = "get")
    public static @Nullable String getFromContext(String key) {
        return TurnLog.context().get(key);
    }

    @InPlaceOf(owner = MDC.class, methods = "remove")
    public static void removeFromContext(String key) {
        TurnLog.context().remove(key);
    }

    @InPlaceOf(owner = MDC.class, methods = "clear")
    public static void clearContext() {
        TurnLog.context().clear();
    }

    @InPlaceOf(owner = System.class, methods = "getProperty")
    public static @Nullable String property(String name) {
        return property(name, null);
    }

    @InPlaceOf(owner = System.class, methods = "getProperty")
    public static @Nullable String property(String name, @Nullable String otherwise) {
        return PROPERTIES.contains(name) ? System.getProperty(name) : otherwise;
    }

    @InPlaceOf(owner = Boolean.class, methods = "getBoolean")
    public static boolean flagProperty(String name) {
        return false;
    }

    @InPlaceOf(owner = Integer.class, methods = "getInteger")
    public static @Nullable Integer intProperty(String name) {
        return null;
    }

    @InPlaceOf(owner = Integer.class, methods = "getInteger")
    public static Integer intProperty(String name, int otherwise) {
        return otherwise;
    }

    @InPlaceOf(owner = Integer.class, methods = "getInteger")
    public static @Nullable Integer intProperty(String name, @Nullable Integer otherwise) {
        return otherwise;
    }

    @InPlaceOf(owner = Long.class, methods = "getLong")
    public static @Nullable Long longProperty(String name) {
        return null;
    }

    @InPlaceOf(owner = Long.class, methods = "getLong")
    public static Long longProperty(String name, long otherwise) {
        return otherwise;
    }

    @InPlaceOf(owner = Long.class, methods = "getLong")
    public static @Nullable Long longProperty(String name, @Nullable Long otherwise) {
        return otherwise;
    }

    @InPlaceOf(owner = Class.class, methods = "getClassLoader")
    public static @Nullable ClassLoader loaderOf(Class<?> type) {
        return type.getClassLoader() == null ? null : STACK.getCallerClass().getClassLoader();
    }

    @InPlaceOf(owner = Thread.class, methods = "getContextClassLoader")
    public static ClassLoader contextLoader(Thread thread) {
        return STACK.getCallerClass().getClassLoader();
    }

    @InPlaceOf(owner = ClassLoader.class, methods = "getSystemClassLoader")
    public static ClassLoader systemLoader() {
        return STACK.getCallerClass().getClassLoader();
    }

    @InPlaceOf(owner = ServiceLoader.class, methods = "load")
    public static <S> ServiceLoader<S> services(Class<S> type) {
        return ServiceLoader.load(type, STACK.getCallerClass().getClassLoader());
    }

    @InPlaceOf(owner = ServiceLoader.class, methods = "load")
    public static <S> ServiceLoader<S> services(Class<S> type, @Nullable ClassLoader loader) {
        return ServiceLoader.load(
                type, Objects.requireNonNullElse(loader, STACK.getCallerClass().getClassLoader()));
    }

    @InPlaceOf(
            owner = DocumentBuilderFactory.class,
            methods = {"newInstance", "newDefaultInstance"})
    public static DocumentBuilderFactory documentBuilders() {
        DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultInstance();
        factory.setAttribute(XMLConstants.ACCESS_EXTERNAL_DTD, "");
        factory.setAttribute(XMLConstants.ACCESS_EXTERNAL_SCHEMA, "");
        return factory;
    }

    @InPlaceOf(
            owner = DocumentBuilderFactory.class,
            methods = {"newNSInstance", "newDefaultNSInstance"})
    public static DocumentBuilderFactory documentBuildersWithNamespaces() {
        DocumentBuilderFactory factory = documentBuilders();
        factory.setNamespaceAware(true);
        return factory;
    }

    @InPlaceOf(owner = DocumentBuilderFactory.class, methods = "setXIncludeAware")
    public static void setIncluding(DocumentBuilderFactory factory, boolean includes) {
        refuseIncluding(includes);
    }

    @InPlaceOf(owner = SAXParserFactory.class, methods = "setXIncludeAware")
    public static void setIncluding(SAXParserFactory factory, boolean includes) {
        refuseIncluding(includes);
    }

    @InPlaceOf(owner = SAXParserFactory.class, methods = "newSAXParser")
    public static SAXParser saxParser(SAXParserFactory factory) throws ParserConfigurationException, SAXException {
        SAXParser parser = factory.newSAXParser();
        parser.setProperty(XMLConstants.ACCESS_EXTERNAL_DTD, "");
        parser.setProperty(XMLConstants.ACCESS_EXTERNAL_SCHEMA, "");
        return parser;
    }

    @InPlaceOf(
            owner = XMLInputFactory.class,
            methods = {"newInstance", "newFactory", "newDefaultFactory"})
    public static XMLInputFactory streamReaders() {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLConstants.ACCESS_EXTERNAL_DTD, "");
        return factory;
    }

    private static void refuseIncluding(boolean includes) {
        if (includes) {
            Guards.refuse("XInclude is not allowed: an XML reader in a vat cannot open files or sockets");
        }
    }

    private static Map<String, Map<String, String>> index() {
        Map<String, Map<String, String>> names = new HashMap<>();
        for (Method method : Substitutes.class.getMethods()) {
            InPlaceOf original = method.getAnnotation(InPlaceOf.class);
            if (original != null) {
                String descriptor = MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                        .descriptorString();
                for (String name : original.methods()) {
                    names.computeIfAbsent(SourceLines.nameOf(original.owner()) + "." + name, _ -> new HashMap<>())
                            .put(descriptor, method.getName());
                }
            }
        }
        return names;
    }
}
