package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.MoveFrame;

/** What waits in a vat's inbox. */
public sealed interface Mail {
    /** A call that has passed the gate. */
    record Delivery(Call call) implements Mail {}

    /**
     * The answer to the vat's watch on a promise.
     *
     * @param isCertain whether it is known to have committed in another kernel. This is not stored.
     */
    record Told(long promise, long ticket, Answer answer, boolean isCertain) implements Mail {
        public static Told of(MoveFrame.Told frame) {
            return new Told(frame.promise(), frame.ticket(), frame.answer(), false);
        }
    }

    /** One of the vat's objects had a count of zero. */
    record Unheld(long object) implements Mail {}

    /** What waits behind a parked turn, at one of the vat's objects, may be able to go on. */
    record Resume(long object) implements Mail {}

    /** As {@link Resume}, for all of the vat's objects from this one up. */
    record ResumeAll(long fromObject) implements Mail {}

    /** One of the vat's objects that wait to send near the hard cap may go on. */
    record NextSender() implements Mail {}

    /** For the system vat: a program's parked turns are to run again, from this id up. */
    record RetryParked(String program, long fromId) implements Mail {}

    /** A timer or a timeout whose time has come. It waits behind earlier mail, so timers that start work cannot outrun it. */
    record Due(long continuation) implements Mail {}

    /** For the system vat: a flow's next request waits at the gate until this is read. See {@link HostCallers}. */
    record NextRequest(long flow, long position) implements Mail {}

    default void write(Encoder out) {
        switch (this) {
            case Delivery(Call call) -> call.writeFields(out.tag(0));
            case Told told ->
                told.answer.writeFields(out.tag(1).name(told.promise).name(told.ticket));
            case Unheld(long object) -> out.tag(2).name(object);
            case Resume(long object) -> out.tag(3).name(object);
            case RetryParked(String program, long fromId) ->
                out.tag(4).text(program).name(fromId);
            case Due(long continuation) -> out.tag(5).name(continuation);
            case NextRequest(long flow, long position) -> out.tag(6).name(flow).name(position);
            case NextSender _ -> out.tag(8);
            case ResumeAll(long fromObject) -> out.tag(7).name(fromObject);
        }
    }

    static Mail read(Decoder in) {
        int tag = in.tag();
        return switch (tag) {
            case 0 -> new Delivery(Call.readFields(in));
            case 1 -> new Told(in.name(), in.name(), Answer.readFields(in), false);
            case 2 -> new Unheld(in.name());
            case 3 -> new Resume(in.name());
            case 4 -> new RetryParked(in.text(), in.name());
            case 5 -> new Due(in.name());
            case 6 -> new NextRequest(in.name(), in.name());
            case 7 -> new ResumeAll(in.name());
            case 8 -> new NextSender();
            default -> throw Decoder.unknown("mail", tag);
        };
    }
}
