package dev.vatline.node.telemetry;

import dev.vatline.platform.Loop;
import dev.vatline.wire.Trace;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides what one loop traces, and keeps its latest spans for the console. */
public final class Tracer {
    public static final int SPANS_PER_SECOND = 2_000;
    private static final int KEPT_SPANS = 8_192;

    private final Loop loop;
    private final SplittableRandom random;
    private final Deque<TraceSpan> latest = new ArrayDeque<>();

    /** The {@link Balance}s that are not zero. One is dropped only when as many traces have followed it as spans are kept. */
    private final SequencedMap<TraceId, Long> sums = new LinkedHashMap<>();

    private Consumer<TraceSpan> exporter = _ -> {};
    private int oneIn;
    private int wanted;
    private long wantedUntilMillis;
    private long second;
    private int admitted;
    private long recorded;
    private long skipped;
    private long wholeSinceMicros;

    public Tracer(Loop loop, long seed) {
        this.loop = loop;
        random = new SplittableRandom(seed);
        wholeSinceMicros = loop.wallMicros();
    }

    /** Traces one in so many of the requests that come with no context, or none if that is zero. */
    public void configure(int oneIn, Consumer<TraceSpan> exporter) {
        this.oneIn = oneIn;
        this.exporter = exporter;
    }

    /** Traces the next few requests that come with no context, if they come within a minute. */
    public void sampleNext(int requests) {
        wanted = requests;
        wantedUntilMillis = loop.steadyMillis() + 60_000;
    }

    /** It has every span that started after this time. Earlier ones it may have dropped, skipped or lost in a restart. */
    public long wholeSinceMicros() {
        return wholeSinceMicros;
    }

    /** The first spans of a trace that are still kept. */
    public List<TraceSpan> spansOf(TraceId trace, int limit) {
        return latest.stream()
                .filter(span -> span.trace().equals(trace))
                .limit(limit)
                .toList();
    }

    public List<TraceSpan> outlines(List<TraceId> traces) {
        Set<TraceId> wanted = new HashSet<>(traces);
        return TraceSpan.outlines(latest.stream().filter(span -> wanted.contains(span.trace())));
    }

    public List<Balance> balancesOf(List<TraceId> traces) {
        return Balance.open(traces.stream().distinct().map(trace -> new Balance(trace, sums.getOrDefault(trace, 0L))));
    }

    /** Newest first. */
    public List<TraceSpan> requests(int limit) {
        return latest.reversed().stream()
                .filter(span -> span.kind() == TraceSpan.Kind.REQUEST)
                .limit(limit)
                .toList();
    }

    /** A new trace, if a request that came with none is to have one. */
    @Nullable
    Trace sample() {
        if (wanted > 0 && loop.steadyMillis() < wantedUntilMillis) {
            wanted--;
        } else if (oneIn == 0 || random.nextInt(oneIn) != 0) {
            return null;
        }
        return new Trace(random.nextLong(), freshId(), 0, Trace.SAMPLED);
    }

    /** Any client can mark its calls as sampled, so this bounds what they cost. */
    boolean admit() {
        long now = Math.floorDiv(loop.steadyMillis(), 1_000);
        if (now != second) {
            second = now;
            admitted = 0;
        }
        if (admitted == SPANS_PER_SECOND) {
            skipped++;
            wholeSinceMicros = loop.wallMicros();
            return false;
        }
        admitted++;
        return true;
    }

    /** Never zero, which means none. */
    long freshId() {
        return random.nextLong() | 1;
    }

    void add(TraceSpan span) {
        if (latest.size() == KEPT_SPANS) {
            wholeSinceMicros = Math.max(wholeSinceMicros, latest.removeFirst().startMicros());
        }
        latest.addLast(span);
        recorded++;
        exporter.accept(span);
    }

    void add(Balance change) {
        long sum = Objects.requireNonNullElse(sums.remove(change.trace()), 0L) + change.sum();
        if (sum != 0) {
            sums.put(change.trace(), sum);
        }
        if (sums.size() > KEPT_SPANS) {
            sums.pollFirstEntry();
        }
    }

    long recorded() {
        return recorded;
    }

    long skipped() {
        return skipped;
    }
}
