package dev.vatline.runtime.vat;

import dev.vatline.values.ItemsShape;
import dev.vatline.values.Label;
import dev.vatline.values.MapShape;
import dev.vatline.values.Scalar;
import dev.vatline.values.Scope;
import dev.vatline.values.Shape;
import dev.vatline.values.ValueException;
import dev.vatline.values.ValueReader;
import dev.vatline.values.ValueWriter;
import dev.vatline.wire.Value;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * An object's saved form: a list of the format's version, its class, the interface that it was exported under (null
 * for its class's only one) and its fields by name (null for a vat's first object, until its constructor has run).
 */
public final class SavedState {
    private static final int VERSION = 1;

    private SavedState() {}

    /** The state of a vat's first object, which only a constructor's message can reach. */
    public static Value unborn(String className, @Nullable String interfaceName, Scope scope) {
        return ValueWriter.write(scope, out -> {
            writeHeader(new Label(className), interfaceName, out);
            out.value(null);
            out.endList();
        });
    }

    static Value write(LiveObject object, Code code, Scope scope) {
        return ValueWriter.write(scope, out -> {
            writeHeader(object.type().label(code.savedName(object.type())), object.chosenInterface(), out);
            out.startFields();
            for (ObjectType.Slot slot : object.type().slotsInOrder()) {
                try {
                    Object value = ObjectType.get(slot.field(), object.instance());
                    out.field(slot.label(), value);
                    checkRestorable(value, slot.shape());
                } catch (ValueException error) {
                    throw error.in(place(object.type(), slot.label().text()));
                }
            }
            object.foreignFields().forEach(out::field);
            out.endFields();
            out.endList();
        });
    }

    static LiveObject read(Value state, long name, Code code, TurnScope scope) {
        return ValueReader.read(state, scope, in -> {
            in.startList();
            if (!Objects.equals(in.nextValue(Scalar.INT), VERSION)) {
                throw ValueException.unsupported("the object was saved by a newer version of Vatline");
            }
            ObjectType type = ObjectType.of(code.durableClass(in.nextName()));
            LiveObject object = new LiveObject(name, type, (String) in.nextValue(Scalar.STRING));
            if (in.nextItem() && !in.isNull()) {
                object.restore(scope);
                readFields(in, object);
            }
            return object;
        });
    }

    private static void readFields(ValueReader in, LiveObject object) {
        ObjectType.Slot[] slots = object.type().slotsInOrder();
        boolean[] isPresent = new boolean[slots.length];
        in.startFields();
        for (int next = 0; ; ) {
            ObjectType.Slot likely = next < slots.length ? slots[next] : null;
            String name = in.nextField(likely == null ? null : likely.label());
            if (name == null) {
                break;
            }
            ObjectType.Slot slot = likely != null && likely.label().text().equals(name)
                    ? likely
                    : object.type().slots().get(name);
            try {
                if (slot == null) {
                    object.keepForeignField(name, in.value(Scalar.ANY));
                } else {
                    ObjectType.set(slot.field(), object.instance(), in.value(slot.shape()));
                    isPresent[slot.index()] = true;
                    next = slot.index() + 1;
                }
            } catch (ValueException error) {
                throw error.in(place(object.type(), name));
            }
        }
        for (ObjectType.Slot slot : slots) {
            if (!isPresent[slot.index()]) {
                ObjectType.set(slot.field(), object.instance(), slot.shape().ofAbsent());
            }
        }
    }

    /** A collection comes back as its declared type, so a TreeMap in a {@code Map} field would stop sorting. */
    private static void checkRestorable(@Nullable Object value, Shape shape) {
        if (shape instanceof MapShape declared && value instanceof Map<?, ?> map) {
            if (map instanceof SortedMap && !declared.sorted()) {
                throw ValueException.unsupported("a sorted map must be declared SortedMap, NavigableMap or TreeMap");
            }
            checkEachRestorable(map.values(), declared.value());
        } else if (shape instanceof ItemsShape declared
                && value instanceof Set<?> set
                && !(set instanceof SortedSet ? SortedSet.class : Set.class).isAssignableFrom(declared.type())) {
            throw ValueException.unsupported(
                    "a set must be declared Set, and a sorted one SortedSet, NavigableSet or TreeSet");
        } else if (shape instanceof ItemsShape declared && value instanceof Collection<?> items) {
            checkEachRestorable(items, declared.item());
        }
    }

    private static void checkEachRestorable(Collection<?> values, Shape shape) {
        if (shape instanceof MapShape || shape instanceof ItemsShape) {
            values.forEach(value -> checkRestorable(value, shape));
        }
    }

    private static void writeHeader(Label className, @Nullable String interfaceName, ValueWriter out) {
        out.startList(4);
        out.value(VERSION);
        out.label(className);
        out.value(interfaceName);
    }

    private static String place(ObjectType type, String field) {
        return "field " + type.type().getSimpleName() + "." + field;
    }
}
