package dev.vatline.bench.chain;

import dev.vatline.bench.load.Mix;
import java.util.function.IntUnaryOperator;

/**
 * Ten calls, each on the result of the one before, as they were sent.
 *
 * @param end the result of the last call
 * @param endStation what that must turn out to be
 * @param checksum what the calls must add to the checksums of their stations
 */
record Chain(Station end, int endStation, long checksum) {
    /** @param regionAfter for each step from zero, the region of the station that its call returns */
    static Chain send(Plan plan, long id, Station first, int firstStation, IntUnaryOperator regionAfter) {
        Station target = first;
        int station = firstStation;
        long checksum = 0;
        for (int step = 0; step < Plan.HOPS; step++) {
            int link = plan.linkInto(regionAfter.applyAsInt(step), Mix.of(id, step));
            checksum += Plan.term(id, step, station);
            target = target.next(id, step, link);
            station = plan.follow(station, link);
        }
        return new Chain(target, station, checksum);
    }
}
