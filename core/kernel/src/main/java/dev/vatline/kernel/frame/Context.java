package dev.vatline.kernel.frame;

import dev.vatline.base.CallId;
import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.wire.Requester;
import dev.vatline.wire.Trace;
import org.jspecify.annotations.Nullable;

/**
 * What a call carries for its source and for the operator, however far it is forwarded.
 *
 * @param grant what the client that sent it to a host may do
 * @param id of the chain's first message, from cluster version 5 on. Its sender saved it, so it outlasts a restore.
 * @param stamp of a request to create or end a vat
 */
public record Context(
        @Nullable Trace trace,
        byte @Nullable [] grant,
        @Nullable Charge charge,
        @Nullable CallId id,
        @Nullable Requester requester,
        @Nullable Sender sender,
        Stamp stamp) {
    private static final int TRACED = 1;
    private static final int IDENTIFIED = 2;
    private static final int REQUESTED = 4;
    private static final int SENT = 8;
    private static final int STAMPED = 16;

    public Context(@Nullable Trace trace, byte @Nullable [] grant, @Nullable Charge charge) {
        this(trace, grant, charge, null, null, null, Stamp.NONE);
    }

    /** For the rest of the chain, whose messages have the next serial numbers. */
    public Context ofRest(@Nullable Trace turn) {
        CallId next = id == null ? null : id.next();
        return new Context(turn, grant, charge, next, requester, null, Stamp.NONE);
    }

    void write(Encoder out) {
        out.tag((trace == null ? 0 : TRACED)
                | (id == null ? 0 : IDENTIFIED)
                | (requester == null ? 0 : REQUESTED)
                | (sender == null ? 0 : SENT)
                | (stamp.isNone() ? 0 : STAMPED));
        if (trace != null) {
            trace.write(out);
        }
        if (id != null) {
            out.number(id.prefix()).name(id.name());
        }
        if (requester != null) {
            requester.write(out);
        }
        if (sender != null) {
            sender.write(out);
        }
        if (!stamp.isNone()) {
            out.number(stamp.clock()).number(stamp.waitedMillis());
        }
        out.optional(grant, (it, to) -> to.bytes(it)).optional(charge, Charge::write);
    }

    static Context read(Decoder in) {
        int parts = in.below(2 * STAMPED);
        Trace trace = (parts & TRACED) == 0 ? null : Trace.read(in);
        CallId id = (parts & IDENTIFIED) == 0 ? null : new CallId(in.number(), in.name());
        Requester requester = (parts & REQUESTED) == 0 ? null : Requester.read(in);
        Sender sender = (parts & SENT) == 0 ? null : Sender.read(in);
        Stamp stamp = (parts & STAMPED) == 0 ? Stamp.NONE : new Stamp(in.amount(), in.amount());
        return new Context(trace, in.optional(Decoder::bytes), in.optional(Charge::read), id, requester, sender, stamp);
    }
}
