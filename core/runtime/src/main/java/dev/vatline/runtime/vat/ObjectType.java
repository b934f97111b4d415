package dev.vatline.runtime.vat;

import dev.vatline.api.Durable;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.runtime.bytecode.Initializers;
import dev.vatline.values.ConvertedShape;
import dev.vatline.values.FieldAccess;
import dev.vatline.values.Instances;
import dev.vatline.values.LabelSet;
import dev.vatline.values.Migrator;
import dev.vatline.values.PerClass;
import dev.vatline.values.RemoteType;
import dev.vatline.values.SavedNames;
import dev.vatline.values.Shape;
import dev.vatline.values.Shapes;
import dev.vatline.values.ValueException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What is saved of a {@link Durable} class, and what can be called on it. */
public final class ObjectType {
    /** A field that is saved with the object. */
    public record Slot(int index, String name, Field field, Shape shape) {}

    /**
     * A field that is a table.
     *
     * @param isMutable whether a program could change one of its values in place
     */
    public record TableSlot(int index, String name, Field field, KeyCodec keys, Shape values, boolean isMutable) {
        /** The index of a table that a {@link TableGroup} declares. */
        static final int IN_GROUP = -1;

        static TableSlot of(int index, String name, Field field, Map<Type, Shape> bindings) {
            Type[] arguments = ((ParameterizedType) field.getGenericType()).getActualTypeArguments();
            KeyCodec keys = new KeyCodec(name, Shapes.of(arguments[0], bindings));
            Shape values = Shapes.of(arguments[1], bindings);
            return new TableSlot(index, name, field, keys, values, Shapes.anyPart(values, Contents::isContainer));
        }
    }

    private static final ClassValue<ObjectType> TYPES = new PerClass<>(ObjectType::new);

    private final Class<?> type;
    private final String savedName;
    private final Map<String, Slot> slots = new LinkedHashMap<>();
    private final Map<String, TableSlot> tables = new LinkedHashMap<>();
    private final Slot[] slotsInOrder;
    private final TableSlot[] tablesInOrder;
    private final LabelSet savedLabel;
    private final LabelSet slotNames;
    /** The slots, and then the tables. */
    private final FieldAccess fields;
    /** Null until it is first needed. */
    private volatile @Nullable RemoteType soleInterface;

    private final Map<Type, Shape> bindings;
    private final List<Migrator> migrations;
    private final @Nullable RemoteType steps;
    private final Constructor<?> blank;
    private final @Nullable Object[] zeros;
    private final Shape[] shapes;

    private ObjectType(Class<?> type) {
        this.type = type;
        if (type.isAnonymousClass()
                || type.isLocalClass()
                || (type.isMemberClass() && !Modifier.isStatic(type.getModifiers()))) {
            throw ValueException.unsupported(type.getName() + " must be a top-level or a static nested class");
        }
        if (Modifier.isAbstract(type.getModifiers())) {
            throw ValueException.unsupported(type.getName() + " is abstract");
        }
        savedName = SavedNames.ofClass(type);
        bindings = Shapes.inherited(type, Map.of());
        migrations = Migrator.of(type, bindings);
        migrations.forEach(migration -> Shapes.check(migration.earlier()));
        for (Class<?> level = type; level != Durable.class; level = level.getSuperclass()) {
            for (Field field : level.getDeclaredFields()) {
                if ((field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0) {
                    add(field);
                }
            }
        }
        slotsInOrder = slots.values().toArray(Slot[]::new);
        tablesInOrder = tables.values().toArray(TableSlot[]::new);
        savedLabel = LabelSet.of(savedName);
        slotNames = new LabelSet(slots.keySet());
        fields = new FieldAccess(Stream.concat(
                        slots.values().stream().map(Slot::field),
                        tables.values().stream().map(TableSlot::field))
                .toList());
        zeros = new Object[slots.size() + tables.size()];
        slots.values()
                .forEach(slot ->
                        zeros[slot.index] = slot.shape instanceof Shape.Primitive primitive ? primitive.zero() : null);
        shapes = slots.values().stream().map(Slot::shape).toArray(Shape[]::new);
        steps = stepsOf(type);
        blank = Instances.blank(type);
    }

    /** Throws a {@link ValueException} if the class cannot be saved. */
    public static ObjectType of(Class<?> type) {
        return TYPES.get(type);
    }

    public Class<?> type() {
        return type;
    }

    public String savedName() {
        return savedName;
    }

    public Map<String, Slot> slots() {
        return slots;
    }

    public Map<String, TableSlot> tables() {
        return tables;
    }

    /** From form 1, from form 2 and so on. Each converts a record of saved fields. */
    public List<Migrator> migrations() {
        return migrations;
    }

    /** Its {@linkplain dev.vatline.api.Migration form}. */
    public int form() {
        return migrations.size() + 1;
    }

    /** Whether an object that was saved without this field or table could not be given its first value. */
    public boolean needsConstructor(Field field) {
        return field.getType() != Optional.class && Initializers.isConstructed(field, type);
    }

    /** Whether an object in this form has a migration that begins by assigning the field. */
    public boolean isOverwritten(Field field, int form) {
        return form < form()
                && Initializers.isOverwritten(
                        field, form, migrations.get(form - 1).method().getDeclaringClass());
    }

    /** Whether a field's value is no collection itself, but has one inside that its holder could fill. */
    public static boolean hasContainerInside(Slot slot) {
        return !(slot.shape() instanceof ConvertedShape)
                && !Contents.isContainer(slot.shape())
                && Shapes.anyPart(slot.shape(), Contents::isContainer);
    }

    /** The label for a name that this class is saved under. */
    LabelSet label(String name) {
        return name.equals(savedName) ? savedLabel : LabelSet.of(name);
    }

    LabelSet slotNames() {
        return slotNames;
    }

    FieldAccess fields() {
        return fields;
    }

    /** Throws unless the class has exactly one remote interface. */
    RemoteType soleInterface() {
        RemoteType known = soleInterface;
        if (known == null) {
            known = RemoteType.exportedBy(type);
            soleInterface = known;
        }
        return known;
    }

    boolean hasSoleInterface() {
        return soleInterface != null || RemoteType.implementedBy(type).size() == 1;
    }

    /** Those of the slots. */
    Shape[] shapes() {
        return shapes;
    }

    Slot[] slotsInOrder() {
        return slotsInOrder;
    }

    TableSlot[] tablesInOrder() {
        return tablesInOrder;
    }

    public @Nullable RemoteType steps() {
        return steps;
    }

    /** Every remote interface that an object of this class can be exported under, by that name. */
    public Map<String, Class<?>> interfaces() {
        Map<String, Class<?>> all = new LinkedHashMap<>();
        Deque<Class<?>> pending = new ArrayDeque<>(RemoteType.implementedBy(type));
        while (!pending.isEmpty()) {
            Class<?> next = pending.remove();
            if (next != Remote.class && Remote.class.isAssignableFrom(next)) {
                Class<?> twin = all.put(SavedNames.ofInterface(next), next);
                if (twin != null && twin != next) {
                    throw ValueException.unsupported(
                            savedName + " has two interfaces named " + SavedNames.ofInterface(next));
                }
                pending.addAll(List.of(next.getInterfaces()));
            }
        }
        return all;
    }

    /** Generates the classes that its turns need. */
    public void prepare() {
        Stream.concat(interfaces().values().stream().map(RemoteType::of), Stream.ofNullable(steps))
                .forEach(RemoteType::prepare);
        Stream.concat(Stream.of(shapes), tables.values().stream().map(TableSlot::values))
                .forEach(Shapes::prepare);
    }

    /** What its {@linkplain #fields fields} are before anything has set them, in a new array. */
    @Nullable
    Object[] zeros() {
        return zeros.clone();
    }

    /** An instance on which no constructor has run. */
    Durable<?> allocate() {
        try {
            return (Durable<?>) blank.newInstance();
        } catch (ReflectiveOperationException error) {
            throw new IllegalStateException("cannot allocate " + savedName, error);
        }
    }

    private void add(Field field) {
        String name = SavedNames.of(field, field.getName());
        try {
            if (slots.containsKey(name) || tables.containsKey(name)) {
                throw ValueException.unsupported("another field is saved under the same name");
            }
            if (name.isEmpty() || name.chars().anyMatch(Character::isISOControl)) {
                throw ValueException.unsupported("its saved name is empty or has a control character");
            }

            if (field.getGenericType() instanceof ParameterizedType && field.getType() == Table.class) {
                tables.put(name, TableSlot.of(tables.size(), name, field, bindings));
            } else {
                slots.put(name, new Slot(slots.size(), name, field, Shapes.of(field.getGenericType(), bindings)));
            }
        } catch (ValueException error) {
            throw error.in("field " + type.getSimpleName() + "." + field.getName());
        }
    }

    private static @Nullable RemoteType stepsOf(Class<?> type) {
        Type steps = stepsArgument(type);
        if (steps == Void.class) {
            return null;
        }
        Class<?> declared = Shapes.erasure(steps);
        if (declared.isInterface()
                && (declared.isAssignableFrom(type) || TurnRunner.InParts.class.isAssignableFrom(type))) {
            if (Remote.class.isAssignableFrom(declared)) {
                throw ValueException.unsupported(declared.getSimpleName() + " lists steps, so it cannot extend Remote");
            }
            return RemoteType.of(declared, type);
        }
        throw ValueException.unsupported(type.getSimpleName()
                + " must extend Durable<Void>, or Durable<S> where S is an interface that it implements");
    }

    /** Durable's type argument, as {@code type} sees it. */
    private static Type stepsArgument(Class<?> type) {
        if (type == Durable.class) {
            return type.getTypeParameters()[0];
        }
        Type inParent = stepsArgument(type.getSuperclass());
        int index = List.<Type>of(type.getSuperclass().getTypeParameters()).indexOf(inParent);
        return index >= 0 && type.getGenericSuperclass() instanceof ParameterizedType parent
                ? parent.getActualTypeArguments()[index]
                : inParent;
    }
}
