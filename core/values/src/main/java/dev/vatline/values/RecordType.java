package dev.vatline.values;

import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How to take a record class apart, and put it together. */
public final class RecordType {
    /** The name of a method that is added to a deployed record if it is {@linkplain #isPlain plain}. No source can have it. */
    public static final String PLAIN_MARK = "plain-constructor";

    private static final ClassValue<RecordType> TYPES = new PerClass<>(RecordType::new);

    private final Class<?> type;
    private final @Nullable String tag;
    private final LabelSet labels;
    private final FieldAccess fields;
    private final int form;
    private final int writer;
    private final int group;
    private final boolean isPlain;
    private final Invoker constructor;

    private RecordType(Class<?> type) {
        this.type = type;
        this.tag = SealedShape.tagOf(type);
        this.form = Migrator.methodsOf(type).size() + 1;
        this.isPlain = hasMark(type, PLAIN_MARK);
        RecordComponent[] components = type.getRecordComponents();
        List<String> names = new ArrayList<>();
        List<Field> declared = new ArrayList<>();
        Class<?>[] parameters = new Class<?>[components.length];
        try {
            for (int i = 0; i < components.length; i++) {
                String name = SavedNames.of(components[i], components[i].getName());
                if (names.contains(name)) {
                    throw ValueException.unsupported(type.getSimpleName() + " has two components saved as " + name);
                }
                names.add(name);
                declared.add(type.getDeclaredField(components[i].getName()));
                parameters[i] = components[i].getType();
            }
            labels = new LabelSet(names);
            writer = Writers.of(type);
            group = tag == null ? Writers.group(names) : Writers.with(Writers.group(names), Cbor.TYPE_FIELD);
            fields = new FieldAccess(declared);
            constructor = new Invoker(type.getDeclaredConstructor(parameters));
        } catch (ReflectiveOperationException error) {
            throw Shapes.notAValue(type);
        }
    }

    private static boolean hasMark(Class<?> type, String mark) {
        return Arrays.stream(type.getDeclaredMethods())
                .anyMatch(method -> method.isSynthetic() && method.getName().equals(mark));
    }

    public static RecordType of(Class<?> type) {
        return TYPES.get(type);
    }

    /** The saved names of the components, in order. */
    public List<String> names() {
        return labels.texts();
    }

    /** Its {@linkplain dev.vatline.api.Migration form}. */
    int form() {
        return form;
    }

    /** See {@link Writers}. */
    int writer() {
        return writer;
    }

    /** The name that it has as a case of a sealed interface. */
    @Nullable
    String tag() {
        return tag;
    }

    /** Whether its constructor is known to do nothing but keep its arguments. */
    public boolean isPlain() {
        return isPlain;
    }

    void prepare() {
        constructor.prepare();
    }

    LabelSet labels() {
        return labels;
    }

    /** In a new array. */
    public @Nullable Object[] components(Object record) {
        return fields.getAll(record);
    }

    public Object make(@Nullable Object[] components) {
        try {
            return Objects.requireNonNull(constructor.invoke(null, components));
        } catch (RuntimeException error) {
            throw ValueException.wrongType(type.getSimpleName() + " refused its components: " + error.getMessage());
        }
    }

    void write(Object record, List<Unknown> unknown, ValueWriter out) {
        int keys = group;
        for (int i = 0; i < unknown.size(); i++) {
            keys = Writers.with(keys, unknown.get(i).name());
        }
        out.noteClass(keys, writer);
        out.startFields(form);
        if (tag != null) {
            out.field(SealedShape.TYPE, 0, tag);
        }
        @Nullable Object[] components = components(record);
        for (int i = 0; i < components.length; i++) {
            out.field(labels, i, components[i]);
        }
        for (int i = 0; i < unknown.size(); i++) {
            out.field(unknown.get(i));
        }
        out.endFields();
    }
}
