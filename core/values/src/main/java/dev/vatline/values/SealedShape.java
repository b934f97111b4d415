package dev.vatline.values;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A sealed interface whose cases are records and enums. Each writes its simple name as its first field.
 *
 * @param cases by that name
 */
public record SealedShape(Class<?> type, Map<String, Shape> cases) implements Shape {
    static final LabelSet TYPE = LabelSet.of(Cbor.TYPE_FIELD);

    static SealedShape of(Class<?> type, Map<Type, Shape> bindings) {
        SealedShape shape = new SealedShape(type, new LinkedHashMap<>());
        shape.addCases(type, bindings, new HashSet<>());
        return shape;
    }

    /** The name that a record or an enum writes, or null if it is no case of a sealed interface. */
    static @Nullable String tagOf(Class<?> type) {
        boolean isCase = Arrays.stream(type.getInterfaces()).anyMatch(Class::isSealed);
        return isCase ? SavedNames.of(type, type.getSimpleName()) : null;
    }

    private void addCases(Class<?> parent, Map<Type, Shape> bindings, Set<Class<?>> seen) {
        for (Class<?> child : parent.getPermittedSubclasses()) {
            if (!seen.add(child)) {
                continue;
            }
            Map<Type, Shape> inherited = inherit(child, parent, bindings);
            if (child.isInterface() && child.isSealed()) {
                addCases(child, inherited, seen);
            } else if (child.isRecord() || child.isEnum()) {
                String tag = Objects.requireNonNull(tagOf(child));
                if (cases.put(tag, child.isEnum() ? EnumShape.of(child) : new RecordShape(child, inherited)) != null) {
                    throw ValueException.unsupported(describe() + " has two cases that are saved as " + tag);
                }
            } else {
                throw Shapes.notAValue(child);
            }
        }
    }

    /** What a case's type variables are, given its parent's. */
    private static Map<Type, Shape> inherit(Class<?> child, Class<?> parent, Map<Type, Shape> bindings) {
        Map<Type, Shape> inherited = new HashMap<>();
        for (Type declared : child.getGenericInterfaces()) {
            if (declared instanceof ParameterizedType generic
                    && generic.getRawType().equals(parent)) {
                Type[] arguments = generic.getActualTypeArguments();
                for (int i = 0; i < arguments.length; i++) {
                    inherited.put(arguments[i], bindings.getOrDefault(parent.getTypeParameters()[i], Scalar.ANY));
                }
            }
        }
        return inherited;
    }

    @Override
    public Object read(ValueReader in) {
        in.expect(ItemKind.FIELDS, "the fields of " + describe());
        Shape shape = caseAt(in);
        if (shape == null) {
            throw ValueException.wrongType(
                    describe() + " needs the field " + Cbor.TYPE_FIELD + ", with one of " + cases.keySet());
        }
        return Objects.requireNonNull(shape.read(in));
    }

    /** The case that the current item names, wherever among its fields. */
    @Nullable
    Shape caseAt(ValueReader in) {
        return in.token() == ItemKind.FIELDS ? cases.get(in.cbor().findText(TYPE)) : null;
    }

    @Override
    public String describe() {
        return type.getSimpleName();
    }
}
