package dev.vatline.values;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * When the maps of one value were spelt out in JSON. A date holds from its offset to the next one's, so most values have one.
 * They are written after the value, where a reader that knows nothing of them never looks. Its {@link Writers} and {@link Times} are in the same list.
 */
final class Dates {
    static final long NONE = 0;

    /** A map's fields were written at one or more times in this, which includes its ends. */
    record Span(long fromMillis, long toMillis) {
        static final Span ANY = new Span(0, Long.MAX_VALUE);

        static Span of(long fromMillis, long toMillis) {
            return toMillis == NONE ? ANY : new Span(Math.min(fromMillis, toMillis), toMillis);
        }

        Span orLater() {
            return new Span(fromMillis, Long.MAX_VALUE);
        }
    }

    private final NavigableMap<Integer, Span> fromOffset = new TreeMap<>();

    final Writers writers = new Writers();
    final Times times = new Times();

    static Dates of(CborReader value) {
        Dates dates = new Dates();
        CborReader in = value.atDates();
        while (in != null && in.next() != ItemKind.END) {
            if (in.token() != ItemKind.WHOLE || dates.count() > Cbor.MAX_ITEMS) {
                throw malformed();
            }
            int offset = (int) in.longValue();
            long fromMillis = nextNumber(in);
            if (fromMillis < 0) {
                dates.writers.put(offset, (int) ~fromMillis, (int) nextNumber(in));
            } else if (offset >= Times.FIRST_OFFSET) {
                dates.times.put(offset - Times.FIRST_OFFSET, fromMillis == 1);
                var _ = nextNumber(in);
            } else {
                dates.fromOffset.put(offset, new Span(fromMillis, fromMillis + nextNumber(in)));
            }
        }
        return dates;
    }

    private int count() {
        return fromOffset.size() + writers.count() + times.count();
    }

    private static long nextNumber(CborReader in) {
        if (in.next() != ItemKind.WHOLE) {
            throw malformed();
        }
        return in.longValue();
    }

    private static RuntimeException malformed() {
        return Cbor.malformed("a value's dates are not triples of numbers");
    }

    Span at(int offset) {
        Map.Entry<Integer, Span> date = fromOffset.floorEntry(offset);
        return date == null ? Span.ANY : date.getValue();
    }

    /** Offsets must rise. */
    void note(int offset, Span date) {
        if (!at(offset).equals(date)) {
            fromOffset.put(offset, date);
        }
    }

    /** Whether the current item is of a kind that notes are about. */
    static boolean mayDescribe(CborReader item) {
        return item.isMap() || item.token() == ItemKind.TEXT;
    }

    /** Notes for a copy of the map that has just started, or of the current text, what is known of the original. */
    void noteAsIn(Dates original, CborReader item, int offset) {
        if (!item.isMap()) {
            if (times.count() + original.times.count() > 0) {
                times.note(offset, item.text(), original.times.at(item.start()));
            }
            return;
        }
        note(offset, original.at(item.start()));
        if (!writers.isEmpty() || !original.writers.isEmpty()) {
            int group = Writers.group(item.fieldNames());
            writers.note(offset, group, original.writers.at(item.start(), group));
        }
    }

    void appendTo(CborWriter out) {
        if (count() > 0) {
            write(out);
            out.single(Cbor.DATES_MARK);
        }
    }

    void write(CborWriter out) {
        out.head(Cbor.LIST, 3L * count());
        writers.write(out);
        times.write(out);
        fromOffset.forEach((offset, date) -> {
            out.number(offset.longValue());
            out.number(date.fromMillis());
            out.number(date.toMillis() - date.fromMillis());
        });
    }
}
