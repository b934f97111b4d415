package dev.vatline.kernel.host;

import dev.vatline.kernel.VatLoad;
import dev.vatline.kernel.examine.Examination;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.vat.VatMeters;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Spares a ranking of very many vats the reading of those that are idle. Which of those fill the end of the list is then arbitrary. */
public record Shortlist(Store store, VatMeters meters) {
    /** With more vats that have mail, all are read. */
    private static final int MOST_WITH_MAIL = 500;

    /** The same query, over fewer rows if it ranks all vats by their work. */
    public Query narrow(Query query) {
        boolean isOfAllVats = query.prefix().isEmpty()
                && query.ranges().size() == 1
                && query.ranges().getFirst().space() == Space.VATS
                && query.ranges().getFirst().from().length == 0;
        if (!isOfAllVats || store.size(Space.VATS) <= Examination.PAGE_ROWS || query.limit() > Examination.PAGE_ROWS) {
            return query;
        }
        Set<Long> vats = new TreeSet<>();
        boolean isNarrowed = switch (query.sieve()) {
            case BUSIEST, MOST_CALLED -> {
                meters.busiest(query.limit(), query.sieve() == Query.Sieve.BUSIEST ? VatLoad.BY_TIME : VatLoad.BY_CALLS)
                        .forEach(load -> vats.add(load.vat()));
                yield true;
            }
            case FULLEST -> addOwners(Space.INBOXES, vats) && addOwners(Space.NOTICES, vats);
            default -> false;
        };
        if (!isNarrowed) {
            return query;
        }
        keys(Space.VATS, 0, query.limit() + 1)
                .forEach(key -> vats.add(Key.of(key).major()));
        return query.over(
                vats.stream().map(vat -> Range.row(Space.VATS, vat, 0)).toList());
    }

    /** Returns false if there are too many. */
    private boolean addOwners(Space space, Set<Long> vats) {
        List<byte[]> next = keys(space, 0, 1);
        for (int count = 0; !next.isEmpty() && count < MOST_WITH_MAIL; count++) {
            long vat = Key.of(next.getFirst()).major();
            vats.add(vat);
            next = keys(space, vat + 1, 1);
        }
        return next.isEmpty();
    }

    private List<byte[]> keys(Space space, long fromVat, int limit) {
        return store.rows().keys(Key.toBytes(space, fromVat, 0), Key.toBytes(space, Long.MAX_VALUE, 0), limit);
    }
}
