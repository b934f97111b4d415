package dev.vatline.wire;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;

/**
 * A W3C trace context. Calls and continuations inherit the one of the turn that made them.
 *
 * @param depth how many turns it has come through. It is unsigned: format 2 saved some that had overflowed.
 */
public record Trace(long traceHigh, long traceLow, long parentSpan, int flags, int depth) {
    public static final int SAMPLED = 1;

    public Trace(long traceHigh, long traceLow, long parentSpan, int flags) {
        this(traceHigh, traceLow, parentSpan, flags, 0);
    }

    public boolean isSampled() {
        return (flags & SAMPLED) != 0;
    }

    public boolean isShallowerThan(int turns) {
        return Integer.compareUnsigned(depth, turns) < 0;
    }

    /** The same context, as one that has come through no turn. */
    public Trace atStart() {
        return new Trace(traceHigh, traceLow, parentSpan, flags);
    }

    /** The context of what a span causes. */
    public Trace under(long span) {
        return new Trace(traceHigh, traceLow, span, flags, depth + 1);
    }

    /** The value of a W3C {@code traceparent} header. */
    public String toHeader() {
        return "00-%016x%016x-%016x-%02x".formatted(traceHigh, traceLow, parentSpan, flags);
    }

    public void write(Encoder out) {
        out.number(traceHigh).number(traceLow).number(parentSpan).tag(flags).number(depth);
    }

    public static Trace read(Decoder in) {
        return new Trace(in.number(), in.number(), in.number(), in.tag(), (int) in.number());
    }
}
