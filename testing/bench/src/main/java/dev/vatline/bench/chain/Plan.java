package dev.vatline.bench.chain;

import dev.vatline.bench.load.Mix;
import java.util.List;

/**
 * The benchmark's vats, called stations, and the links between them. It is all arithmetic, so any station or generator
 * can work out where a chain must go.
 *
 * <p>Station {@code index * regions + region} is in that region, on its kernel {@code index % kernels}.
 *
 * @param run tells this run's vats from any other's
 * @param kernels how many each region has
 * @param freeLinks how many more links each station has, to stations anywhere. They come last, and the load uses none.
 */
record Plan(String run, long seed, List<Integer> kernels, int stationsPerKernel, int freeLinks) {
    static final int HOPS = 10;

    /** How many links each station has into each region. */
    static final int LINKS_PER_REGION = 4;

    int regions() {
        return kernels.size();
    }

    int stationsIn(int region) {
        return kernels.get(region) * stationsPerKernel;
    }

    int station(int region, int index) {
        return index * regions() + region;
    }

    int regionOf(int station) {
        return station % regions();
    }

    /** Counted within its region. */
    int kernelOf(int station) {
        return station / regions() % kernels.get(regionOf(station));
    }

    String nameOf(int station) {
        return "bench/" + run + "/" + station;
    }

    int links() {
        return regions() * LINKS_PER_REGION;
    }

    int linkInto(int region, long random) {
        return region * LINKS_PER_REGION + Mix.below(LINKS_PER_REGION, random);
    }

    int freeLink(long random) {
        return links() + Mix.below(freeLinks, random);
    }

    /** Within a region, a link that is not free leads to the next kernel, so that a chain visits as many machines as there are. */
    int follow(int station, int link) {
        boolean isFree = link >= links();
        int region = isFree ? link % regions() : link / LINKS_PER_REGION;
        long random = Mix.of(seed, station, link);
        if (isFree || region != regionOf(station)) {
            return station(region, Mix.below(stationsIn(region), random));
        }
        int count = kernels.get(region);
        return station(region, Mix.below(stationsPerKernel, random) * count + (kernelOf(station) + 1) % count);
    }

    /** What one call adds to its sender's checksum, and to that of the station that should get it. */
    static long term(long operation, int step, int station) {
        return Mix.of(operation, step, station);
    }
}
