package dev.vatline.node.diagnosis;

import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads the kernels again until each vat has stayed in one of them for a whole reading. They are read at different moments, so
 * a reading can miss a vat that moves. If one has moved during every reading, the kernel that it last left counts as silent.
 */
final class Rereading {
    private static final int MOST_READINGS = 10;

    private Rereading() {}

    static void run(Probe probe, Runnable reading) {
        Map<Long, Integer> restless = readOnce(probe, reading);
        for (int count = 1; count < MOST_READINGS && !restless.isEmpty(); count++) {
            Map<Long, Integer> again = readOnce(probe, reading);
            again.keySet().retainAll(restless.keySet());
            restless = again;
        }
        restless.values().forEach(probe::noteSilent);
    }

    /** Returns the vats that stopped meanwhile, each with a kernel that it left. */
    private static Map<Long, Integer> readOnce(Probe probe, Runnable reading) {
        Map<Integer, Long> begunMillis = probe.awaitArrivals();
        reading.run();
        Map<Integer, Query> queries = new LinkedHashMap<>();
        begunMillis.forEach((kernel, millis) -> queries.put(kernel, Query.of(Query.Sieve.STOPS, millis, List.of())));
        Map<Long, Integer> stopped = new HashMap<>();
        probe.forEach(queries, Fact.Stopped.class, (kernel, stop) -> stopped.put(stop.vat(), kernel));
        return stopped;
    }
}
