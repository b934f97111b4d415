package dev.vatline.node.balance;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Leaves a group alone after it was moved for load, until it has been measured in its new place. The rest doubles if it
 * has to be moved again soon, so moves that do not help die away whatever was wrong with the measurements.
 */
public final class Rests {
    private static final long FIRST_MILLIS = 15_000;
    private static final long LONGEST_MILLIS = 64 * FIRST_MILLIS;

    /** A rest is forgotten once this many times its length has passed. */
    private static final int REMEMBERED_LENGTHS = 8;

    private record Rest(long sinceMillis, long lengthMillis) {}

    private final Map<Integer, Rest> rests = new HashMap<>();

    public void moved(int group, long nowMillis) {
        Rest last = rests.get(group);
        rests.put(
                group,
                new Rest(nowMillis, last == null ? FIRST_MILLIS : Math.min(LONGEST_MILLIS, 2 * last.lengthMillis)));
    }

    public Set<Integer> resting(long nowMillis) {
        rests.values().removeIf(rest -> nowMillis - rest.sinceMillis > REMEMBERED_LENGTHS * rest.lengthMillis);
        return rests.entrySet().stream()
                .filter(group -> nowMillis - group.getValue().sinceMillis < group.getValue().lengthMillis)
                .map(Map.Entry::getKey)
                .collect(Collectors.toUnmodifiableSet());
    }
}
