package dev.vatline.kernel.examine;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Picks the promises that have waited longest, or have the most queued, from places and c-list entries. */
public final class Ranking {
    private Ranking() {}

    /** One item for each promise, best first. */
    public static <T> List<T> best(List<T> items, Function<T, Fact> fact, Query query) {
        Set<Long> seen = new HashSet<>();
        return items.stream()
                .filter(item -> isWaiting(fact.apply(item)))
                .sorted(Comparator.comparing(fact, order(query.sieve())))
                .filter(item -> seen.add(name(fact.apply(item))))
                .limit(Math.max(1, query.limit()))
                .toList();
    }

    private static Comparator<Fact> order(Query.Sieve sieve) {
        Comparator<Fact> oldest = Comparator.comparingLong(Ranking::sinceMillis).thenComparingLong(Ranking::name);
        return sieve == Query.Sieve.OLDEST
                ? oldest
                : Comparator.<Fact>comparingLong(fact -> fact instanceof Fact.Home home ? -home.queuedBytes() : 0)
                        .thenComparing(oldest);
    }

    public static long name(Fact fact) {
        return fact instanceof Fact.Home home ? home.name() : ((Fact.Holding) fact).name();
    }

    public static long sinceMillis(Fact fact) {
        return fact instanceof Fact.Home home ? home.sinceMillis() : ((Fact.Holding) fact).sinceMillis();
    }

    /** A hidden place stands for a promise that is listed under its own name, so it counts only for its queue. */
    private static boolean isWaiting(Fact fact) {
        return switch (fact) {
            case Fact.Home home -> home.queuedFrames() > 0 || !(home.isResolved() || home.isHidden());
            case Fact.Holding entry -> entry.isUnresolved();
            default -> false;
        };
    }
}
