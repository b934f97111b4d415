package dev.vatline.values;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the shape of a declared type, or says why it is not a value. */
public final class Shapes {
    private static final Map<Class<?>, Shape> FIXED = fixed();
    private static final int MAX_SELF_NESTING = 5;

    private static final ClassValue<Shape> OF_CLASS = new PerClass<>(type -> resolve(type, List.of()));

    private Shapes() {}

    /** The shape of a type, all of whose parts have been checked. Callers keep it. */
    public static Shape of(Type type) {
        return of(type, Map.of());
    }

    /** As above, for a type that mentions type variables. */
    public static Shape of(Type type, Map<Type, Shape> bindings) {
        Shape shape = resolve(type, bindings);
        check(shape);
        return shape;
    }

    /** Throws a {@link ValueException} if any part of a shape is not a value. */
    public static void check(Shape shape) {
        var _ = anyPart(shape, _ -> false);
    }

    /** Generates the classes that reading it needs. */
    public static void prepare(Shape shape) {
        var _ = anyPart(shape, part -> {
            if (part instanceof RecordShape record) {
                record.record().prepare();
            }
            return false;
        });
    }

    /** Whether a shape, or any that is inside it, passes a test. */
    public static boolean anyPart(Shape shape, Predicate<Shape> test) {
        return anyPart(shape, test, new HashSet<>(), new ArrayList<>());
    }

    /**
     * Whether a record or a sealed interface adds nothing to those that enclose it. A type such as {@code
     * Nest<T>(Nest<List<T>> next)} never repeats, so it is cut off.
     */
    public static boolean repeats(Shape outer, Shape inner, List<Shape> enclosing) {
        return outer.equals(inner)
                || (isSameClass(outer, inner)
                        && enclosing.stream()
                                        .filter(other -> isSameClass(other, inner))
                                        .count()
                                > MAX_SELF_NESTING);
    }

    private static boolean isSameClass(Shape one, Shape other) {
        return one instanceof RecordShape record && other instanceof RecordShape that && record.type() == that.type();
    }

    static Shape resolve(Type type, Map<Type, Shape> bindings) {
        return switch (type) {
            case Class<?> plain -> FIXED.containsKey(plain) ? FIXED.get(plain) : OF_CLASS.get(plain);
            case ParameterizedType generic
            when isRemote((Class<?>) generic.getRawType()) ->
                new Shape.RemoteOf((Class<?>) generic.getRawType(), argumentsOf(generic, bindings));
            case ParameterizedType generic ->
                resolve(
                        (Class<?>) generic.getRawType(),
                        Arrays.stream(generic.getActualTypeArguments())
                                .map(argument -> resolve(argument, bindings))
                                .toList());
            case GenericArrayType array -> arrayOf(resolve(array.getGenericComponentType(), bindings), erasure(array));
            case WildcardType wildcard -> resolve(wildcard.getUpperBounds()[0], bindings);
            default -> {
                Shape bound = bindings.get(type);
                if (bound == null) {
                    throw ValueException.unsupported("the type " + type.getTypeName()
                            + " is not known at run time, or is not a value: declare a concrete one");
                }
                yield bound;
            }
        };
    }

    /** One who knows what {@code T} is casts a {@code T[]} to an array of that. */
    private static Shape arrayOf(Shape item, Class<?> erased) {
        Class<?> known = switch (item) {
            case Scalar scalar -> scalar.type();
            case Shape.Primitive primitive -> primitive.type();
            case Shape.OptionalOf _ -> Optional.class;
            case Shape.RemoteOf remote -> remote.type();
            case Shape.PromiseOf _ -> Promise.class;
            case Shape.ResolverOf _ -> Resolver.class;
            case ItemsShape items -> items.type();
            case MapShape map -> map.type();
            case EnumShape constants -> constants.type();
            case RecordShape record -> record.type();
            case SealedShape sealed -> sealed.type();
            case ConvertedShape converted -> converted.type();
        };
        return new ItemsShape(erased.isAssignableFrom(known.arrayType()) ? known.arrayType() : erased, item);
    }

    /** What the type variables of all a type's ancestors are, added to what its own are. */
    public static Map<Type, Shape> inherited(Class<?> type, Map<Type, Shape> own) {
        Map<Type, Shape> bindings = new HashMap<>(own);
        Stream.concat(Stream.ofNullable(type.getGenericSuperclass()), Arrays.stream(type.getGenericInterfaces()))
                .forEach(parent -> bindings.putAll(inherited(
                        erasure(parent),
                        parent instanceof ParameterizedType generic ? argumentsOf(generic, own) : Map.of())));
        return bindings;
    }

    public static Class<?> erasure(Type type) {
        return switch (type) {
            case ParameterizedType generic -> (Class<?>) generic.getRawType();
            case GenericArrayType array ->
                erasure(array.getGenericComponentType()).arrayType();
            case TypeVariable<?> variable -> erasure(variable.getBounds()[0]);
            default -> (Class<?>) type;
        };
    }

    /** An argument that is not a value is left out, which is a fault only if a field or a method uses it. */
    private static Map<Type, Shape> argumentsOf(ParameterizedType generic, Map<Type, Shape> bindings) {
        Map<Type, Shape> arguments = new HashMap<>();
        Type[] variables = erasure(generic).getTypeParameters();
        for (int i = 0; i < variables.length; i++) {
            try {
                arguments.put(variables[i], resolve(generic.getActualTypeArguments()[i], bindings));
            } catch (ValueException _) {
                arguments.remove(variables[i]);
            }
        }
        return arguments;
    }

    static boolean isRemote(Class<?> type) {
        return type.isInterface() && Remote.class.isAssignableFrom(type) && !Promise.class.isAssignableFrom(type);
    }

    static ValueException notAValue(Class<?> type) {
        String advice = Remote.class.isAssignableFrom(type) || Durable.class.isAssignableFrom(type)
                ? "refer to an object by its remote interface"
                : "use a record, an enum, a collection, a remote interface or a simple type, or give it a Conversion";
        return ValueException.unsupported(type.getName() + " is not a value: " + advice);
    }

    private static Shape resolve(Class<?> type, List<Shape> arguments) {
        Shape first = arguments.isEmpty() ? Scalar.ANY : arguments.getFirst();
        if (type == Promise.class) {
            if (first instanceof Shape.PromiseOf) {
                throw ValueException.unsupported("a promise's value cannot be a promise");
            }
            return new Shape.PromiseOf(first);
        } else if (type == Resolver.class) {
            return new Shape.ResolverOf(first);
        } else if (type == Optional.class) {
            if (first instanceof Shape.OptionalOf) {
                throw ValueException.unsupported("an Optional cannot hold an Optional");
            }
            return new Shape.OptionalOf(first);
        } else if (isRemote(type)) {
            return new Shape.RemoteOf(type);
        } else if (Remote.class.isAssignableFrom(type)) {
            throw notAValue(type);
        } else if (type.isArray()) {
            return new ItemsShape(type, resolve(type.componentType(), Map.of()));
        } else if (ItemsShape.covers(type, first)) {
            return new ItemsShape(type, first);
        } else if (MapShape.covers(type, first)) {
            Shape value = arguments.isEmpty() ? Scalar.ANY : arguments.getLast();
            return new MapShape(type, first, value);
        } else if (type.isEnum()) {
            return EnumShape.of(type);
        } else if (type.isRecord()) {
            return new RecordShape(type, bind(type, arguments));
        } else if (type.isInterface() && type.isSealed()) {
            return SealedShape.of(type, bind(type, arguments));
        }
        return ConvertedShape.covering(type)
                .filter(shape -> shape.type() == type)
                .orElseThrow(() -> notAValue(type));
    }

    static Map<Type, Shape> bind(Class<?> type, List<Shape> arguments) {
        Map<Type, Shape> bindings = new HashMap<>();
        Type[] variables = type.getTypeParameters();
        for (int i = 0; i < variables.length; i++) {
            bindings.put(variables[i], i < arguments.size() ? arguments.get(i) : Scalar.ANY);
        }
        return bindings;
    }

    private static boolean anyPart(Shape shape, Predicate<Shape> test, Set<Shape> seen, List<Shape> enclosing) {
        if (!seen.add(shape) || enclosing.stream().anyMatch(outer -> repeats(outer, shape, enclosing))) {
            return false;
        }
        Collection<Shape> parts = switch (shape) {
            case Scalar _, Shape.Primitive _, Shape.RemoteOf _, EnumShape _ -> List.of();
            case Shape.OptionalOf(Shape content) -> List.of(content);
            case Shape.PromiseOf(Shape value) -> List.of(value);
            case Shape.ResolverOf(Shape value) -> List.of(value);
            case ItemsShape items -> List.of(items.item());
            case MapShape map -> List.of(map.key(), map.value());
            case RecordShape record ->
                Stream.concat(
                                record.components().stream(),
                                record.migrations().stream().map(Migrator::earlier))
                        .toList();
            case SealedShape sealed -> sealed.cases().values();
            case ConvertedShape converted -> List.of(converted.saved());
        };
        enclosing.add(shape);
        boolean found = test.test(shape) || parts.stream().anyMatch(part -> anyPart(part, test, seen, enclosing));
        enclosing.removeLast();
        return found;
    }

    private static Map<Class<?>, Shape> fixed() {
        Map<Class<?>, Shape> shapes = new HashMap<>();
        for (Scalar scalar : Scalar.values()) {
            shapes.put(scalar.type(), scalar);
            Class<?> primitive = MethodType.methodType(scalar.type()).unwrap().returnType();
            if (primitive.isPrimitive() && scalar != Scalar.VOID) {
                Object zero = Array.get(Array.newInstance(primitive, 1), 0);
                shapes.put(primitive, new Shape.Primitive(scalar, primitive, zero));
            }
        }
        return shapes;
    }
}
