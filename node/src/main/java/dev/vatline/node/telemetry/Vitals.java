package dev.vatline.node.telemetry;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Which release a node runs, and what its kernels have committed since it started.
 *
 * @param uptimeMillis when this was read
 * @param requests clients' requests that sent something
 * @param commitCounts the commits that took at most each of {@link #COMMIT_BOUNDS_MICROS} and more than the one before,
 *     and then all slower ones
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
        long spans,
        long skippedSpans,
        long bytesSent,
        Usage usage) {
    public static final List<Long> COMMIT_BOUNDS_MICROS = List.of(
            100L,
            250L,
            500L,
            1_000L,
            2_000L,
            4_000L,
            8_000L,
            16_000L,
            32_000L,
            64_000L,
            128_000L,
            256_000L,
            512_000L,
            1_024_000L,
            4_096_000L);

    public Vitals plus(Vitals other) {
        return new Vitals(
                version,
                Math.max(uptimeMillis, other.uptimeMillis),
                turns + other.turns,
                failedTurns + other.failedTurns,
                requests + other.requests,
                IntStream.range(0, commitCounts.size())
                        .mapToObj(i -> commitCounts.get(i) + other.commitCounts.get(i))
                        .toList(),
                commitMicros + other.commitMicros,
                spans + other.spans,
                skippedSpans + other.skippedSpans,
                bytesSent + other.bytesSent,
                usage);
    }
}
