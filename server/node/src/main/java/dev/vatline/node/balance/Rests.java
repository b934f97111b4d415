package dev.vatline.node.balance;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Leaves a group alone after it was moved for load, until it has been measured in its new place, and gives no work to a node that
 * was relieved for being slow. Many a machine is slow only while it has work, so its own reports cannot end that. A rest doubles if
 * the same happens again soon, so moves that do not help die away whatever was wrong with the measurements.
 */
public final class Rests {
    /** A rest is forgotten once this many times its length has passed. */
    private static final int REMEMBERED_LENGTHS = 8;

    private static final int MOST_DOUBLED = 64;

    /** Those that rest at some moment. */
    public record Resting(Set<Integer> groups, Set<Integer> nodes) {}

    private record Rest(long sinceMillis, long lengthMillis) {
        boolean lastsAt(long nowMillis) {
            return nowMillis - sinceMillis < lengthMillis;
        }
    }

    private record Book(long firstMillis, Map<Integer, Rest> rests) {
        void add(int key, long nowMillis) {
            rests.merge(
                    key,
                    new Rest(nowMillis, firstMillis),
                    (last, _) -> new Rest(
                            nowMillis,
                            last.lastsAt(nowMillis)
                                    ? last.lengthMillis
                                    : Math.min(MOST_DOUBLED * firstMillis, 2 * last.lengthMillis)));
        }

        Set<Integer> resting(long nowMillis) {
            rests.values().removeIf(rest -> nowMillis - rest.sinceMillis > REMEMBERED_LENGTHS * rest.lengthMillis);
            return rests.entrySet().stream()
                    .filter(each -> each.getValue().lastsAt(nowMillis))
                    .map(Map.Entry::getKey)
                    .collect(Collectors.toUnmodifiableSet());
        }
    }

    private final Book groups = new Book(15_000, new HashMap<>());
    private final Book nodes = new Book(300_000, new HashMap<>());

    public void moved(int group, long nowMillis) {
        groups.add(group, nowMillis);
    }

    public void relieved(int slowNode, long nowMillis) {
        nodes.add(slowNode, nowMillis);
    }

    public Resting resting(long nowMillis) {
        return new Resting(groups.resting(nowMillis), nodes.resting(nowMillis));
    }
}
