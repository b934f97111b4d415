package dev.vatline.bench.chain;

import dev.vatline.bench.load.Mix;

/**
 * Where one client's timed chains go.
 *
 * @param home the client's region
 */
record Itinerary(Plan plan, ChainBench.Shape shape, int home) {
    /** Of the account with this number, among those where chains start. */
    int firstRegion(int account) {
        return away(shape == ChainBench.Shape.MIXED ? account : 1);
    }

    /** The one that a chain's call follows. Steps count from zero. */
    int link(long id, int step) {
        long random = Mix.of(id, step);
        return switch (shape) {
            case FAR -> plan.linkInto(away(step % 2 == 0 ? 2 : 1), random);
            case NEAR -> plan.linkInto(away(1), random);
            case MIXED -> plan.freeLink(random);
        };
    }

    /** How often a chain changes region, from the client through the stations that run its calls, and back. */
    int crossings(long id, int firstStation) {
        int crossings = 0;
        int region = home;
        int station = firstStation;
        for (int step = 0; step < Plan.HOPS; step++) {
            crossings += plan.regionOf(station) == region ? 0 : 1;
            region = plan.regionOf(station);
            station = plan.follow(station, link(id, step));
        }
        return crossings + (region == home ? 0 : 1);
    }

    private int away(int regions) {
        return (home + regions) % plan.regions();
    }
}
