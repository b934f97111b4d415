package dev.vatline.kernel.examine;

import dev.vatline.base.Names;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Picks the promises or the vats that a ranking {@linkplain Query.Sieve sieve} puts first. */
public final class Ranking {
    private static final Comparator<Fact> OLDEST =
            Comparator.comparingLong(Ranking::sinceMillis).thenComparingLong(Ranking::name);
    private static final Comparator<Fact> BY_NAME = Comparator.comparing(
                    (Fact fact) -> fact instanceof Fact.Hosted vat && vat.isSession())
            .thenComparing(fact -> fact instanceof Fact.Hosted vat ? vat.name() : "")
            .thenComparingLong(Ranking::name);

    private Ranking() {}

    /** One item for each promise or vat, best first. */
    public static <T> List<T> best(List<T> items, Function<T, Fact> fact, Query query) {
        Set<Long> seen = new HashSet<>();
        Query.Sieve sieve = query.sieve();
        Comparator<Fact> order = Comparator.comparingDouble((Fact each) -> weight(each, sieve))
                .reversed()
                .thenComparing(sieve.ranksPromises() ? OLDEST : BY_NAME);
        return items.stream()
                .filter(item -> sieve.ranksPromises() ? isWaiting(fact.apply(item)) : isOfUsersVat(fact.apply(item)))
                .sorted(Comparator.comparing(fact, order))
                .filter(item -> seen.add(name(fact.apply(item))))
                .limit(Math.max(1, query.limit()))
                .toList();
    }

    public static long name(Fact fact) {
        return switch (fact) {
            case Fact.Home home -> home.name();
            case Fact.Holding entry -> entry.name();
            case Fact.Hosted vat -> vat.id();
            default -> ((Fact.OfVat) fact).vat();
        };
    }

    public static long sinceMillis(Fact fact) {
        return fact instanceof Fact.Home home ? home.sinceMillis() : ((Fact.Holding) fact).sinceMillis();
    }

    /** A hidden place stands for a promise that is listed under its own name, so it counts only for its queue. */
    static boolean isWaiting(Fact fact) {
        return switch (fact) {
            case Fact.Home home -> home.queuedFrames() > 0 || !(home.isResolved() || home.isHidden());
            case Fact.Holding entry -> entry.isUnresolved();
            default -> false;
        };
    }

    private static boolean isOfUsersVat(Fact fact) {
        return (fact instanceof Fact.Hosted || fact instanceof Fact.OfVat) && !Names.isSystemVat(name(fact));
    }

    private static double weight(Fact fact, Query.Sieve sieve) {
        return switch (fact) {
            case Fact.Home home when sieve == Query.Sieve.LARGEST -> (double) home.queuedBytes();
            case Fact.Hosted vat
            when sieve == Query.Sieve.MOST_CALLED -> vat.load().callsPerSecond();
            case Fact.Hosted vat when sieve == Query.Sieve.BUSIEST -> vat.load().cores();
            case Fact.Hosted vat when sieve == Query.Sieve.FULLEST -> (double) (vat.inboxLength() + vat.notices());
            case Fact.Sizes sizes -> (double) sizes.totals().bytes();
            case Fact.Flow flow -> (double) flow.undeliveredBytes();
            case Fact.Paced pace -> (double) pace.calls();
            case Fact.Stalled stall -> (double) stall.calls();
            case Fact.Attendance client -> (double) client.openCalls();
            default -> 0;
        };
    }
}
