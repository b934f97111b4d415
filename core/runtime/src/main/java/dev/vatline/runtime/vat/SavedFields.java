package dev.vatline.runtime.vat;

import dev.vatline.api.Durable;
import dev.vatline.runtime.bytecode.Initializers;
import dev.vatline.values.FieldAccess;
import dev.vatline.values.LabelSet;
import dev.vatline.values.Migrator;
import dev.vatline.values.Parts;
import dev.vatline.values.RecordShape;
import dev.vatline.values.Shape;
import dev.vatline.values.UnknownComponents;
import dev.vatline.values.ValueException;
import dev.vatline.values.ValueReader;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads an object's saved fields, and brings those of an earlier version up to date. */
final class SavedFields {
    private static final @Nullable Object[] NOTHING = {};

    private SavedFields() {}

    static void read(ValueReader in, LiveObject object, @Nullable AdoptedClasses unchecked, TurnScope scope) {
        in.expectSaved();
        in.startFields();
        int form = in.form();
        Migrator migration = migration(in, object.type());
        RecordShape earlier = migration == null ? null : (RecordShape) migration.earlier();
        @Nullable
        Object[] taken = earlier == null
                ? NOTHING
                : earlier.components().stream().map(Shape::ofAbsent).toArray();
        Set<String> takenNames = earlier == null ? Set.of() : new HashSet<>();
        Shape[] shapes = object.type().shapes();
        @Nullable Object[] values = object.type().zeros();
        boolean[] isPresent = new boolean[shapes.length];
        int present = 0;
        for (int index = LabelSet.UNKNOWN;
                (index = in.nextField(object.type().slotNames(), index + 1)) != ValueReader.NO_MORE; ) {
            String unknown = index == LabelSet.UNKNOWN ? in.unknownName() : null;
            try {
                int place = earlier == null ? -1 : earlier.record().names().indexOf(nameOf(object, index, unknown));
                if (earlier != null && place >= 0) {
                    take(in, earlier, place, taken);
                    takenNames.add(nameOf(object, index, unknown));
                } else if (unknown != null) {
                    object.keep(in.unknown(unknown));
                } else {
                    values[index] = in.value(shapes[index]);
                    isPresent[index] = true;
                    present++;
                }
            } catch (ValueException error) {
                throw error.in(SavedState.place(object.type(), nameOf(object, index, unknown)));
            }
        }
        object.restore(values, scope);
        scope.begin(object);
        List<ObjectType.Slot> missing = present < shapes.length ? missing(object.type(), isPresent) : List.of();
        if (unchecked != null) {
            unchecked.requireFit(object, missing, form, scope);
        }
        if (!missing.isEmpty()) {
            initialize(object, missing, form);
        }
        if (migration != null && earlier != null) {
            requireTaken(earlier, takenNames, object.type());
            migration.run(object.instance(), earlier.record().make(taken));
        }
    }

    private static String nameOf(LiveObject object, int slot, @Nullable String unknown) {
        return unknown == null ? object.type().slotsInOrder()[slot].name() : unknown;
    }

    /** Null if the fields are in the class's own form. */
    private static @Nullable Migrator migration(ValueReader in, ObjectType type) {
        if (in.form() > type.form()) {
            throw Migrator.laterForm(type.type(), in.form());
        }
        return in.form() == type.form() ? null : type.migrations().get(in.form() - 1);
    }

    /** What a migration takes over is not saved again, so it must know all of it that is still wanted. */
    private static void take(ValueReader in, RecordShape earlier, int index, @Nullable Object[] taken) {
        UnknownComponents outer = in.refuseWanted();
        taken[index] = in.value(earlier.components().get(index));
        in.onUnknown(outer);
    }

    /** The field's initializer is gone with the field, so nobody knows what an object that never had it should get. */
    private static void requireTaken(RecordShape earlier, Set<String> taken, ObjectType type) {
        for (int i = 0; i < earlier.components().size(); i++) {
            String name = earlier.record().names().get(i);
            if (!taken.contains(name) && !(earlier.components().get(i) instanceof Shape.OptionalOf)) {
                throw ValueException.wrongType("the object was saved without it: make it Optional in "
                                + earlier.describe() + ", which the migration takes")
                        .in(SavedState.place(type, name));
            }
        }
    }

    /** The fields that were not saved, in the order of their initializers: an ancestor's first. */
    private static List<ObjectType.Slot> missing(ObjectType type, boolean[] isPresent) {
        return Arrays.stream(type.slotsInOrder())
                .filter(slot -> !isPresent[slot.index()])
                .sorted(Comparator.comparingInt(slot -> ancestors(slot.field().getDeclaringClass())))
                .toList();
    }

    private static void initialize(LiveObject object, List<ObjectType.Slot> missing, int form) {
        ObjectType type = object.type();
        boolean isMigrating = form < type.form();
        for (ObjectType.Slot slot : missing) {
            try {
                if (!isMigrating && type.needsConstructor(slot.field())) {
                    throw ValueException.wrongType(
                            "the object was saved without it, and only its constructor sets it: add a @Migration");
                }
                FieldAccess.set(slot.field(), object.instance(), firstValue(slot, object, form));
            } catch (ValueException error) {
                throw error.in(SavedState.place(type, slot.name()));
            }
        }
    }

    private static @Nullable Object firstValue(ObjectType.Slot slot, LiveObject object, int form) {
        Field field = slot.field();
        Object absent = slot.shape().ofAbsent();
        boolean isVariable = Initializers.isVariable(field);
        if (!isVariable && !Initializers.isConstructed(field, object.type().type())) {
            return Initializers.run(field, object.instance(), absent);
        }
        // If the first value is zero, null or empty anyway, it does not matter whether it was meant to run.
        if (object.type().isOverwritten(field, form)
                || (!isVariable && Parts.areSame(Initializers.run(field, object.instance(), absent), absent))) {
            return absent;
        }
        throw ValueException.wrongType("the object was saved without it, and " + Initializers.ADVICE);
    }

    private static int ancestors(Class<?> type) {
        return type == Durable.class ? 0 : 1 + ancestors(type.getSuperclass());
    }
}
