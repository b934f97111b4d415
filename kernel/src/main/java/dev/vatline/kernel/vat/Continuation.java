package dev.vatline.kernel.vat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.wire.Act;
import dev.vatline.wire.Trace;
import dev.vatline.wire.Value;
import org.jspecify.annotations.Nullable;

/** A message that a vat has saved for one of its objects. */
final class Continuation {
    static final int NO_CONNECTION = -1;

    final long object;
    final Value message;

    /** Without repeats. */
    final long[] promises;

    final long deadlineMillis;
    final @Nullable Trace trace;

    /** Whether it is really a call, kept because it failed and may be retried. */
    final boolean isCall;

    /** How many more of its promises must settle. */
    long missing;

    long sinceMillis;

    /** The connection whose cut it waits for, or {@link #NO_CONNECTION}. */
    int connection = NO_CONNECTION;

    Continuation(
            long object, Value message, long[] promises, long deadlineMillis, @Nullable Trace trace, boolean isCall) {
        this.object = object;
        this.message = message;
        this.promises = promises;
        this.deadlineMillis = deadlineMillis;
        this.trace = trace;
        this.isCall = isCall;
    }

    void write(Encoder out) {
        message.write(out.name(object));
        out.names(promises).number(deadlineMillis == Act.Await.NEVER ? 0 : deadlineMillis + 1);
        out.optional(trace, Trace::write)
                .flag(isCall)
                .number(missing)
                .number(connection - NO_CONNECTION)
                .number(sinceMillis);
    }

    static Continuation read(Decoder in) {
        Continuation continuation = new Continuation(
                in.name(), Value.read(in), in.names(), readDeadline(in), in.optional(Trace::read), in.flag());
        continuation.missing = in.number();
        continuation.connection = in.count() + NO_CONNECTION;
        continuation.sinceMillis = in.number();
        return continuation;
    }

    private static long readDeadline(Decoder in) {
        long stored = in.number();
        return stored == 0 ? Act.Await.NEVER : stored - 1;
    }
}
