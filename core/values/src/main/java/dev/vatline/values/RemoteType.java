package dev.vatline.values;

import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The methods of an interface that is called by message: a remote one, or an object's steps. */
public final class RemoteType {
    /** A message that has been read. */
    public record Call(RemoteMethod method, @Nullable Object[] arguments) {}

    private static final ClassValue<RemoteType> TYPES =
            new PerClass<>(type -> new RemoteType(type, Shapes.bind(type, List.of())));

    /** For each generic interface, by what its type variables are. */
    private static final ClassValue<Map<Map<Type, Shape>, RemoteType>> GENERIC_TYPES =
            new PerClass<>(_ -> new ConcurrentHashMap<>());

    private static final ClassValue<RemoteType> EXPORTED = new PerClass<>(implementation -> {
        List<Class<?>> choices = implementedBy(implementation);
        if (choices.size() != 1) {
            String problem = choices.isEmpty()
                    ? " implements no interface that extends Remote"
                    : " implements several remote interfaces: choose one with export(type, object)";
            throw ValueException.unsupported(implementation.getSimpleName() + problem);
        }
        return of(choices.getFirst(), implementation);
    });

    private static final ClassValue<List<Class<?>>> IMPLEMENTED = new PerClass<>(type -> {
        Set<Class<?>> all = new LinkedHashSet<>();
        for (Class<?> level = type; level != null; level = level.getSuperclass()) {
            Arrays.stream(level.getInterfaces()).filter(Shapes::isRemote).forEach(all::add);
        }
        return all.stream()
                .filter(one -> all.stream().noneMatch(other -> other != one && one.isAssignableFrom(other)))
                .toList();
    });

    private final Class<?> type;
    private final LabelSet names;
    /** In the order of their names. */
    private final RemoteMethod[] methods;
    /** The constructor of the JDK's proxy class, once there has been a proxy. */
    private volatile @Nullable Constructor<?> proxies;

    private final Map<String, RemoteMethod> bySavedName = new HashMap<>();
    private final Map<String, RemoteMethod> byJavaName = new HashMap<>();

    private RemoteType(Class<?> type, Map<Type, Shape> arguments) {
        this.type = type;

        Map<Type, Shape> bindings = Shapes.inherited(type, arguments);
        Map<String, Method> seen = new HashMap<>();
        for (Method method : type.getMethods()) {
            if (Modifier.isStatic(method.getModifiers()) || method.isSynthetic()) {
                continue;
            }
            Method twin = seen.put(method.getName(), method);
            if (twin != null && Arrays.equals(twin.getParameterTypes(), method.getParameterTypes())) {
                continue;
            }
            RemoteMethod remote = new RemoteMethod(method, bindings);
            if (twin != null || bySavedName.put(remote.name(), remote) != null) {
                throw ValueException.unsupported(
                        type.getSimpleName() + " has two methods named " + remote.name() + ": rename one");
            }
            byJavaName.put(method.getName(), remote);
        }
        names = new LabelSet(bySavedName.keySet());
        methods = bySavedName.values().toArray(RemoteMethod[]::new);
    }

    /** Throws a {@link ValueException} if a method cannot be called by message. */
    public static RemoteType of(Class<?> type) {
        return TYPES.get(type);
    }

    /** An interface with the type arguments that a class gives it. */
    public static RemoteType of(Class<?> type, Class<?> implementation) {
        List<Type> variables = List.of(type.getTypeParameters());
        if (variables.isEmpty()) {
            return of(type);
        }
        Map<Type, Shape> arguments = Shapes.inherited(implementation, Map.of());
        arguments.keySet().retainAll(variables);
        return of(type, arguments);
    }

    /** With no arguments, as for a class literal, type variables stand for plain data. */
    static RemoteType of(Class<?> type, Map<Type, Shape> arguments) {
        return arguments.isEmpty()
                ? of(type)
                : GENERIC_TYPES.get(type).computeIfAbsent(arguments, _ -> new RemoteType(type, arguments));
    }

    /** The one remote interface of a class. */
    public static RemoteType exportedBy(Class<?> implementation) {
        return EXPORTED.get(implementation);
    }

    /** A class's remote interfaces, without those that another of them extends. */
    public static List<Class<?>> implementedBy(Class<?> implementation) {
        return IMPLEMENTED.get(implementation);
    }

    public Class<?> type() {
        return type;
    }

    /** Whether this has a method that another interface lacks. */
    public boolean offersMoreThan(Class<?> other) {
        return other != type
                && !Arrays.stream(other.getMethods())
                        .map(Method::getName)
                        .toList()
                        .containsAll(byJavaName.keySet());
    }

    /** By the names in messages. */
    public Map<String, RemoteMethod> methods() {
        return new TreeMap<>(bySavedName);
    }

    public RemoteMethod method(Method method) {
        return Objects.requireNonNull(byJavaName.get(method.getName()));
    }

    /** Throws unless a reference can be read as this interface. */
    void requireProxies() {
        if (proxies == null) {
            try {
                var _ = proxy((_, _, _) -> null);
            } catch (IllegalArgumentException error) {
                throw ValueException.unsupported(
                        "a reference could not be read back as " + type.getSimpleName() + ": " + error.getMessage());
            }
        }
    }

    public Object proxy(InvocationHandler handler) {
        Constructor<?> constructor = proxies;
        if (constructor == null) {
            Object proxy = Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler);
            constructor = proxy.getClass().getConstructors()[0];
            proxies = constructor.trySetAccessible() ? constructor : null;
            return proxy;
        }
        try {
            return constructor.newInstance(handler);
        } catch (ReflectiveOperationException error) {
            if (error.getCause() instanceof Error exhausted) {
                throw exhausted;
            }
            throw new IllegalStateException(error);
        }
    }

    /** Generates the classes that its calls need, which their first turns would otherwise wait for. */
    public void prepare() {
        if (!type.isSealed()) {
            var _ = proxy((_, _, _) -> null);
        }
        bySavedName.values().forEach(RemoteMethod::prepare);
    }

    /** Throws a {@link ValueException} if the message is no call that this interface has. */
    public Call read(Value message, Scope scope) {
        ValueReader in = ValueReader.open(message, scope);
        in.startList();
        return read(in);
    }

    /** Reads the rest of a list as a method's name and its arguments. */
    public Call read(ValueReader in) {
        in.nextItem();
        int index = in.indexIn(names);
        if (index == LabelSet.UNKNOWN) {
            throw new ValueException(
                    ValueException.Kind.UNKNOWN_METHOD,
                    type.getSimpleName() + " has no method " + Values.quote(in.text()) + "; it has "
                            + methods().keySet());
        }
        return new Call(methods[index], methods[index].readArguments(in));
    }

    /** Delivers a message to an object that is not durable. Whatever goes wrong is in the outcome. */
    public Outcome dispatch(Object target, Value message, Scope scope) {
        Call call;
        try {
            call = read(message, scope);
        } catch (RuntimeException error) {
            return Outcomes.notRun(error, scope.origin());
        }
        try {
            return Outcomes.of(call.method().invoke(target, call.arguments()), scope);
        } catch (Throwable error) {
            return Outcomes.threw(error, scope.origin() + ", " + call.method().label());
        }
    }
}
