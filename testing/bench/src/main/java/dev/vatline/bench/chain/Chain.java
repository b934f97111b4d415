package dev.vatline.bench.chain;

import java.util.function.IntUnaryOperator;

/**
 * Ten calls, each on the result of the one before, as they were sent.
 *
 * @param end the result of the last call
 * @param endStation what that must turn out to be
 * @param checksum what the calls must add to the checksums of their stations
 */
record Chain(Station end, int endStation, long checksum) {
    /** @param linkAt for each step from zero, the link that its call follows */
    static Chain send(Plan plan, long id, Station first, int firstStation, IntUnaryOperator linkAt) {
        Station target = first;
        int station = firstStation;
        long checksum = 0;
        for (int step = 0; step < Plan.HOPS; step++) {
            int link = linkAt.applyAsInt(step);
            checksum += Plan.term(id, step, station);
            target = target.next(id, step, link);
            station = plan.follow(station, link);
        }
        return new Chain(target, station, checksum);
    }
}
