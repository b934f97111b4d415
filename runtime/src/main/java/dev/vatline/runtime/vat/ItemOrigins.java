package dev.vatline.runtime.vat;

import dev.vatline.runtime.vat.Contents.Container;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells from which copy of a row the items of a new collection came. Each reading makes its own items, apart from small numbers and
 * constants. The copies were alike at first, so a place is an index among their containers.
 */
@SuppressWarnings("ReferenceEquality")
final class ItemOrigins {
    private final List<Contents> copies;
    private final Contents put;

    /** Zero if there is nothing to compare, or the copies differ in their form, as when a constructor fills in a null. */
    private final int places;

    /** The items of what is put, by identity. */
    private @Nullable Set<@Nullable Object> putItems;

    ItemOrigins(List<Contents> copies, Contents put) {
        this.copies = copies;
        this.put = put;
        int first = copies.size() < 2 ? 0 : copies.getFirst().containers().size();
        places = copies.stream().allMatch(copy -> copy.containers().size() == first) ? first : 0;
    }

    /** Whether what is put came from this copy alone, wherever that has changed. */
    boolean isUsedWhereChanged(Contents copy) {
        return places > 0
                && IntStream.range(0, places)
                        .filter(place -> copy.containers().get(place).hasChanged())
                        .allMatch(place -> sourcesAt(place, null).equals(Set.of(copy)));
    }

    /**
     * The collections that have gained an item which is not put, while another copy's items are.
     *
     * @param updated the copy that the table gave to a function, if any
     */
    List<Container> withLostItems(@Nullable Object updated) {
        List<Container> found = new ArrayList<>(0);
        Set<@Nullable Object> saved = null;
        for (int place = 0; place < places; place++) {
            Set<Contents> sources = null;
            for (Contents copy : copies) {
                Container container = copy.containers().get(place);
                if (copy.value() == put.value() || !container.hasChanged()) {
                    continue;
                }
                sources = sources == null ? sourcesAt(place, updated) : sources;
                if (!sources.isEmpty() && !sources.contains(copy)) {
                    saved = saved == null ? withPutItems(new HashSet<>()) : saved;
                    if (!saved.containsAll(container.gained())) {
                        found.add(container);
                    }
                }
            }
        }
        return found;
    }

    /** The copies that alone had some item that is put. If there are none, an item that they share is taken to be the updated one's. */
    private Set<Contents> sourcesAt(int place, @Nullable Object updated) {
        Set<@Nullable Object> items =
                putItems == null ? withPutItems(Collections.newSetFromMap(new IdentityHashMap<>())) : putItems;
        putItems = items;
        IdentityHashMap<Object, Contents> owners = new IdentityHashMap<>(0);
        for (Contents copy : copies) {
            for (Object item : copy.containers().get(place).items()) {
                if (item != null && items.contains(item)) {
                    owners.merge(item, copy, (one, other) -> one == other ? one : Contents.NONE);
                }
            }
        }
        Set<Contents> sources = new HashSet<>(owners.values());
        if (sources.remove(Contents.NONE) && sources.isEmpty()) {
            copies.stream().filter(copy -> copy.value() == updated).forEach(sources::add);
        }
        return sources;
    }

    private Set<@Nullable Object> withPutItems(Set<@Nullable Object> items) {
        put.containers().forEach(container -> items.addAll(container.items()));
        return items;
    }
}
