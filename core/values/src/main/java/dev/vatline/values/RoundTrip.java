package dev.vatline.values;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.api.spi.Ready;
import dev.vatline.wire.Value;
import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.Spliterator;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks that a value which has been written would be read back the same, as its declared type. */
public final class RoundTrip {
    private static final Set<Class<?>> PLAIN_TYPES = Set.of(
            String.class,
            Boolean.class,
            Long.class,
            Float.class,
            Double.class,
            BigInteger.class,
            BigDecimal.class,
            byte[].class);

    private static final Set<String> BEHAVIOUR = Set.of(
            "add",
            "addFirst",
            "addLast",
            "contains",
            "get",
            "offer",
            "offerFirst",
            "offerLast",
            "push",
            "put",
            "removeEldestEntry");

    /** Whether a class extends one of the JDK's collections to change what it keeps or finds. */
    private static final ClassValue<Boolean> HAS_RULES = new PerClass<>(type -> type.getClassLoader() != null
            && (Arrays.stream(type.getDeclaredMethods())
                            .anyMatch(method -> BEHAVIOUR.contains(method.getName()) && overrides(method))
                    || RoundTrip.HAS_RULES.get(type.getSuperclass())));

    /** The immutable collections that are saved. Nobody else can extend these classes. */
    private static final Pattern FROZEN = Pattern.compile("""
            java\\.util\\.(ImmutableCollections\\$\\w+ | Collections\\$(Empty|Singleton|Copies)(List|Set|Map))
            | java\\.util\\.stream\\.Collectors\\$Partition
            | com\\.google\\.common\\.collect\\.Immutable(Collection|Map)
            | kotlin\\.collections\\.(Empty(List|Set|Map) | builders\\.(List|Set|Map)Builder)
            | kotlin\\.enums\\.EnumEntriesList""", Pattern.COMMENTS);

    private static final ClassValue<Boolean> IS_PLAIN_AND_FROZEN = new PerClass<>(type -> type != Object.class
            && (FROZEN.matcher(type.getName()).matches() || RoundTrip.IS_PLAIN_AND_FROZEN.get(type.getSuperclass())));

    private final Scope scope;

    /** How many parts have been met that may be read as something which is not equal to them. */
    private int inexactParts;

    /** Each is given a new name whenever it is written. */
    private int failedPromises;

    private RoundTrip(Scope scope) {
        this.scope = scope;
    }

    /** An override that takes narrower types has a bridge, which takes those of the JDK's method. */
    private static boolean overrides(Method method) {
        return Stream.<Class<?>>iterate(method.getDeclaringClass(), Objects::nonNull, Class::getSuperclass)
                .filter(type -> type.getClassLoader() == null)
                .flatMap(type -> Arrays.stream(type.getDeclaredMethods()))
                .anyMatch(inherited -> inherited.getName().equals(method.getName())
                        && Arrays.equals(inherited.getParameterTypes(), method.getParameterTypes()));
    }

    /** Throws a {@link ValueException} if not. Writing comes first, since it refuses a value that contains itself. */
    public static void require(@Nullable Object value, Shape shape, Scope scope) {
        if (!(shape instanceof Shape.Primitive)) {
            new RoundTrip(scope).check(value, shape);
        }
    }

    private void check(@Nullable Object value, Shape shape) {
        // The usual shapes are told apart here, since a switch on types costs more than their checks.
        if (shape instanceof RecordShape record && value != null) {
            record(as(record.type(), value, shape), record);
        } else if (value != null
                && !(shape instanceof Shape.Primitive)
                && !(shape instanceof Scalar scalar && scalar.type() == value.getClass())) {
            requireOther(value, shape);
            inexactParts += isExact(value, shape) ? 0 : 1;
            failedPromises += value instanceof Ready.Rejected ? 1 : 0;
        } else if (value == null && shape instanceof Shape.OptionalOf) {
            inexactParts++;
        }
    }

    /** Whether it is sure to be equal to what is read, provided that its parts are. */
    private static boolean isExact(Object value, Shape shape) {
        return shape instanceof EnumShape
                || shape instanceof SealedShape
                || shape instanceof Shape.OptionalOf
                || (shape instanceof ItemsShape items && items.type() == List.class)
                || value instanceof String
                || value instanceof Long
                || References.handleOf(value) != null;
    }

    private void requireOther(Object value, Shape shape) {
        switch (shape) {
            case Scalar scalar when scalar == Scalar.ANY -> plain(value);
            case Scalar scalar -> as(scalar.type(), value, shape);
            case EnumShape constants -> as(constants.type(), value, shape);
            case SealedShape sealed -> {
                as(sealed.type(), value, shape);
                if (value instanceof Record) {
                    check(
                            value,
                            Objects.requireNonNull(sealed.cases()
                                    .get(RecordType.of(value.getClass()).tag())));
                }
            }
            case Shape.OptionalOf(Shape content) ->
                check(((Optional<?>) as(Optional.class, value, shape)).orElse(null), content);
            case ItemsShape items
            when items.type().isArray() && value instanceof Object[] -> items(value, items.item());
            case ItemsShape items -> items(as(items.type(), value, shape), items.item());
            case MapShape map -> entries((Map<?, ?>) as(map.type(), value, shape), map.key(), map.value());
            case Shape.PromiseOf(Shape content) -> {
                if (as(Promise.class, value, shape) instanceof Ready.Fulfilled<?> settled) {
                    check(settled.value(), content);
                }
            }
            case Shape.RemoteOf remote -> {
                if (remote.type() != Remote.class) {
                    remote.methods().requireProxies();
                }
                if (as(Remote.class, value, shape) instanceof Ready.Fulfilled<?> settled
                        && !(settled.value() instanceof Remote)) {
                    throw ValueException.wrongType("expected a reference, but got a value");
                }
            }
            case ConvertedShape converted -> converted.requireRoundTrip(as(converted.type(), value, shape), scope);
            case Shape.ResolverOf _ -> as(Resolver.class, value, shape);
            case Shape.Primitive _, RecordShape _ -> throw new AssertionError(shape);
        }
    }

    /** An unchecked cast can put anything in a collection. */
    private static Object as(Class<?> type, Object value, Shape shape) {
        if (!type.isInstance(value)) {
            throw ValueException.wrongType("expected " + shape.describe() + ", but got "
                    + value.getClass().getSimpleName());
        }
        return value;
    }

    /** Reading runs the constructor again, on components that may have been changed since it accepted them. */
    private void record(Object value, RecordShape shape) {
        RecordType type = shape.record();
        List<Shape> shapes = shape.components();
        @Nullable Object[] components = type.components(value);
        for (int i = 0; i < components.length; i++) {
            try {
                check(components[i], shapes.get(i));
            } catch (ValueException error) {
                throw error.in(shape.describe() + "." + type.names().get(i));
            }
        }
        if (type.isPlain()) {
            return;
        }
        for (int i = 0; i < components.length; i++) {
            components[i] = components[i] == null ? shapes.get(i).ofNull() : components[i];
        }
        Snapshot before = Snapshot.of(components);
        @Nullable Object[] again = type.components(type.make(components));
        if (before.isOutdated()) {
            throw constructorWouldChange(shape.type(), "a collection");
        }
        for (int i = 0; i < components.length; i++) {
            if (!Parts.areSame(components[i], again[i])) {
                throw constructorWouldChange(shape.type(), type.names().get(i));
            }
        }
    }

    static ValueException constructorWouldChange(Class<?> record, String what) {
        return ValueException.unsupported("the constructor of " + record.getSimpleName() + " would change " + what
                + " each time that it is read: convert it in a static method instead");
    }

    private static void requireNoRulesOfItsOwn(Object collection) {
        if (Repeats.isPlain(collection)) {
            return;
        }
        Object inside = Views.innermost(collection);
        Class<?> type = inside.getClass();
        boolean isMutable = Repeats.isMutable(inside);
        if (inside instanceof IdentityHashMap || inside instanceof WeakHashMap) {
            throw wouldChange(inside, "use a HashMap");
        } else if (!isMutable && !IS_PLAIN_AND_FROZEN.get(type)) {
            throw ValueException.unsupported("this " + type.getName()
                    + " would come back as a plain collection, without any rules of its own: copy it to an ArrayList,"
                    + " a LinkedHashSet or a LinkedHashMap");
        } else if (isMutable && type != PlainRecord.class && HAS_RULES.get(type)) {
            throw ValueException.unsupported("this " + type.getName()
                    + " would come back as a plain collection, without the methods that it overrides");
        } else if (Views.unwrapped(collection) instanceof LinkedHashMap<?, ?> linked && Views.isInAccessOrder(linked)) {
            throw wouldChange(inside, "it would stop following the order of access, so remove and put a key instead");
        }
    }

    private void items(Object value, Shape item) {
        requireNoRulesOfItsOwn(value);
        if (value instanceof Queue && !(value instanceof Deque)) {
            throw wouldChange(value, "use an ArrayDeque");
        } else if (value instanceof Set<?> set) {
            requireDistinct(set, set instanceof SortedSet, item);
        }
        if (value instanceof Set<?> set) {
            set.forEach(one -> key(one, item));
        } else if (value instanceof Collection<?> items) {
            items.forEach(one -> check(one, item));
        } else if (value instanceof Object[] array) {
            items(Arrays.asList(array), item);
        }
    }

    private void entries(Map<?, ?> map, Shape key, Shape value) {
        requireNoRulesOfItsOwn(map);
        requireDistinct(map.keySet(), map instanceof SortedMap, key);
        map.forEach((itsKey, itsValue) -> {
            key(itsKey, key);
            check(itsValue, value);
        });
    }

    /** What comes back unequal would not be found again. It could then be added twice, and the set could not be read. */
    private void key(@Nullable Object key, Shape shape) {
        int inexact = inexactParts;
        int failed = failedPromises;
        check(key, shape);
        if (inexactParts == inexact || failedPromises > failed) {
            return;
        }
        Value written = ValueWriter.write(scope, out -> out.value(key));
        Object read = readBack(written, shape);
        // An array, for one, is equal to no copy of it, and its program cannot expect that.
        if (!(Objects.equals(key, read) && Objects.equals(read, key))
                && Objects.equals(read, readBack(written, shape))) {
            throw ValueException.unsupported("an item of a set, or a key of a map, would come back unequal to this "
                    + shape.describe() + ": use Optional.empty() for null, a List or a Set for another collection,"
                    + " and a reference for Promise.of(it)");
        }
    }

    private @Nullable Object readBack(Value written, Shape shape) {
        ValueReader in = ValueReader.open(written, scope);
        in.expectSaved();
        return in.value(shape);
    }

    /** Items that were changed inside a set can have become equal, or have left their order. */
    private static void requireDistinct(Set<?> set, boolean isSorted, Shape item) {
        if (!isSorted && set.getClass().getEnclosingClass() == Collections.class && hasComparator(set.spliterator())) {
            throw wouldChange(set, "it is a view of a sorted set or map with a comparator, so copy it to a list");
        } else if (isSorted && !item.hasNaturalOrder()) {
            throw wouldChange(set, "declare its items or keys as a type that is Comparable");
        }
        boolean canChange = item == Scalar.ANY
                || !(item instanceof Scalar || item instanceof EnumShape || item instanceof Shape.RemoteOf);
        if (canChange && (isSorted ? new TreeSet<>(new ArrayList<>(set)) : new HashSet<>(set)).size() < set.size()) {
            throw ValueException.unsupported("two items of a set, or two keys of a map, have become equal");
        }
    }

    /** The JDK's wrappers hide what they wrap, but pass on its spliterator. */
    private static boolean hasComparator(Spliterator<?> items) {
        return items.hasCharacteristics(Spliterator.SORTED)
                && items.getComparator() != null
                && !items.getComparator().equals(Comparator.naturalOrder());
    }

    private void plain(Object value) {
        if (value instanceof List<?>) {
            items(value, Scalar.ANY);
        } else if (value instanceof Map<?, ?> map) {
            if (map.keySet().stream().anyMatch(Objects::isNull)) {
                throw wouldChange(value, "where the declared type is Object, a map cannot have a null key");
            }
            entries(map, Scalar.STRING, Scalar.ANY);
        } else if (!PLAIN_TYPES.contains(value.getClass())
                && !(value instanceof Resolver)
                && !(value instanceof Remote && !(value instanceof Ready.Fulfilled))) {
            throw wouldChange(value, "where the declared type is Object, only plain data is saved. Declare its type");
        }
    }

    private static ValueException wouldChange(Object value, String advice) {
        return ValueException.unsupported(
                "this " + value.getClass().getSimpleName() + " would not come back the same: " + advice);
    }
}
