package dev.vatline.node.telemetry;

import java.util.List;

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
public record Span(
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
        long startMicros,
        long ranMicros,
        long committedMicros) {
    public enum Kind {
        REQUEST,
        CALL,
        CONTINUATION
    }
}
