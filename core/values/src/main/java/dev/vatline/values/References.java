package dev.vatline.values;

import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.api.spi.Ready;
import java.lang.reflect.Proxy;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Makes the references, promises and resolvers that programs hold, and finds their handles. */
public final class References {
    private References() {}

    public static <T extends Remote> T proxy(NameHandle handle, Class<T> type) {
        if (!Shapes.isRemote(type)) {
            throw ValueException.unsupported(type.getName() + " is not an interface that extends Remote");
        }
        return type.cast(new Shape.RemoteOf(type).proxy(handle));
    }

    /** A promise whose value is read as {@code valueType}. */
    public static <T extends @Nullable Object> Promise<T> promise(NameHandle handle, Type valueType) {
        return promise(handle, Shapes.of(valueType));
    }

    public static <T extends @Nullable Object> Promise<T> promise(NameHandle handle, Shape value) {
        return new NamedPromise<>(handle, value);
    }

    public static <T extends @Nullable Object> Resolver<T> resolver(NameHandle handle) {
        return new NamedResolver<>(handle);
    }

    /** A client's own promise. With no type, that is learnt from the use of its resolver. */
    public static <T extends @Nullable Object> Deferred<T> deferred(
            NameHandle promise, NameHandle resolver, @Nullable Type valueType) {
        var type = new LearnedType();
        if (valueType != null) {
            type.declaredAs(Shapes.of(valueType));
        }
        return new Deferred<T>(new NamedPromise<T>(promise, type), new NamedResolver<T>(resolver, type));
    }

    /** Null for anything that has no name yet: a local object, a promise that was made settled, or a value. */
    public static @Nullable NameHandle handleOf(@Nullable Object object) {
        return switch (object) {
            case NamedPromise<?> promise -> promise.handle();
            case NamedResolver<?> resolver -> resolver.handle();
            case Proxy proxy -> handleOf(Proxy.getInvocationHandler(proxy));
            case null, default -> null;
        };
    }

    static boolean isReference(Object value) {
        return value instanceof Remote || value instanceof Resolver;
    }

    /** The handle of a reference, which is given a name if it has none. */
    public static NameHandle exported(Remote reference, Scope scope) {
        NameHandle handle = handleOf(reference);
        if (handle != null) {
            return handle;
        }
        return switch (reference) {
            case Ready.Rejected<?> promise -> scope.broken(Outcomes.rejection(promise.error(), scope.origin()));
            case Ready.Fulfilled<?>(Remote value) -> exported(value, scope);
            case Ready.Fulfilled<?> _ -> throw ValueException.wrongType("expected a reference, but got a value");
            default -> scope.export(reference);
        };
    }

    /** Calls a method by name, with no interface. The result is read as plain data. */
    public static Promise<@Nullable Object> call(Remote target, String method, List<?> arguments) {
        NameHandle handle = handleOf(target);
        if (handle == null) {
            throw new IllegalArgumentException("the target is not a reference");
        }
        NameHandle result = NamedPromise.send(handle, method, arguments, null);
        return new NamedPromise<>(Objects.requireNonNull(result), Scalar.ANY);
    }
}
