package dev.vatline.node.balance;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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

        void write(Encoder out, long nowMillis) {
            out.list(
                    List.copyOf(rests.entrySet()),
                    (each, to) -> to.number(each.getKey())
                            .number(nowMillis - each.getValue().sinceMillis)
                            .number(each.getValue().lengthMillis));
        }

        void read(Decoder in, long writtenMillis) {
            in.list(from -> Map.entry(from.count(), new Rest(writtenMillis - from.number(), from.number())))
                    .forEach(each -> rests.put(each.getKey(), each.getValue()));
        }
    }

    private final Book groups = new Book(15_000, new TreeMap<>());
    private final Book nodes = new Book(300_000, new TreeMap<>());

    public void moved(int group, long nowMillis) {
        groups.add(group, nowMillis);
    }

    public void relieved(int slowNode, long nowMillis) {
        nodes.add(slowNode, nowMillis);
    }

    public Resting resting(long nowMillis) {
        return new Resting(groups.resting(nowMillis), nodes.resting(nowMillis));
    }

    /** It has each rest's age, since another process has another steady clock. */
    public void write(Encoder out, long nowMillis) {
        groups.write(out, nowMillis);
        nodes.write(out, nowMillis);
    }

    /** Reads rests that were written at a moment of this process's steady clock. */
    public static Rests read(Decoder in, long writtenMillis) {
        Rests rests = new Rests();
        rests.groups.read(in, writtenMillis);
        rests.nodes.read(in, writtenMillis);
        return rests;
    }
}
