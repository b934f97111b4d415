package dev.vatline.values;

import static dev.vatline.values.Accessors.describe;

import java.lang.classfile.CodeBuilder;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gets or sets all the saved fields of an object at once. */
public final class FieldAccess {
    /** The JVM compiles no method of more than 8,000 bytes. */
    private static final int MOST_IN_ONE_METHOD = 256;

    private final List<Field> fields;
    /** This one has a run of fields that one class declares, and leaves the others to {@link #rest}. */
    private final int from;

    private final int to;
    private final @Nullable FieldAccess rest;
    /** Outside a constructor, only reflection can set these. */
    private final int[] finals;
    /** Null if it would have nothing to do. */
    private final @Nullable BiFunction<@Nullable Object, @Nullable Object[], @Nullable Object> getter;

    private final @Nullable BiFunction<@Nullable Object, @Nullable Object[], @Nullable Object> setter;

    public FieldAccess(List<Field> fields) {
        this(fields, 0);
    }

    private FieldAccess(List<Field> fields, int from) {
        this.fields = fields;
        this.from = from;
        to = from
                + (int) fields.stream()
                        .skip(from)
                        .limit(MOST_IN_ONE_METHOD)
                        .takeWhile(field ->
                                field.getDeclaringClass() == fields.get(from).getDeclaringClass())
                        .count();
        fields.subList(from, to).forEach(field -> field.setAccessible(true));
        rest = to < fields.size() ? new FieldAccess(fields, to) : null;
        finals = IntStream.range(from, to)
                .filter(i -> Modifier.isFinal(fields.get(i).getModifiers()))
                .toArray();
        getter = to == 0 ? null : Accessors.define(declarer(), this::writeGetter);
        setter = to - from == finals.length ? null : Accessors.define(declarer(), this::writeSetter);
    }

    /** In a new array. */
    public @Nullable Object[] getAll(Object owner) {
        @Nullable Object[] values = rest == null ? new Object[to] : rest.getAll(owner);
        if (getter != null) {
            var _ = getter.apply(owner, values);
        }
        return values;
    }

    public void setAll(Object owner, @Nullable Object[] values) {
        if (setter != null) {
            var _ = setter.apply(owner, values);
        }
        for (int i : finals) {
            set(fields.get(i), owner, values[i]);
        }
        if (rest != null) {
            rest.setAll(owner, values);
        }
    }

    /** One accessible field, by reflection. */
    public static @Nullable Object get(Field field, @Nullable Object owner) {
        try {
            return field.get(owner);
        } catch (IllegalAccessException error) {
            throw new IllegalStateException(error);
        }
    }

    /** One accessible field, by reflection. */
    public static void set(Field field, Object owner, @Nullable Object value) {
        try {
            field.set(owner, value);
        } catch (IllegalAccessException error) {
            throw new IllegalStateException(error);
        }
    }

    private Class<?> declarer() {
        return fields.get(from).getDeclaringClass();
    }

    private void writeGetter(CodeBuilder code) {
        for (int i = from; i < to; i++) {
            Field field = fields.get(i);
            Accessors.loadReceiver(declarer(), Accessors.loadPlace(i, code))
                    .getfield(describe(declarer()), field.getName(), describe(field.getType()));
            Accessors.box(field.getType(), code).aastore();
        }
        code.aconst_null();
    }

    private void writeSetter(CodeBuilder code) {
        for (int i = from; i < to; i++) {
            Field field = fields.get(i);
            if (!Modifier.isFinal(field.getModifiers())) {
                Accessors.loadValue(i, field.getType(), Accessors.loadReceiver(declarer(), code))
                        .putfield(describe(declarer()), field.getName(), describe(field.getType()));
            }
        }
        code.aconst_null();
    }
}
