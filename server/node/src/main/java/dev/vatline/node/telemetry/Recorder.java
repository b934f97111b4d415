package dev.vatline.node.telemetry;

import dev.vatline.base.Names;
import dev.vatline.kernel.Observer;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.platform.Loop;
import dev.vatline.values.Outcomes;
import dev.vatline.values.Values;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Trace;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts and times one kernel's work. Like everything else, none of it is seen until its batch has committed. */
public final class Recorder implements Observer {
    /** A trace ends here, or a timer that sets itself again would be traced for ever. */
    public static final int MAX_DEPTH = 1_000;

    private static final int NAME_CHARS = 100;
    private static final int MESSAGE_CHARS = 500;
    private static final int KEPT_PROMISES = 16;

    private final int node;
    private final int kernel;
    private final Loop loop;
    private final Meters meters;
    private final Tracer tracer;
    private final Complaints complaints;
    private final TurnSampler sampler = new TurnSampler();
    private int sampledTurns;
    private long sampledNanos;
    private BatchCounts batch = new BatchCounts();
    private BatchCounts.@Nullable Draft running;

    public Recorder(int node, int kernel, Loop loop, Meters meters, Tracer tracer) {
        this.node = node;
        this.kernel = kernel;
        this.loop = loop;
        this.meters = meters;
        this.tracer = tracer;
        complaints = new Complaints(loop);
    }

    @Override
    public @Nullable Trace requested(String session, @Nullable Trace offered) {
        batch.requests++;
        // W3C has a trace id of zeros ignored, and collectors refuse it.
        Trace given = offered == null || (offered.traceHigh() | offered.traceLow()) == 0 ? null : offered.atStart();
        Trace trace = given == null ? tracer.sample() : given;
        BatchCounts.Draft draft = trace == null ? null : open(trace);
        running = draft;
        if (draft == null) {
            // Nobody knows of a trace that was started here, so it can be dropped.
            return given;
        }
        draft.vat = shorten(session);
        return draft.parent.under(draft.id);
    }

    @Override
    public @Nullable Trace turnStarted(@Nullable Trace trace, long[] via, long result) {
        sampledTurns = sampler.next();
        if (sampledTurns > 0) {
            sampledNanos = loop.steadyNanos();
        }
        if (trace == null || !trace.isShallowerThan(MAX_DEPTH)) {
            running = null;
            return null;
        }
        running = open(trace);
        if (running == null) {
            return trace.under(trace.parentSpan());
        }
        running.via = Arrays.stream(via)
                .skip(Math.max(0, via.length - KEPT_PROMISES))
                .boxed()
                .toList();
        running.result = result;
        return trace.under(running.id);
    }

    @Override
    public void acted(long vat, List<Act> acts, Outcome outcome) {
        BatchCounts.Draft draft = running;
        if (draft != null) {
            Stream<Long> returned = outcome instanceof Outcome.Reference(long name) ? promises(name) : Stream.empty();
            draft.sequels = new TraceSpan.Sequels(
                    vat,
                    Stream.concat(returned, acts.reversed().stream().flatMap(Recorder::sequelsOf))
                            .distinct()
                            .limit(KEPT_PROMISES)
                            .toList());
        }
    }

    private static Stream<Long> sequelsOf(Act act) {
        return switch (act) {
            case Act.Send send -> promises(send.result(), send.target());
            case Act.Await step when !step.isTimerOfHost() -> Stream.of(step.id());
            default -> Stream.empty();
        };
    }

    private static Stream<Long> promises(Long... names) {
        return Stream.of(names).filter(name -> name != Names.NONE && Names.isPromise(name));
    }

    @Override
    public void turnEnded(Delivery delivery, Outcome outcome) {
        batch.turns++;
        if (outcome instanceof Outcome.Failure) {
            batch.failedTurns++;
        }
        if (sampledTurns > 0 && !Names.isHost(delivery.object())) {
            batch.samples.add(sample(delivery, outcome));
        }
        BatchCounts.Draft draft = running;
        if (draft != null) {
            running = null;
            draft.ranMicros = (loop.steadyNanos() - draft.startNanos) / 1_000;
            draft.kind = delivery.isContinuation() ? TraceSpan.Kind.CONTINUATION : TraceSpan.Kind.CALL;
            draft.vat = Names.isHost(delivery.object()) ? TraceSpan.DIRECTORY : shorten(delivery.vatName());
            draft.method = shorten(Values.methodOf(delivery.message()));
            draft.failure = outcome instanceof Outcome.Failure failure ? shorten(failure.type()) : "";
        }
    }

    @Override
    public void callsUnderWay(Trace trace, int change) {
        if (trace.isSampled()) {
            batch.balances.add(
                    new Balance(new TraceId(trace.traceHigh(), trace.traceLow()), change * trace.parentSpan()));
        }
    }

    @Override
    public void turnParked(Delivery delivery, Outcome.Failure why) {
        complaints.log("Kernel %d parks %s in the vat %s, and its object waits (see 'vatline parked'): %s: %s"
                .formatted(
                        kernel,
                        Values.quote(Values.methodOf(delivery.message())),
                        Values.quote(delivery.vatName()),
                        shorten(why.type()),
                        Outcomes.shorten(why.message(), MESSAGE_CHARS))
                .replaceAll("\\p{Cc}", " "));
    }

    /** The turns and requests in the batch so far. */
    public long unsealedWork() {
        return (long) batch.turns + batch.requests;
    }

    /** Ends the batch, and returns what must run when it has committed. */
    public Runnable seal() {
        BatchCounts sealed = batch;
        batch = new BatchCounts();
        long sealedNanos = loop.steadyNanos();
        sampler.advanceTo(sealedNanos);
        return () -> {
            long nowNanos = loop.steadyNanos();
            meters.committed(sealed, (nowNanos - sealedNanos) / 1_000, nowNanos);
            for (BatchCounts.Draft draft : sealed.drafts) {
                tracer.add(draft.end(node, kernel, nowNanos));
            }
            sealed.balances.forEach(tracer::add);
        };
    }

    private BatchCounts.@Nullable Draft open(Trace trace) {
        if (!trace.isSampled() || !tracer.admit()) {
            return null;
        }
        BatchCounts.Draft draft = new BatchCounts.Draft(trace, tracer.freshId(), loop);
        batch.drafts.add(draft);
        return draft;
    }

    private TurnSampler.Sample sample(Delivery delivery, Outcome outcome) {
        long ranNanos = loop.steadyNanos() - sampledNanos;
        String method = shorten(Values.methodOf(delivery.message()));
        boolean succeeded = !(outcome instanceof Outcome.Failure);
        return new TurnSampler.Sample(delivery.program(), method, succeeded, sampledTurns, sampledNanos, ranNanos);
    }

    private static String shorten(String name) {
        return Outcomes.shorten(name, NAME_CHARS);
    }
}
