package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Copy;

/** Who waits, in this kernel, for the answer to a watch that a giver sent for it. */
sealed interface Ticket {
    /**
     * The copy is in a message that has not been delivered. Its answer goes on that call's {@linkplain LateCharges tab}, if any.
     *
     * @param room names the {@link Room} that it shares with the other promises of its message. If that has no row, no answer
     *     fits. In one from cluster version 4 it is {@link Names#NONE}, and all do.
     */
    record Loose(Copy.OfPromise copy, long tab, long room) implements Ticket {}

    /**
     * No ticket, but what one waiting message has grown to. It is stored beside the first ticket that the message had.
     *
     * @param copies those in the values that it has taken in
     * @param loose how many tickets share it
     */
    record Room(long bytes, long copies, long loose) implements Ticket {}

    /** The answer came first, and had no room. The copy keeps its count, and is watched again when the call moves or is delivered. */
    record Unwatched(long promise) implements Ticket {}

    /** The answer came first. It takes the copy's place when the message moves. */
    record Answered(Answer answer) implements Ticket {}

    /** The copy has become an entry. */
    record Owned(long holder, long promise) implements Ticket {}

    default void write(Encoder out) {
        switch (this) {
            case Loose(Copy.OfPromise copy, long tab, long room)
            when room != Names.NONE -> copy.write(out.tag(4).name(tab).name(room));
            case Room(long bytes, long copies, long loose) ->
                out.tag(6).number(bytes).number(copies).number(loose);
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
            case 0 -> new Loose((Copy.OfPromise) Copy.read(in), Names.NONE, Names.NONE);
            case 1 -> new Answered(Answer.readFields(in));
            case 2 -> new Owned(in.name(), in.name());
            case 3 -> {
                long tab = in.name();
                yield new Loose((Copy.OfPromise) Copy.read(in), tab, Names.NONE);
            }
            case 4 -> {
                long tab = in.name();
                long room = in.name();
                yield new Loose((Copy.OfPromise) Copy.read(in), tab, room);
            }
            case 5 -> new Unwatched(in.name());
            case 6 -> new Room(in.number(), in.number(), in.number());
            default -> throw Decoder.unknown("ticket", tag);
        };
    }
}
