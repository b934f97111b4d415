package dev.vatline.values;

import dev.vatline.api.Remote;
import dev.vatline.wire.Value;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes the places that {@link Repeats} found hold one object again, as a value is read. */
public final class SharedValues {
    private record Read(Object value, Shape shape) {}

    /** The places that hold one object. */
    public static final class Group {
        private @Nullable Read first;

        /** Null if all of them are unknown to this version. */
        @Nullable
        Object object() {
            return first == null ? null : first.value;
        }
    }

    /** By the offset of each shared place. */
    private final Map<Integer, Group> groups = new HashMap<>();

    private @Nullable ValueException mismatch;

    /** Reads the current item, which is {@link Repeats#pairs}. */
    public SharedValues(ValueReader in) {
        in.startList();
        while (in.nextItem()) {
            in.startList();
            Group group = groups.computeIfAbsent((Integer) in.nextValue(Scalar.INT), _ -> new Group());
            groups.put((Integer) in.nextValue(Scalar.INT), group);
            in.nextItem();
        }
    }

    /** The places that {@link ValueWriter#endWithRepeats} listed, or null if the value shares nothing. */
    public static @Nullable SharedValues after(Value value) {
        int offset = new CborReader(value.bytes()).offsetAfterDates();
        if (offset < 0) {
            return null;
        }
        byte[] pairs = Arrays.copyOfRange(value.bytes(), offset, value.bytes().length - 1);
        return ValueReader.read(new Value(pairs, Value.EMPTY.references()), SharedValues::new);
    }

    /** What to throw if what was shared has not been read so. */
    public static ValueException copiedByAConstructor() {
        return ValueException.unsupported("a collection or an array that is held in two places would come back as two,"
                + " since a record's constructor copies it: hold the record in both places, or copy it");
    }

    /** Throws if two places have types for which no one object is read. */
    public void requireAllShared(Supplier<String> place) {
        if (mismatch != null) {
            throw mismatch.in(place.get());
        }
    }

    @Nullable
    Group groupAt(int offset) {
        return groups.get(offset);
    }

    /** Whether a collection can also be held as a wider type with the same items. */
    private static boolean fits(Read first, Shape shape) {
        return switch (shape) {
            case ItemsShape(Class<?> type, Shape item) ->
                first.shape instanceof ItemsShape own && own.item().equals(item) && type.isInstance(first.value);
            case MapShape(Class<?> type, Shape key, Shape value) ->
                first.shape instanceof MapShape own
                        && own.key().equals(key)
                        && own.value().equals(value)
                        && type.isInstance(first.value);
            default -> false;
        };
    }

    /** What belongs in a place, given its own copy. A wrapper, such as an Optional, has the offset of its content. */
    Object share(int offset, Object copy, Shape shape) {
        Group group = groups.get(offset);
        if (group == null || copy instanceof Remote || !(Repeats.isMutable(copy) || copy instanceof Record)) {
            return copy;
        }
        Read first = group.first == null ? new Read(copy, shape) : group.first;
        group.first = first;
        if (first.shape.equals(shape)
                || fits(first, shape)
                || (first.value.getClass() == copy.getClass() && Parts.areSame(first.value, copy))) {
            return first.value;
        }
        mismatch = ValueException.unsupported("one object is held as a " + first.shape.describe() + " and as a "
                + shape.describe() + ", and would come back as two: declare both alike, or copy it");
        return copy;
    }
}
