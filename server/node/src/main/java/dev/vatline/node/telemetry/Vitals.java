package dev.vatline.node.telemetry;

import java.util.List;

/**
 * Which release a node runs, and what its kernels have committed since it started.
 *
 * @param uptimeMillis when this was read
 * @param requests clients' requests that sent something
 * @param commitCounts one for each of the {@link CommitBuckets}
 * @param commitMicros the sum of those times
 * @param skippedSpans sampled turns that came too fast to be recorded
 * @param bytesSent to other nodes, before TLS
 */
public record Vitals(
        String version,
        long uptimeMillis,
        long turns,
        long failedTurns,
        long requests,
        List<Long> commitCounts,
        long commitMicros,
        List<MethodTime> methods,
        long spans,
        long skippedSpans,
        long bytesSent,
        Usage usage) {
    public Vitals plus(Vitals other) {
        return new Vitals(
                version,
                Math.max(uptimeMillis, other.uptimeMillis),
                turns + other.turns,
                failedTurns + other.failedTurns,
                requests + other.requests,
                CommitBuckets.add(commitCounts, other.commitCounts),
                commitMicros + other.commitMicros,
                MethodTime.merge(methods, other.methods),
                spans + other.spans,
                skippedSpans + other.skippedSpans,
                bytesSent + other.bytesSent,
                usage);
    }
}
