package dev.vatline.node.telemetry;

import dev.vatline.platform.Loop;
import java.util.Arrays;
import java.util.Collections;

/** One loop's counts. They outlast its kernels' leaderships, so they never go back. */
public final class Meters {
    private final Loop loop;
    private final long startMillis;
    private final long[] commitCounts = new long[Vitals.COMMIT_BOUNDS_MICROS.size() + 1];
    private long commitMicros;
    private long turns;
    private long failedTurns;
    private long requests;

    public Meters(Loop loop) {
        this.loop = loop;
        startMillis = loop.steadyMillis();
    }

    public Vitals read(Tracer tracer, long bytesSent, Usage usage) {
        return new Vitals(
                Version.NAME,
                loop.steadyMillis() - startMillis,
                turns,
                failedTurns,
                requests,
                Arrays.stream(commitCounts).boxed().toList(),
                commitMicros,
                tracer.recorded(),
                tracer.skipped(),
                bytesSent,
                usage);
    }

    void committed(Batch batch, long tookMicros) {
        turns += batch.turns;
        failedTurns += batch.failedTurns;
        requests += batch.requests;
        int bucket = Collections.binarySearch(Vitals.COMMIT_BOUNDS_MICROS, tookMicros);
        commitCounts[bucket < 0 ? -bucket - 1 : bucket]++;
        commitMicros += tookMicros;
    }
}
