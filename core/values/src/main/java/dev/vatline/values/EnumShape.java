package dev.vatline.values;

import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An enum, whose constants are written by name. */
public final class EnumShape implements Shape {
    private static final ClassValue<EnumShape> SHAPES = new PerClass<>(EnumShape::new);

    private final Class<?> type;
    private final @Nullable String tag;
    private final Map<String, Field> constants = new LinkedHashMap<>();
    private final Map<String, String> savedNames = new HashMap<>();

    private EnumShape(Class<?> type) {
        this.type = type;
        this.tag = SealedShape.tagOf(type);
        for (Field field : type.getDeclaredFields()) {
            if (field.isEnumConstant()) {
                String name = SavedNames.of(field, field.getName());
                // The JDK's private enums are no values, even in a process that has opened their packages.
                var _ = type.getClassLoader() != null && field.trySetAccessible();
                if (constants.put(name, field) != null) {
                    throw ValueException.unsupported(describe() + " has two constants that are saved as " + name);
                }
                savedNames.put(field.getName(), name);
            }
        }
    }

    Class<?> type() {
        return type;
    }

    public static EnumShape of(Class<?> type) {
        return SHAPES.get(type);
    }

    /** Its name as a case of a sealed interface, or null if it is none. */
    public @Nullable String tag() {
        return tag;
    }

    public Set<String> constants() {
        return constants.keySet();
    }

    public String nameOf(Enum<?> constant) {
        return Objects.requireNonNull(savedNames.get(constant.name()));
    }

    public Object constant(String name) {
        Field field = constants.get(name);
        if (field == null) {
            throw ValueException.wrongType(describe() + " has no constant " + Values.quote(name));
        }
        try {
            return field.get(null);
        } catch (IllegalAccessException error) {
            throw Shapes.notAValue(type);
        }
    }

    void write(Enum<?> constant, ValueWriter out) {
        if (tag == null) {
            out.value(nameOf(constant));
            return;
        }
        out.startFields(1);
        out.field(Cbor.TYPE_FIELD, tag);
        out.field(Cbor.CONSTANT_FIELD, nameOf(constant));
        out.endFields();
    }

    @Override
    public Object read(ValueReader in) {
        return in.token() == ItemKind.FIELDS ? readFields(in) : constant(in.text());
    }

    private Object readFields(ValueReader in) {
        String name = "";
        for (String field = in.nextField(); field != null; field = in.nextField()) {
            String text = in.text();
            if (field.equals(Cbor.CONSTANT_FIELD)) {
                name = text;
            } else if (!field.equals(Cbor.TYPE_FIELD)) {
                throw RecordShape.noComponent(type, field);
            }
        }
        return constant(name);
    }

    @Override
    public String describe() {
        return type.getSimpleName();
    }
}
