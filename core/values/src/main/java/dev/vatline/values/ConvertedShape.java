package dev.vatline.values;

import dev.vatline.api.Conversion;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A class that is written as another type, by a program's {@link Conversion}. */
public final class ConvertedShape implements Shape {
    /** {@link ValueWriter} has its own way to write these. */
    private static final List<Class<?>> WRITTEN_OTHERWISE =
            List.of(Collection.class, Map.class, TemporalAccessor.class, TemporalAmount.class);

    private static final ClassValue<Optional<ConvertedShape>> COVERING = new PerClass<>(type ->
            type.getClassLoader() == null || WRITTEN_OTHERWISE.stream().anyMatch(it -> it.isAssignableFrom(type))
                    ? Optional.empty()
                    : find(type));

    private final Class<?> type;
    private final Type savedType;
    private final Conversion<Object, Object> conversion;
    private final boolean hasEquals;
    /** Found on first use, because it can contain the converted class. */
    private volatile @Nullable Shape saved;

    @SuppressWarnings("unchecked")
    private ConvertedShape(Conversion<?, ?> conversion) {
        Type[] arguments = Stream.of(conversion.getClass().getGenericInterfaces())
                .flatMap(it -> it instanceof ParameterizedType generic && generic.getRawType() == Conversion.class
                        ? Stream.of(generic)
                        : Stream.empty())
                .findFirst()
                .orElseThrow(() -> ValueException.unsupported(
                        conversion.getClass().getName() + " must itself implement Conversion, with both of its types"))
                .getActualTypeArguments();
        this.type = Shapes.erasure(arguments[0]);
        this.savedType = arguments[1];
        this.conversion = (Conversion<Object, Object>) conversion;
        this.hasEquals = Stream.of(type.getMethods())
                .anyMatch(method -> method.getName().equals("equals") && method.getDeclaringClass() != Object.class);
    }

    /** The conversion of a class or of one of its ancestors, if its class loader lists one. */
    static Optional<ConvertedShape> covering(Class<?> type) {
        return COVERING.get(type);
    }

    public Class<?> type() {
        return type;
    }

    /** The program's class that converts it. */
    public Class<?> converter() {
        return conversion.getClass();
    }

    /** What is written. */
    public Shape saved() {
        Shape shape = saved;
        if (shape == null) {
            shape = Shapes.resolve(savedType, Map.of());
            if (!(shape instanceof RecordShape || (shape instanceof Scalar && shape != Scalar.ANY))) {
                throw ValueException.unsupported(describe() + " must be converted to a record or a simple type");
            }
            saved = shape;
        }
        return shape;
    }

    public Object save(Object value) {
        return Objects.requireNonNull(conversion.save(value), "a conversion returned null");
    }

    public Object restore(Object written) {
        try {
            return Objects.requireNonNull(conversion.restore(written), "it returned null");
        } catch (RuntimeException error) {
            throw ValueException.wrongType("the conversion to " + describe() + " refused its value: " + error);
        }
    }

    /** Throws unless a value would be read back the same. */
    void requireRoundTrip(Object value, Scope scope) {
        Object written = save(value);
        RoundTrip.require(written, saved(), scope);
        Object again = restore(written);
        if (!(hasEquals ? again.equals(value) && keeps(written, save(again)) : Parts.areSame(save(again), written))) {
            throw ValueException.unsupported(conversion.getClass().getSimpleName() + " would not restore this "
                    + describe() + " as it is: " + Values.quote(value.toString()));
        }
    }

    @Override
    public @Nullable Object read(ValueReader in) {
        Object written = saved().read(in);
        Object value = written == null ? null : restore(written);
        if (value != null && in.isSaved() && !keeps(written, save(value))) {
            throw new ValueException(
                    ValueException.Kind.WOULD_LOSE_DATA,
                    conversion.getClass().getSimpleName() + " would change the saved " + describe());
        }
        return value;
    }

    /** Whether what is saved again says all that was read. A component that an earlier version lacked may be filled in. */
    private static boolean keeps(@Nullable Object read, @Nullable Object again) {
        if (Objects.deepEquals(read, again)) {
            return true;
        } else if (read instanceof BigDecimal number && again instanceof BigDecimal other) {
            return number.compareTo(other) == 0;
        } else if (read instanceof Optional<?> one && again instanceof Optional<?> other) {
            return one.isEmpty() || keeps(one.get(), other.orElse(null));
        } else if (read instanceof Record && again != null && again.getClass() == read.getClass()) {
            RecordType record = RecordType.of(read.getClass());
            @Nullable Object[] before = record.components(read);
            @Nullable Object[] after = record.components(again);
            return IntStream.range(0, before.length).allMatch(i -> isBlank(before[i]) || keeps(before[i], after[i]));
        } else if (read instanceof Collection<?> items && again instanceof Collection<?> others) {
            return keeps(items.toArray(), others.toArray());
        } else if (read instanceof Object[] items && again instanceof Object[] others) {
            return items.length == others.length
                    && IntStream.range(0, items.length).allMatch(i -> keeps(items[i], others[i]));
        } else if (read instanceof Map<?, ?> map && again instanceof Map<?, ?> other) {
            return map.keySet().equals(other.keySet())
                    ? map.entrySet().stream().allMatch(entry -> keeps(entry.getValue(), other.get(entry.getKey())))
                    : keeps(map.keySet(), other.keySet()) && keeps(map.values(), other.values());
        }
        return read != null
                && again != null
                && covering(read.getClass())
                        .filter(inner -> inner.type.isInstance(again) && keeps(inner.save(read), inner.save(again)))
                        .isPresent();
    }

    private static boolean isBlank(@Nullable Object component) {
        return component == null
                || component.equals(false)
                || (component instanceof Number number && number.doubleValue() == 0)
                || (component instanceof Collection<?> items && items.isEmpty())
                || (component instanceof Map<?, ?> map && map.isEmpty());
    }

    @Override
    public boolean hasNaturalOrder() {
        return Comparable.class.isAssignableFrom(type);
    }

    @Override
    public String describe() {
        return type.getSimpleName();
    }

    @SuppressWarnings("rawtypes") // A class literal has no type arguments.
    private static Optional<ConvertedShape> find(Class<?> type) {
        try {
            List<ConvertedShape> found = ServiceLoader.load(Conversion.class, type.getClassLoader()).stream()
                    .map(provider -> new ConvertedShape(provider.get()))
                    .filter(shape -> shape.type.isAssignableFrom(type))
                    .toList();
            if (found.size() > 1) {
                throw ValueException.unsupported(type.getName() + " has more than one Conversion");
            }
            return found.stream().findFirst();
        } catch (ServiceConfigurationError error) {
            throw ValueException.unsupported(String.valueOf(error.getMessage()));
        }
    }
}
