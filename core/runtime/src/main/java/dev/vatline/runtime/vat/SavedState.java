package dev.vatline.runtime.vat;

import dev.vatline.values.LabelSet;
import dev.vatline.values.Parts;
import dev.vatline.values.Repeats;
import dev.vatline.values.RoundTrip;
import dev.vatline.values.Scalar;
import dev.vatline.values.Scope;
import dev.vatline.values.Shape;
import dev.vatline.values.SharedValues;
import dev.vatline.values.ValueException;
import dev.vatline.values.ValueReader;
import dev.vatline.values.ValueWriter;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An object's saved form: a list of the format's version, its class, the interface that it was exported under (null
 * for its class's only one) and its fields by name (null for a vat's first object, until its constructor has run).
 * If its fields share anything that can change, a fifth item says where. If format 3 saved it on the class path, its third item
 * is a list of that interface and the names of the tables that it has had.
 */
public final class SavedState {
    private static final int VERSION = 1;

    /** Marks an object of an adopted vat that has been saved since, and so needs no check. */
    private static final int ADOPTED_VERSION = 2;

    private static final int USUAL_ITEMS = 4;

    private SavedState() {}

    /** The state of a vat's first object, which only a constructor's message can reach. */
    public static Value unborn(String className, @Nullable String interfaceName, Scope scope) {
        return ValueWriter.write(scope, out -> {
            writeHeader(LabelSet.of(className), interfaceName, VERSION, out);
            out.value(null);
            out.endList();
        });
    }

    /** The name under which a saved object's class was saved. */
    public static String className(Value state) {
        return ValueReader.read(state, null, in -> {
            in.startList();
            in.nextValue(Scalar.INT);
            return in.nextName();
        });
    }

    static Value write(LiveObject object, Code code, TurnScope scope) {
        Shape[] shapes = object.type().shapes();
        @Nullable Object[] values = object.type().fields().getAll(object.instance());
        int next = shapes.length;
        for (ObjectType.TableSlot table : object.type().tablesInOrder()) {
            RowTable.requireOwn(object.instance(), table, values[next++], scope);
        }
        ValueWriter out = ValueWriter.start(scope);
        int version = scope.adopter() == null ? VERSION : ADOPTED_VERSION;
        writeHeader(object.type().label(code.savedName(object.type())), object.chosenInterface(), version, out);
        out.restore(scope.kept().removedValues());
        out.keepSharing();
        out.startFields(object.type().form());
        for (int i = 0; i < shapes.length; i++) {
            try {
                out.declare(shapes[i]);
                out.field(object.type().slotNames(), i, values[i]);
                RoundTrip.require(values[i], shapes[i], scope);
            } catch (ValueException error) {
                throw error.in(
                        place(object.type(), object.type().slotsInOrder()[i].name()));
            }
        }
        for (int i = 0; i < object.unknownFields().size(); i++) {
            out.field(object.unknownFields().get(i));
        }
        Repeats written = out.noted();
        out.endFields();
        out.appendRepeats();
        out.endList();
        Value state = out.finish();
        if (isShared(state)) {
            requireSameSharing(values, fieldsIn(state, object.type(), scope), object.type());
        }
        if (written != null) {
            LiveViews.requireNone(
                    object, written, () -> LiveViews.notedIn(fieldsIn(state, object.type(), scope), scope));
        }
        return state;
    }

    /** A record's constructor may copy what it is read with. */
    private static void requireSameSharing(@Nullable Object[] values, List<@Nullable Object> read, ObjectType type) {
        IdentityHashMap<Object, Object> copies = new IdentityHashMap<>();
        for (int i = 0; i < read.size(); i++) {
            if (!Parts.shareAlike(values[i], read.get(i), copies)) {
                throw SharedValues.copiedByAConstructor().in(place(type, type.slotsInOrder()[i].name()));
            }
        }
    }

    /** Reads back what was just written. Throws unless fields that share an object have types that let them share it again. */
    private static List<@Nullable Object> fieldsIn(Value state, ObjectType type, TurnScope scope) {
        SharedValues shared = sharedIn(state);
        return ValueReader.read(state, scope, in -> {
            List<@Nullable Object> values = new ArrayList<>();
            in.share(shared);
            in.expectSaved();
            skipItems(in, USUAL_ITEMS - 1);
            for (ObjectType.Slot slot : type.slotsInOrder()) {
                in.nextField();
                values.add(in.value(slot.shape()));
                if (shared != null) {
                    shared.requireAllShared(() -> place(type, slot.name()));
                }
            }
            return values;
        });
    }

    private static boolean isShared(Value state) {
        return ValueReader.listSize(state) == USUAL_ITEMS + 1;
    }

    private static @Nullable SharedValues sharedIn(Value state) {
        if (!isShared(state)) {
            return null;
        }
        return ValueReader.read(state, null, in -> {
            skipItems(in, USUAL_ITEMS);
            return new SharedValues(in);
        });
    }

    /** Moves to the item after those. */
    private static void skipItems(ValueReader in, int count) {
        for (int i = 0; i < count; i++) {
            in.nextItem();
            in.skip();
        }
        in.nextItem();
    }

    static LiveObject read(Value state, long name, Code code, TurnScope scope) {
        ValueReader in = ValueReader.open(state, scope);
        in.startList();
        if (!(in.nextValue(Scalar.INT) instanceof Integer version) || version < VERSION || version > ADOPTED_VERSION) {
            throw ValueException.unsupported("the object was saved by a newer version of Vatline");
        }
        AdoptedClasses unchecked = version == VERSION ? scope.adopter() : null;
        in.nextItem();
        LiveObject object = withHeader(name, typeAt(in, code, unchecked), in.nextValue(Scalar.ANY));
        if (in.nextItem() && !in.isNull()) {

            in.onUnknown(scope.kept());
            in.share(sharedIn(state));
            SavedFields.read(in, object, unchecked, scope);
        }
        return object;
    }

    /** Whether an object is in an earlier form of its class, or is too large to look at. It runs none of the object's code. */
    static boolean mayNeedMigration(Value state, Code code, TurnScope scope) {
        if (!state.isInMemory()) {
            return true;
        }
        ValueReader in = ValueReader.open(state, scope);
        in.startList();
        AdoptedClasses unchecked = Objects.equals(in.nextValue(Scalar.INT), VERSION) ? scope.adopter() : null;
        in.nextItem();
        ObjectType type;
        try {
            type = typeAt(in, code, unchecked);
        } catch (ValueException _) {
            // Its class has been removed, with its migrations.
            return false;
        }
        in.nextValue(Scalar.ANY);
        in.nextItem();
        in.startFields();
        return in.form() < type.form();
    }

    private static ObjectType typeAt(ValueReader in, Code code, @Nullable AdoptedClasses unchecked) {
        return unchecked == null
                ? code.typeAt(in)
                : ObjectType.of(code.durableClass(unchecked.savedNames().getOrDefault(in.text(), in.text())));
    }

    @SuppressWarnings("unchecked")
    private static LiveObject withHeader(long name, ObjectType type, @Nullable Object item) {
        if (item instanceof List<?> names) {
            LiveObject object = new LiveObject(name, type, (String) names.getFirst());
            object.savedWith((List<String>) names.subList(1, names.size()));
            return object;
        }
        return new LiveObject(name, type, (String) item);
    }

    private static void writeHeader(LabelSet className, @Nullable String interfaceName, int version, ValueWriter out) {
        out.startList(USUAL_ITEMS);
        out.number(version);
        out.label(className);
        out.value(interfaceName);
    }

    static String place(ObjectType type, String field) {
        return "field " + type.type().getSimpleName() + "." + field;
    }
}
