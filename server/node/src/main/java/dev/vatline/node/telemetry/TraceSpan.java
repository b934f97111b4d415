package dev.vatline.node.telemetry;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A sampled turn, or a client's request, that has committed.
 *
 * @param parent zero if the trace starts here
 * @param vat for a request, its session
 * @param failure the type of the turn's failure, or empty
 * @param via the last few promises that it waited on
 * @param result the promise that its caller has for the result. A tail call has the same one.
 * @param startMicros since the epoch, by its node's clock
 * @param ranMicros how long the program ran
 * @param committedMicros from the start until the commit, when what it sent could leave
 */
public record TraceSpan(
        TraceId trace,
        long id,
        long parent,
        Kind kind,
        int node,
        int kernel,
        String vat,
        String method,
        String failure,
        List<Long> via,
        long result,
        Sequels sequels,
        long startMicros,
        long ranMicros,
        long committedMicros) {
    /** Stands for the vat in a turn of the directory. */
    public static final String DIRECTORY = "(directory)";

    /** A few of the promises and steps through which a vat's turn goes on. Its trace has not ended while one of them waits. */
    public record Sequels(long vat, List<Long> names) {
        public static final Sequels NONE = new Sequels(0, List.of());
    }

    public enum Kind {
        REQUEST,
        CALL,
        CONTINUATION
    }

    public static Stream<List<TraceSpan>> byTrace(Stream<TraceSpan> spans) {
        return spans
                .collect(Collectors.groupingBy(TraceSpan::trace, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream();
    }

    /** Of each trace, the call that started first and the span that committed last, in the order of their starts. */
    public static List<TraceSpan> outlines(Stream<TraceSpan> spans) {
        Comparator<TraceSpan> byStart = Comparator.comparingLong(TraceSpan::startMicros);
        return byTrace(spans)
                .flatMap(trace -> Stream.concat(
                        trace.stream()
                                .filter(span -> span.kind != Kind.REQUEST && !span.vat.equals(DIRECTORY))
                                .min(byStart)
                                .stream(),
                        trace.stream().max(Comparator.comparingLong(TraceSpan::endMicros)).stream()))
                .distinct()
                .sorted(byStart)
                .toList();
    }

    public long endMicros() {
        return startMicros + committedMicros;
    }
}
