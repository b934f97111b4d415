package dev.vatline.values;

import dev.vatline.api.Migration;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A method that is marked {@link Migration}, and the shape of what it converts. */
public final class Migrator {
    private final Method method;
    private final String label;
    private final Shape earlier;
    private final Invoker invoker;

    private Migrator(Method method, Map<Type, Shape> bindings) {
        this.method = method;
        label = method.getDeclaringClass().getSimpleName() + "." + method.getName();
        try {
            if (method.getParameterCount() != 1) {
                throw ValueException.unsupported("a migration has one parameter");
            }
            earlier = Shapes.resolve(method.getGenericParameterTypes()[0], bindings);
            requireFit(method, earlier);
        } catch (ValueException error) {
            throw error.in(label);
        }
        invoker = new Invoker(method);
    }

    /** The migrations of a record or a durable class: from form 1, from form 2 and so on. */
    public static List<Migrator> of(Class<?> type, Map<Type, Shape> bindings) {
        return methodsOf(type).stream()
                .map(method -> new Migrator(method, bindings))
                .toList();
    }

    static List<Method> methodsOf(Class<?> type) {
        List<Method> methods = Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                .flatMap(level -> Arrays.stream(level.getDeclaredMethods()))
                .filter(method -> method.isAnnotationPresent(Migration.class) && !method.isBridge())
                .sorted(Comparator.comparingInt(Migrator::from))
                .toList();
        for (int form = 1; form <= methods.size(); form++) {
            if (from(methods.get(form - 1)) != form || form == Cbor.MAX_FORM) {
                throw ValueException.unsupported(type.getSimpleName()
                        + " needs exactly one migration from each earlier form, counting from 1: see form " + form);
            }
        }
        return methods;
    }

    /** The error for saved data that is in a later form than its class. */
    public static ValueException laterForm(Class<?> type, int form) {
        return ValueException.wrongType(
                type.getSimpleName() + " was written in form " + form + ", which only a later version can read");
    }

    public Method method() {
        return method;
    }

    public Shape earlier() {
        return earlier;
    }

    /** Runs it. A record's has no receiver. */
    public @Nullable Object run(@Nullable Object receiver, @Nullable Object old) {
        try {
            return invoker.invoke(receiver, new Object[] {old});
        } catch (RuntimeException error) {
            throw ValueException.wrongType("the migration " + label + " threw " + error);
        }
    }

    private static int from(Method method) {
        return method.getAnnotation(Migration.class).from();
    }

    private static void requireFit(Method method, Shape earlier) {
        Class<?> owner = method.getDeclaringClass();
        boolean isStatic = Modifier.isStatic(method.getModifiers());
        if (owner.isRecord() && !(isStatic && method.getReturnType() == owner)) {
            throw ValueException.unsupported("a record's migration is static, and returns the record");
        } else if (!owner.isRecord() && (isStatic || method.getReturnType() != void.class)) {
            throw ValueException.unsupported("an object's migration is void, and not static");
        } else if (!(earlier instanceof RecordShape) && (!owner.isRecord() || from(method) > 1)) {
            throw ValueException.unsupported("its parameter must be a record of what was saved");
        } else if (earlier instanceof MapShape || earlier instanceof Shape.OptionalOf || earlier == Scalar.ANY) {
            throw ValueException.unsupported("a record cannot take the place of " + earlier.describe());
        }
    }
}
