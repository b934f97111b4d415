package dev.vatline.kernel.frame;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A message for an object or a promise, with the rest of its chain.
 *
 * @param via the promises that it has come through. A vat that holds one of them is told before it gets the call.
 * @param tag set if the sender held the target as an unresolved promise
 */
public record Call(
        long target, long[] via, @Nullable Tag tag, Lineage lineage, Steps steps, Reply reply, Context context)
        implements Frame {
    /** Says which holder sent a call on a promise, and how many it had sent, so that a seam can count them. */
    public record Tag(long ticket, long calls) {
        void write(Encoder out) {
            out.name(ticket).number(calls);
        }

        static Tag read(Decoder in) {
            return new Tag(in.name(), in.amount());
        }
    }

    public void writeFields(Encoder out) {
        out.name(target).names(via).optional(tag, Tag::write);
        lineage.write(out);
        steps.write(out);
        reply.write(out);
        context.write(out);
    }

    public static Call readFields(Decoder in) {
        return new Call(
                in.name(),
                in.names(),
                in.optional(Tag::read),
                Lineage.read(in),
                Steps.read(in),
                Reply.read(in),
                Context.read(in));
    }
}
