package dev.vatline.kernel.turn;

import dev.vatline.kernel.bytes.Decoder;
import dev.vatline.kernel.bytes.Encoder;

/** A W3C trace context. Calls and continuations inherit the one of the turn that made them. */
public record Trace(long traceHigh, long traceLow, long parentSpan, int flags) {
    public void write(Encoder out) {
        out.number(traceHigh).number(traceLow).number(parentSpan).tag(flags);
    }

    public static Trace read(Decoder in) {
        return new Trace(in.number(), in.number(), in.number(), in.tag());
    }
}
