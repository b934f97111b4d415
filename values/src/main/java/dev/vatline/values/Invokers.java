package dev.vatline.values;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import org.jspecify.annotations.Nullable;

/** Method handles of one type, so that a call needs no reflection and wraps no exception. */
final class Invokers {
    private Invokers() {}

    static MethodHandle of(Executable executable) {
        executable.setAccessible(true);
        MethodHandle direct;
        try {
            direct = switch (executable) {
                case Method method -> MethodHandles.lookup().unreflect(method).asFixedArity();
                case Constructor<?> constructor ->
                    MethodHandles.dropArguments(
                            MethodHandles.lookup()
                                    .unreflectConstructor(constructor)
                                    .asFixedArity(),
                            0,
                            Object.class);
            };
        } catch (IllegalAccessException error) {
            throw ValueException.unsupported(executable + " cannot be reached");
        }
        if (Modifier.isStatic(executable.getModifiers())) {
            direct = MethodHandles.dropArguments(direct, 0, Object.class);
        }
        return direct.asType(direct.type().generic()).asSpreader(Object[].class, executable.getParameterCount());
    }

    /** Throws what the target throws, checked or not. */
    static @Nullable Object invoke(MethodHandle invoker, @Nullable Object receiver, @Nullable Object[] arguments) {
        try {
            return (Object) invoker.invokeExact(receiver, arguments);
        } catch (Throwable error) {
            throw Invokers.<RuntimeException>rethrow(error);
        }
    }

    @SuppressWarnings("unchecked")
    private static <E extends Throwable> RuntimeException rethrow(Throwable error) throws E {
        throw (E) error;
    }
}
