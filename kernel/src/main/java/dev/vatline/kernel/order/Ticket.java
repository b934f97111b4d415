package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Copy;

/** Who waits, in this kernel, for the answer to a watch that a giver sent for it. */
sealed interface Ticket {
    long UNLIMITED = Long.MAX_VALUE;

    /**
     * The copy is in a message that has not been delivered. Its answer goes on that call's {@linkplain LateCharges tab}, if any.
     *
     * @param roomBytes its share of what the message may grow by, for its answer and all that follow from that
     */
    record Loose(Copy.OfPromise copy, long tab, long roomBytes) implements Ticket {}

    /** The answer came first, and had no room. The copy keeps its count, and is watched again when the call moves or is delivered. */
    record Unwatched(long promise) implements Ticket {}

    /** The answer came first. It takes the copy's place when the message moves. */
    record Answered(Answer answer) implements Ticket {}

    /** The copy has become an entry. */
    record Owned(long holder, long promise) implements Ticket {}

    default void write(Encoder out) {
        switch (this) {
            case Loose(Copy.OfPromise copy, long tab, long roomBytes)
            when roomBytes != UNLIMITED -> copy.write(out.tag(4).name(tab).number(roomBytes));
            case Unwatched(long promise) -> out.tag(5).name(promise);
            case Loose(Copy.OfPromise copy, long tab, long _) ->
                copy.write(tab == Names.NONE ? out.tag(0) : out.tag(3).name(tab));
            case Answered(Answer answer) -> answer.writeFields(out.tag(1));
            case Owned(long holder, long promise) -> out.tag(2).name(holder).name(promise);
        }
    }

    static Ticket read(Decoder in) {
        int tag = in.tag();
        return switch (tag) {
            case 0 -> new Loose((Copy.OfPromise) Copy.read(in), Names.NONE, UNLIMITED);
            case 1 -> new Answered(Answer.readFields(in));
            case 2 -> new Owned(in.name(), in.name());
            case 3 -> {
                long tab = in.name();
                yield new Loose((Copy.OfPromise) Copy.read(in), tab, UNLIMITED);
            }
            case 4 -> {
                long tab = in.name();
                long roomBytes = in.number();
                yield new Loose((Copy.OfPromise) Copy.read(in), tab, roomBytes);
            }
            case 5 -> new Unwatched(in.name());
            default -> throw Decoder.unknown("ticket", tag);
        };
    }
}
