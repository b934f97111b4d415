package dev.vatline.values;

import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A method or a constructor that a message can name. */
public final class RemoteMethod {
    private final String name;
    private final String label;
    private final List<Shape> parameters = new ArrayList<>();
    private final @Nullable Shape result;
    private final Executable executable;
    private final boolean takesPlainData;

    private final Invoker invoker;
    private final @Nullable RecordedMethod recorded;

    RemoteMethod(Executable executable, Map<Type, Shape> bindings) {
        this.executable = executable;
        String owner = executable.getDeclaringClass().getSimpleName();
        name = SavedNames.of(executable, executable.getName());
        invoker = new Invoker(executable);
        label = executable instanceof Method ? owner + "." + executable.getName() : "new " + owner;
        try {
            for (Type parameter : executable.getGenericParameterTypes()) {
                parameters.add(Shapes.of(parameter, bindings));
            }
            result = executable instanceof Method method ? resultOf(method, bindings) : null;
            recorded = RecordedMethod.of(executable);
        } catch (ValueException error) {
            throw error.in(label);
        }
        takesPlainData = executable.getDeclaringClass().getTypeParameters().length > 0
                || parameters.stream().anyMatch(each -> Shapes.anyPart(each, part -> part == Scalar.ANY));
    }

    /** Whether its receiver may read an argument without its type. */
    boolean takesPlainData() {
        return takesPlainData;
    }

    public static RemoteMethod of(Constructor<?> constructor) {
        return new RemoteMethod(constructor, Map.of());
    }

    public @Nullable RecordedMethod recorded() {
        return recorded;
    }

    /** The name in messages. */
    public String name() {
        return name;
    }

    /** The name in the source. */
    public String javaName() {
        return executable.getName();
    }

    /** As its interface or class declares it. */
    public Executable executable() {
        return executable;
    }

    /** The name for people. */
    public String label() {
        return label;
    }

    public List<Shape> parameters() {
        return parameters;
    }

    /** They are {@code arg0} and so on, unless the class was compiled with {@code -parameters}. */
    public List<String> parameterNames() {
        return Arrays.stream(executable.getParameters()).map(Parameter::getName).toList();
    }

    /** A promise or a remote interface, or null if it has no result. */
    public @Nullable Shape resultShape() {
        return result;
    }

    public boolean hasResult() {
        return result != null;
    }

    /** What the caller gets, given the handle of the result. */
    public Object result(NameHandle handle) {
        return switch (Objects.requireNonNull(result)) {
            case Shape.RemoteOf remote -> remote.proxy(handle);
            case Shape.PromiseOf(Shape value) -> new NamedPromise<>(handle, value);
            default -> throw new AssertionError(result);
        };
    }

    /** Reads the rest of a list as the arguments. At the end, optional ones may be left out, and nulls are ignored. */
    public @Nullable Object[] readArguments(ValueReader in) {
        @Nullable Object[] arguments = new Object[parameters.size()];
        if (in.isSaved()) {
            in.refuseWanted();
        } else {
            in.refuseUnknownArguments();
        }
        boolean more = in.nextItem();
        for (int i = 0; i < arguments.length; i++) {
            Shape shape = parameters.get(i);
            if (!more && !(shape instanceof Shape.OptionalOf)) {
                throw wrongCount(String.valueOf(i));
            }
            try {
                arguments[i] = more ? in.value(shape) : shape.ofAbsent();
            } catch (ValueException error) {
                throw error.in("argument " + (i + 1) + " of " + label);
            }
            more = more && in.nextItem();
        }
        for (; more; more = in.nextItem()) {
            if (in.token() != ItemKind.NULL) {
                throw wrongCount("more");
            }
        }
        return arguments;
    }

    /** Throws a {@link ValueException} unless these arguments, once written, would be read back the same. */
    public void requireRoundTrip(List<?> arguments, Scope scope) {
        for (int i = 0; i < arguments.size(); i++) {
            try {
                RoundTrip.require(arguments.get(i), parameters.get(i), scope);
            } catch (ValueException error) {
                throw error.in("argument " + (i + 1) + " of " + label);
            }
        }
    }

    void prepare() {
        invoker.prepare();
        Stream.concat(parameters.stream(), Stream.ofNullable(result)).forEach(Shapes::prepare);
    }

    /** Runs it, and throws what it throws. A constructor has no receiver. */
    public @Nullable Object invoke(@Nullable Object receiver, @Nullable Object[] arguments) {
        return invoker.invoke(receiver, arguments);
    }

    private ValueException wrongCount(String got) {
        return ValueException.wrongType(label + " takes "
                + parameters.stream().map(Shape::describe).collect(Collectors.joining(", ", "(", ")")) + ", but got "
                + got + " arguments");
    }

    private static @Nullable Shape resultOf(Method method, Map<Type, Shape> bindings) {
        if (method.getReturnType() == void.class) {
            return null;
        }
        Shape shape = Shapes.of(method.getGenericReturnType(), bindings);
        if (shape instanceof Shape.PromiseOf || shape instanceof Shape.RemoteOf) {
            return shape;
        }
        throw ValueException.unsupported(
                "a call cannot wait, so it must return Promise<" + shape.describe() + ">, a remote interface or void");
    }
}
