package dev.vatline.values;

import dev.vatline.api.Remote;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes the places that {@link Repeats} found hold one object again, as a value is read. */
public final class SharedValues {
    private record Read(Object value, Shape shape) {}

    /** For the offset of each shared place, that of the first place with the same object. */
    private final Map<Integer, Integer> firstOffsets = new HashMap<>();

    private final Map<Integer, Read> firsts = new HashMap<>();
    private @Nullable ValueException mismatch;

    /** Reads the current item, which is {@link Repeats#pairs}. */
    public SharedValues(ValueReader in) {
        in.startList();
        while (in.nextItem()) {
            in.startList();
            Integer first = (Integer) in.nextValue(Scalar.INT);
            firstOffsets.put(first, first);
            firstOffsets.put((Integer) in.nextValue(Scalar.INT), first);
            in.nextItem();
        }
    }

    /** Throws if two places have types for which no one object is read. */
    public void requireAllShared() {
        if (mismatch != null) {
            throw mismatch;
        }
    }

    /** What belongs in a place, given its own copy. A wrapper, such as an Optional, has the offset of its content. */
    Object share(int offset, Object copy, Shape shape) {
        Integer firstOffset = firstOffsets.get(offset);
        if (firstOffset == null || copy instanceof Remote || !(Repeats.isMutable(copy) || copy instanceof Record)) {
            return copy;
        }
        Read first = firsts.computeIfAbsent(firstOffset, _ -> new Read(copy, shape));
        if (first.shape.equals(shape)
                || (first.value.getClass() == copy.getClass() && RoundTrip.isSame(first.value, copy))) {
            return first.value;
        }
        mismatch = ValueException.unsupported("one object is held as a " + first.shape.describe() + " and as a "
                + shape.describe() + ", and would come back as two: declare both alike, or copy it");
        return copy;
    }
}
