package dev.vatline.values;

import static dev.vatline.wire.session.Fingerprint.mix;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.wire.Value;
import dev.vatline.wire.session.Fingerprint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A hash of what a value means, for a {@link Fingerprint}. The order of fields, of a map's entries and of a set's items
 * does not count. References all hash alike, and their places are given apart.
 */
public final class ValueHash {
    /** A reference, by its index in the value's table, and a hash of the way to it. */
    public record Place(int reference, long path) {}

    private static final long CONSTRUCTION = mix(5, Fingerprint.hash("construction".getBytes(UTF_8)));

    private final CborReader in;
    private final List<Place> places = new ArrayList<>();
    private final boolean isForHost;
    private final long hash;

    /** @param isForHost whether it is a message to a host, in which an order for a vat has its arguments {@link Packed} */
    public ValueHash(Value value, boolean isForHost) {
        this.isForHost = isForHost;
        in = new CborReader(value.bytes());
        hash = value.bytes().length == 0 ? 0 : item(in.next());
    }

    public long hash() {
        return hash;
    }

    public List<Place> places() {
        return places;
    }

    private long item(ItemKind token) {
        return switch (token) {
            case NULL, SETTLED_NULL, END -> mix(1, 0);
            case BOOLEAN -> mix(2, in.longValue());
            case WHOLE ->
                mix(
                        3,
                        in.fitsLong()
                                ? in.longValue()
                                : Fingerprint.hash(in.bigInteger().toByteArray()));
            case FRACTION -> mix(4, Fingerprint.hash(in.number().toString().getBytes(UTF_8)));
            case TEXT -> mix(5, Fingerprint.hash(in.bytes()));
            case BYTES -> mix(6, Fingerprint.hash(in.bytes()));
            case REFERENCE -> {
                places.add(new Place((int) in.longValue(), 1));
                yield mix(7, 0);
            }
            case LIST -> mix(8, in.isUnordered() ? set() : list());
            case FIELDS -> mix(9, fields());
        };
    }

    private long list() {
        long sum = 0;
        for (int index = 0; in.next() != ItemKind.END; index++) {
            sum += part(index);
        }
        return sum;
    }

    private long fields() {
        long sum = 0;
        while (in.next() != ItemKind.END) {
            long name = item(in.token());
            in.next();
            sum += isForHost && name == CONSTRUCTION ? packed() : part(name);
        }
        return sum;
    }

    private long packed() {
        in.next();
        in.next();
        var inner = new ValueHash(new Value(in.bytes(), Value.EMPTY.references()), false);
        in.next();
        in.next();
        List<Integer> references = new ArrayList<>();
        while (in.next() != ItemKind.END) {
            references.add((int) in.longValue());
        }
        in.next();
        inner.places.forEach(place -> places.add(new Place(references.get(place.reference), place.path)));
        return inner.hash;
    }

    private long part(long label) {
        int from = places.size();
        long part = mix(label, item(in.token()));
        extend(from, label);
        return part;
    }

    /** Items that differ only in one reference may swap places. With more in each, that would hide which go together. */
    private long set() {
        long sum = 0;
        Map<Long, Integer> seen = new HashMap<>();
        while (in.next() != ItemKind.END) {
            int from = places.size();
            long item = item(in.token());
            sum += item;
            extend(from, places.size() - from > 1 ? mix(item, seen.merge(item, 1, Integer::sum)) : item);
        }
        return sum;
    }

    private void extend(int from, long step) {
        places.subList(from, places.size()).replaceAll(place -> new Place(place.reference, mix(place.path, step)));
    }
}
