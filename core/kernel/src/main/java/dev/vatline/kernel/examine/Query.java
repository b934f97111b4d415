package dev.vatline.kernel.examine;

import dev.vatline.base.Names;
import java.util.List;

/**
 * What an operator wants to know of some rows. It is answered a {@link Page} at a time.
 *
 * @param subject the name that the sieve looks for
 * @param prefix only vats whose names start with this
 * @param limit a page ends once it has this many facts. For a ranking, it keeps this many.
 * @param valueBytes how much of each value to include
 */
public record Query(List<Range> ranges, Sieve sieve, long subject, String prefix, int limit, int valueBytes) {
    /** Enough for the name of a method or a class. */
    public static final int NAME_BYTES = 256;

    /** Which facts are wanted. */
    public enum Sieve {
        ALL,
        /** Those that {@linkplain Fact#concerns concern} the subject. */
        CONCERNING,
        /** Of c-lists, only the subject's entries. It costs a step for each holder, however much that holds. */
        HOLDERS,
        /** The promises that have waited longest. */
        OLDEST,
        /**
         * As {@link #OLDEST}, among the first few that each kernel named, in each c-list and among the places. Names rise with
         * time, so those are nearly always the oldest.
         */
        EARLIEST,
        /** The promises that have the most queued. */
        LARGEST,
        /** The vats whose rows show the most calls or bytes. */
        FULLEST,
        MOST_CALLED,
        /** The vats whose turns take the most time. */
        BUSIEST,
        /** The vats whose names come first. */
        FIRST_NAMED,
        /** Only {@link Fact.Total}s. */
        TOTALS,
        /** No rows, but the vats that have {@linkplain Fact.Stopped stopped} since the subject, which is a time. */
        STOPS;

        public boolean isRanking() {
            return ranksPromises() || this == FULLEST || this == MOST_CALLED || this == BUSIEST || this == FIRST_NAMED;
        }

        boolean ranksPromises() {
            return this == OLDEST || this == EARLIEST || this == LARGEST;
        }
    }

    public static Query of(Sieve sieve, long subject, List<Range> ranges) {
        return new Query(ranges, sieve, subject, "", 20_000, NAME_BYTES);
    }

    public static Query of(List<Range> ranges) {
        return of(Sieve.ALL, Names.NONE, ranges);
    }

    public static Query of(Range... ranges) {
        return of(List.of(ranges));
    }

    public Query over(List<Range> rest) {
        return new Query(rest, sieve, subject, prefix, limit, valueBytes);
    }

    public Query named(String start) {
        return new Query(ranges, sieve, subject, start, limit, valueBytes);
    }

    public Query atMost(int facts) {
        return new Query(ranges, sieve, subject, prefix, facts, valueBytes);
    }

    public Query withValues(int bytes) {
        return new Query(ranges, sieve, subject, prefix, limit, bytes);
    }
}
