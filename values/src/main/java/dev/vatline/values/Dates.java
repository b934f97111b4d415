package dev.vatline.values;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * When the maps of one value were spelt out in JSON. A date holds from its offset to the next one's, so most values have one.
 * They are written after the value, where a reader that knows nothing of them never looks.
 */
final class Dates {
    static final long NONE = 0;

    private final NavigableMap<Integer, Long> fromOffset = new TreeMap<>();

    static Dates of(CborReader value) {
        Dates dates = new Dates();
        CborReader in = value.atDates();
        while (in != null && in.next() != ItemKind.END) {
            int offset = (int) in.longValue();
            if (in.token() != ItemKind.WHOLE
                    || in.next() != ItemKind.WHOLE
                    || dates.fromOffset.size() > Cbor.MAX_ITEMS) {
                throw Cbor.malformed("a value's dates are not pairs of numbers");
            }
            dates.fromOffset.put(offset, in.longValue());
        }
        return dates;
    }

    long at(int offset) {
        Map.Entry<Integer, Long> date = fromOffset.floorEntry(offset);
        return date == null ? NONE : date.getValue();
    }

    /** Offsets must rise. */
    void note(int offset, long dateMillis) {
        if (at(offset) != dateMillis) {
            fromOffset.put(offset, dateMillis);
        }
    }

    void write(CborWriter out) {
        out.head(Cbor.LIST, 2L * fromOffset.size());
        fromOffset.forEach((offset, dateMillis) -> {
            out.number(offset.longValue());
            out.number(dateMillis.longValue());
        });
    }
}
