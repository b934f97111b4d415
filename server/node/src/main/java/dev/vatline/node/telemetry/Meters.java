package dev.vatline.node.telemetry;

import dev.vatline.platform.Loop;
import java.util.Arrays;

/** One loop's counts. They outlast its kernels' leaderships, so they never go back. */
public final class Meters {
    private final Loop loop;
    private final long startMillis;
    private final long[] commitCounts = new long[CommitBuckets.COUNT];
    private final MethodTimes methods = new MethodTimes();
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
                methods.read(),
                tracer.recorded(),
                tracer.skipped(),
                bytesSent,
                usage);
    }

    void committed(BatchCounts batch, long tookMicros, long nowNanos) {
        for (int i = 0; i < batch.samples.size(); i++) {
            methods.add(batch.samples.get(i), nowNanos);
        }
        turns += batch.turns;
        failedTurns += batch.failedTurns;
        requests += batch.requests;
        // A batch that only answered an operator's question wrote nothing, and so took no time.
        if (batch.turns + batch.requests > 0) {
            commitCounts[CommitBuckets.of(tookMicros)]++;
            commitMicros += tookMicros;
        }
    }
}
