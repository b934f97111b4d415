package dev.vatline.values;

import static dev.vatline.wire.session.Fingerprint.mix;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.wire.Value;
import dev.vatline.wire.session.Fingerprint;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A hash of what a value means, for a {@link Fingerprint}. The order of fields, of a map's entries and of a set's items
 * does not count, unless its {@link Way} says so. References all hash alike, and their places are given apart.
 */
public final class ValueHash {
    /**
     * A reference, by its index in the value's table, and a hash of the way to it.
     *
     * @param group if not empty, it stands for no one reference but for these, which go together in one item of a set
     */
    public record Place(int reference, long path, List<Place> group) {
        private Place further(long step) {
            return new Place(reference, mix(path, step), group);
        }

        private Place among(List<Integer> references) {
            return group.isEmpty()
                    ? new Place(references.get(reference), path, group)
                    : new Place(
                            reference,
                            path,
                            group.stream().map(inner -> inner.among(references)).toList());
        }
    }

    /** Which lists' order counts. */
    public enum Lists {
        ALL,
        /** Only the outermost, which in a message has the method and its arguments. */
        OUTERMOST,
        NONE
    }

    /**
     * What counts beyond the usual.
     *
     * @param tellsDecimals whether a decimal differs from a double with the same digits
     * @param orders the sets and maps whose order counts
     * @param numbersAlikeItems whether a set's items that differ only in their references count in their order, as in format 2
     * @param isAsWritten whether the order of every set and map counts
     */
    public record Way(
            boolean tellsDecimals,
            @Nullable Orders orders,
            boolean numbersAlikeItems,
            boolean isAsWritten,
            Lists lists) {
        public static final Way USUAL = new Way(false, null, false, false, Lists.ALL);
        public static final Way OF_FORMAT_2 = new Way(false, null, true, false, Lists.ALL);
        public static final Way AS_WRITTEN = new Way(true, null, false, true, Lists.ALL);
        public static final Way IN_ANY_ORDER = new Way(false, null, false, false, Lists.NONE);

        public static Way strict(@Nullable Orders orders) {
            return new Way(true, orders, false, false, Lists.ALL);
        }

        /** The same, but the order of arguments always counts. */
        public Way forMessage() {
            return lists == Lists.NONE
                    ? new Way(tellsDecimals, orders, numbersAlikeItems, isAsWritten, Lists.OUTERMOST)
                    : this;
        }
    }

    private record Item(long hash, List<Place> places) {}

    private static final long CONSTRUCTION = mix(5, Fingerprint.hash("construction".getBytes(UTF_8)));

    /** As in Java. */
    private static final int MOST_ARGUMENTS = 255;

    private final CborReader in;
    private final List<Place> places = new ArrayList<>();
    private final boolean isForHost;
    private final Way way;
    private final @Nullable BitSet ordered;
    private final long hash;

    /** Each kind of item that it has, with its {@link #position}. */
    private final Set<Long> kinds = new HashSet<>();

    /** A hash of the argument and the components that lead to the current item. A collection's items share it. */
    private long position;

    private boolean hasSetOrMap;
    private boolean hasFields;
    private boolean hasList;

    /** @param isForHost whether it is a message to a host, in which an order for a vat has its arguments {@link Packed} */
    public ValueHash(Value value, boolean isForHost) {
        this(value, isForHost, Way.USUAL);
    }

    public ValueHash(Value value, boolean isForHost, Way way) {
        this(value, isForHost, way, way.orders == null ? null : way.orders.in(value.bytes()));
    }

    private ValueHash(Value value, boolean isForHost, Way way, @Nullable BitSet ordered) {
        this.isForHost = isForHost;
        this.way = way;
        this.ordered = ordered;
        in = new CborReader(value.bytes());
        hash = value.bytes().length == 0 ? 0 : item(in.next());
    }

    public long hash() {
        return hash;
    }

    /**
     * A hash of all that an upgrade can change in how the same request is written: the number of arguments, records' forms and
     * components, and the kinds of numbers and collections. Only values of one shape are sure to differ if their hashes do.
     */
    public long shape() {
        return kinds.stream().mapToLong(Long::longValue).sum();
    }

    public boolean hasSetOrMap() {
        return hasSetOrMap;
    }

    /** Whether it has a list whose order its {@link Way} has left out. */
    public boolean hasUncountedList() {
        return hasList;
    }

    /** Whether the same value can have other bytes, as a set, a map or a record can. */
    public boolean hasOtherSpellings() {
        return hasSetOrMap || hasFields;
    }

    /** A value without the {@link Dates} after it, which are no part of its meaning. */
    public static Value undated(Value value) {
        byte[] bytes = value.bytes();
        return new CborReader(bytes).atDates() == null
                ? value
                : new Value(Arrays.copyOf(bytes, CborReader.lengthOfItem(bytes)), value.references());
    }

    public List<Place> places() {
        return places;
    }

    private long item(ItemKind token) {
        long outer = position;
        long variant = token == ItemKind.FRACTION && in.number() instanceof Float ? 1 : 0;
        // Equal sets, and equal maps, are the same whichever classes hold them.
        int tag = !in.isUnordered() ? in.tag() : token == ItemKind.LIST ? Cbor.UNORDERED_TAG : 0;
        position = mix(mix(outer, token.name().hashCode() + variant), tag);
        kinds.add(position);
        hasSetOrMap |= in.isUnordered() || (token == ItemKind.FIELDS && in.isCounted());
        hasFields |= token == ItemKind.FIELDS;
        long content = content(token, outer == 0);
        position = outer;
        return content;
    }

    private long content(ItemKind token, boolean isOutermost) {
        return switch (token) {
            case NULL, SETTLED_NULL, END -> mix(1, 0);
            case BOOLEAN -> mix(2, in.longValue());
            case WHOLE ->
                mix(
                        3,
                        in.fitsLong()
                                ? in.longValue()
                                : Fingerprint.hash(in.bigInteger().toByteArray()));
            case FRACTION ->
                mix(
                        way.tellsDecimals && in.number() instanceof BigDecimal ? 10 : 4,
                        Fingerprint.hash(in.number().toString().getBytes(UTF_8)));
            case TEXT -> mix(5, Fingerprint.hash(in.bytes()));
            case BYTES -> mix(6, Fingerprint.hash(in.bytes()));
            case REFERENCE -> {
                places.add(new Place((int) in.longValue(), 1, List.of()));
                yield mix(7, 0);
            }
            case LIST -> {
                boolean isCounted = way.lists == Lists.ALL || (way.lists == Lists.OUTERMOST && isOutermost);
                hasList |= !isCounted && !in.isUnordered();
                yield mix(8, !isCounted || (in.isUnordered() && !hasOwnOrder()) ? set() : list(isOutermost));
            }
            case FIELDS -> mix(9, fields());
        };
    }

    private boolean hasOwnOrder() {
        return way.isAsWritten || (ordered != null && ordered.get(in.nextOffset()));
    }

    /** A message is a list of its method and its arguments. */
    private long list(boolean isOutermost) {
        long sum = 0;
        long list = position;
        for (int index = 0; in.next() != ItemKind.END; index++) {
            position = isOutermost ? mix(list, Math.min(index, MOST_ARGUMENTS)) : list;
            sum += part(index);
        }
        return sum;
    }

    private long fields() {
        long sum = 0;
        long fields = position;
        boolean isMap = in.isCounted();
        boolean isInOrder = hasOwnOrder();
        for (int index = 0; in.next() != ItemKind.END; index++) {
            long name = content(in.token(), false);
            position = isMap ? fields : mix(fields, name);
            in.next();
            sum += isForHost && name == CONSTRUCTION ? packed() : part(isInOrder ? mix(name, index) : name);
        }
        return sum;
    }

    private long packed() {
        in.next();
        in.next();
        byte[] bytes = in.bytes();
        BitSet inside = ordered == null ? null : ordered.get(in.nextOffset() - bytes.length, in.nextOffset());
        var inner = new ValueHash(new Value(bytes, Value.EMPTY.references()), false, way, inside);
        in.next();
        in.next();
        List<Integer> references = new ArrayList<>();
        while (in.next() != ItemKind.END) {
            references.add((int) in.longValue());
        }
        in.next();
        inner.places.forEach(place -> places.add(place.among(references)));
        kinds.add(mix(position, inner.shape()));
        hasSetOrMap |= inner.hasSetOrMap;
        hasList |= inner.hasList;
        return inner.hash;
    }

    private long part(long label) {
        int from = places.size();
        long part = mix(label, item(in.token()));
        extend(from, label);
        return part;
    }

    /** Items that differ only in their references share a place. Where each has several, a group shows which go together. */
    private long set() {
        long sum = 0;
        List<Item> items = new ArrayList<>();
        Map<Long, Integer> counts = new HashMap<>();
        while (in.next() != ItemKind.END) {
            int from = places.size();
            long item = item(in.token());
            sum += item;
            List<Place> inside = places.subList(from, places.size());
            if (inside.size() <= 1) {
                extend(from, item);
            } else if (way.numbersAlikeItems) {
                extend(from, mix(item, counts.merge(item, 1, Integer::sum)));
            } else {
                items.add(new Item(item, List.copyOf(inside)));
                counts.merge(item, 1, Integer::sum);
                inside.clear();
            }
        }
        for (Item item : items) {
            if (counts.getOrDefault(item.hash, 0) > 1) {
                places.add(new Place(-1, item.hash, item.places));
            } else {
                item.places.forEach(place -> places.add(place.further(mix(item.hash, 1))));
            }
        }
        return sum;
    }

    private void extend(int from, long step) {
        places.subList(from, places.size()).replaceAll(place -> place.further(step));
    }
}
