package dev.vatline.kernel.frame;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.wire.Trace;
import org.jspecify.annotations.Nullable;

/**
 * What a call carries for its source and for the operator, however far it is forwarded.
 *
 * @param grant what the client that sent it to a host may do
 */
public record Context(
        @Nullable Trace trace,
        byte @Nullable [] grant,
        @Nullable Charge charge) {
    void write(Encoder out) {
        out.optional(trace, Trace::write)
                .optional(grant, (it, to) -> to.bytes(it))
                .optional(charge, Charge::write);
    }

    static Context read(Decoder in) {
        return new Context(in.optional(Trace::read), in.optional(Decoder::bytes), in.optional(Charge::read));
    }
}
