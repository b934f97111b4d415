package dev.vatline.values;

import java.lang.invoke.MethodHandle;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How to take a record class apart, and put it together. */
public final class RecordType {
    private static final ClassValue<RecordType> TYPES = new PerClass<>(RecordType::new);

    private final Class<?> type;
    private final @Nullable String tag;
    private final List<String> names = new ArrayList<>();
    private final Label[] labels;
    private final Field[] fields;
    private final int form;
    private final MethodHandle constructor;

    private RecordType(Class<?> type) {
        this.type = type;
        this.tag = SealedShape.tagOf(type);
        this.form = Migrator.methodsOf(type).size() + 1;
        RecordComponent[] components = type.getRecordComponents();
        labels = new Label[components.length];
        fields = new Field[components.length];
        Class<?>[] parameters = new Class<?>[components.length];
        try {
            for (int i = 0; i < components.length; i++) {
                String name = SavedNames.of(components[i], components[i].getName());
                if (names.contains(name)) {
                    throw ValueException.unsupported(type.getSimpleName() + " has two components saved as " + name);
                }
                names.add(name);
                labels[i] = new Label(name);
                fields[i] = type.getDeclaredField(components[i].getName());
                fields[i].setAccessible(true);
                parameters[i] = components[i].getType();
            }
            constructor = Invokers.of(type.getDeclaredConstructor(parameters));
        } catch (ReflectiveOperationException error) {
            throw Shapes.notAValue(type);
        }
    }

    public static RecordType of(Class<?> type) {
        return TYPES.get(type);
    }

    /** The saved names of the components, in order. */
    public List<String> names() {
        return names;
    }

    /** Its {@linkplain dev.vatline.api.Migration form}. */
    int form() {
        return form;
    }

    /** The name that it has as a case of a sealed interface. */
    @Nullable
    String tag() {
        return tag;
    }

    /** Null past the last component. */
    @Nullable
    Label label(int index) {
        return index < labels.length ? labels[index] : null;
    }

    public @Nullable Object component(Object record, int index) {
        try {
            return fields[index].get(record);
        } catch (IllegalAccessException error) {
            throw Shapes.notAValue(type);
        }
    }

    /** In a new array. */
    public @Nullable Object[] components(Object record) {
        @Nullable Object[] components = new Object[fields.length];
        for (int i = 0; i < components.length; i++) {
            components[i] = component(record, i);
        }
        return components;
    }

    public Object make(@Nullable Object[] components) {
        try {
            return Objects.requireNonNull(Invokers.invoke(constructor, null, components));
        } catch (RuntimeException error) {
            throw ValueException.wrongType(type.getSimpleName() + " refused its components: " + error.getMessage());
        }
    }

    void write(Object record, List<Unknown> unknown, ValueWriter out) {
        out.startFields(form);
        if (tag != null) {
            out.field(SealedShape.TYPE, tag);
        }
        for (int i = 0; i < fields.length; i++) {
            out.field(labels[i], component(record, i));
        }
        for (int i = 0; i < unknown.size(); i++) {
            out.field(unknown.get(i));
        }
        out.endFields();
    }
}
