package dev.vatline.runtime.service;

import dev.vatline.api.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a service's ready calls are attempted. Calling vats take turns by their names, each with its oldest call. A lane's
 * caller is the vat that last {@linkplain Service#flush said so}, and all other lanes count as one caller's. It is empty before cluster version 6.
 *
 * @param places has a row for each ready call
 * @param lanes the place of each lane's first call, whether or not that is ready now
 * @param lastServed has one row, with the caller whose turn it was last
 */
record CallerRounds(Table<Place, Boolean> places, Table<String, Place> lanes, Table<String, String> lastServed) {
    private static final String UNKNOWN = "";

    record Place(String caller, long number) {}

    /** Notes that a lane's first call is ready. */
    void add(long number, String lane) {
        Place place = new Place(lanes.getOrDefault(lane, new Place(UNKNOWN, 0)).caller, number);
        lanes.put(lane, place);
        places.put(place, true);
    }

    /** Whether a lane's ready call has a place. It has none if it became ready on a node that did not know of version 6 yet. */
    boolean has(String lane) {
        Place place = lanes.get(lane);
        return place != null && places.containsKey(place);
    }

    /** Notes that a lane's first call is no longer ready. */
    void remove(String lane) {
        Place place = lanes.get(lane);
        if (place != null) {
            places.remove(place);
        }
    }

    void noteServed(String lane) {
        Place place = lanes.get(lane);
        if (place != null) {
            lastServed.put("", place.caller);
        }
    }

    void attribute(String lane, String caller) {
        Place place = lanes.get(lane);
        if (place != null && !place.caller.equals(caller)) {
            lanes.put(lane, new Place(caller, place.number));
            if (places.containsKey(place)) {
                places.remove(place);
                places.put(new Place(caller, place.number), true);
            }
        }
    }

    /** Follows a lane's last call. */
    void forget(String lane) {
        if (lanes.containsKey(lane)) {
            lanes.remove(lane);
        }
    }

    /** The numbers of the calls that are next. */
    List<Long> first(int most) {
        Map<String, Queue<Long>> byCaller = new LinkedHashMap<>();
        Place cursor = behind(lastServed.getOrDefault("", UNKNOWN));
        gather(cursor, null, most, byCaller);
        gather(null, cursor, most, byCaller);
        List<Long> numbers = new ArrayList<>();
        while (numbers.size() < most && !byCaller.isEmpty()) {
            byCaller.values().forEach(calls -> numbers.add(calls.remove()));
            byCaller.values().removeIf(Queue::isEmpty);
        }
        return numbers.subList(0, Math.min(most, numbers.size()));
    }

    /** Reads the oldest calls of the callers in a range, until it has {@code most} callers. */
    private void gather(@Nullable Place start, @Nullable Place end, int most, Map<String, Queue<Long>> byCaller) {
        for (Place from = start; byCaller.size() < most; ) {
            Table.Page<Place, Boolean> page = places.read(places.range(from, end), most);
            page.rows()
                    .forEach(row -> byCaller.computeIfAbsent(row.key().caller, _ -> new ArrayDeque<>())
                            .add(row.key().number));
            if (!page.hasMore() || page.rows().isEmpty()) {
                return;
            }
            from = behind(page.rows().getLast().key().caller);
        }
    }

    private static Place behind(String caller) {
        return new Place(caller, Long.MAX_VALUE);
    }
}
