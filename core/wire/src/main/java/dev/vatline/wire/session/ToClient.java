package dev.vatline.wire.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.LargeArray;
import dev.vatline.base.MalformedException;
import dev.vatline.wire.Outcome;
import java.util.List;

/** What a kernel says to a client, always after the commit that makes it true. One packet holds a list of them. */
public sealed interface ToClient {
    /** Answers {@link FromClient.Attach}. The events that the client has not seen follow. */
    record Attached(long savedRequest) implements ToClient {}

    /**
     * Every request up to this one is saved, or was refused. A refusal comes first, as an {@link Event.Refused}.
     */
    record Saved(long request) implements ToClient {}

    /** An incarnation's events are numbered from one, and are kept until they are acknowledged. */
    record Numbered(long number, Event event) implements ToClient {}

    /**
     * An outcome that another kernel has committed, sent before the session's own commit. It is true whatever becomes of
     * this leader, and its numbered event follows, from this leader or the next. That event is a failure if the
     * outcome was lost, and its sender has been abandoned.
     *
     * @param number that of its event on this connection. The client shows it only after all the events before that.
     */
    record Preview(long number, Event.Told told) implements ToClient {
        /**
         * Only a plain value can go ahead. A reference could be lost for good, and leave the client holding what its kernel does
         * not. The saved rows must show that the client may have seen a failure, or an operator could retry its call.
         */
        public static boolean canCarry(Event.Told told) {
            return told.following() == 0
                    && !told.isThroughOthers()
                    && told.outcome() instanceof Outcome.Data data
                    && data.references().length == 0;
        }
    }

    /** This incarnation is over. The kernel ignores the rest of the connection. */
    record Ended(Cause cause, String reason) implements ToClient {}

    /** Why an incarnation is over. Sent by position. */
    enum Cause {
        /** It passed a cap. It has been told of every request that was saved, and the others never run. */
        CUT,
        LEFT,
        EXPIRED,
        TAKEN_OVER,
        /** The client has seen what the kernel has no record of. */
        LOST_HISTORY,
        /** The client broke this protocol. */
        BREACH
    }

    /**
     * Another connection of this incarnation has attached, perhaps one that the client had given up and whose packets were
     * delayed. The kernel ignores the rest of this one. The session is intact.
     */
    record Displaced() implements ToClient {}

    /** Until the next of these, the client starts no call while it has this much unsaved. At first that is nothing. */
    record Allowed(long unsavedBytes) implements ToClient {}

    /** Promises that cannot settle before the client answers a call. There may be others. */
    record Dependents(long call, List<Long> promises) implements ToClient {}

    /**
     * The keys whose first requests were sent early and may still wait for promises. It comes just before {@link Attached}.
     *
     * @param hashes the {@link Fingerprint#hash} of each. If there are {@link #MOST}, any other key may be open too.
     */
    record OpenKeys(List<Long> hashes) implements ToClient {
        public static final int MOST = 1000;
    }

    /** The kernel's time when it took an {@link FromClient.AskTime}. For one in the packet of an attach, it comes before {@link Attached}. */
    record Time(long millis) implements ToClient {}

    static byte[] encode(List<ToClient> messages) {
        return new Encoder().list(messages, ToClient::write).finish();
    }

    /** Leaves the large arrays out, and adds them to a list. Their parts must go first. */
    static byte[] encode(List<ToClient> messages, List<LargeArray> arrays) {
        return new Encoder()
                .settingLargeAside(array -> array.parts() > 1, (array, _) -> arrays.add(array))
                .list(messages, ToClient::write)
                .finish();
    }

    /** For a packet that no parts went ahead of. {@link ToClientReader} reads any. */
    static List<ToClient> decode(byte[] packet) {
        return decode(new Decoder(packet));
    }

    static List<ToClient> decode(Decoder packet) {
        return packet.whole(in -> in.list(ToClient::read));
    }

    private void write(Encoder out) {
        switch (this) {
            case Attached(long savedRequest) -> out.tag(0).number(savedRequest);
            case Saved(long request) -> out.tag(1).number(request);
            case Numbered(long number, Event event) -> event.write(out.tag(2).number(number));
            case Ended(Cause cause, String reason) -> out.tag(3).choice(cause).text(reason);
            case Displaced _ -> out.tag(4);
            case Allowed(long unsavedBytes) -> out.tag(5).number(unsavedBytes);
            case Dependents(long call, List<Long> promises) ->
                out.tag(7).name(call).list(promises, (promise, to) -> to.name(promise));
            case OpenKeys(List<Long> hashes) -> out.tag(8).list(hashes, (hash, to) -> to.number(hash));
            case Time(long millis) -> out.tag(9).number(millis);
            case Preview(long number, Event.Told told) -> told.write(out.tag(6).number(number));
        }
    }

    private static ToClient read(Decoder in) {
        int tag = in.tag();
        return switch (tag) {
            case 0 -> new Attached(in.number());
            case 1 -> new Saved(in.number());
            case 2 -> new Numbered(in.number(), Event.read(in));
            case 3 -> new Ended(in.choice(Cause.values()), in.text());
            case 4 -> new Displaced();
            case 5 -> new Allowed(in.amount());
            case 6 -> new Preview(in.number(), readPreviewed(in));
            case 7 -> new Dependents(in.name(), in.list(Decoder::name));
            case 8 -> new OpenKeys(in.list(Decoder::number));
            case 9 -> new Time(in.amount());
            default -> throw Decoder.unknown("kernel message", tag);
        };
    }

    private static Event.Told readPreviewed(Decoder in) {
        if (Event.read(in) instanceof Event.Told told && Preview.canCarry(told)) {
            return told;
        }
        throw new MalformedException("only a plain value can be previewed");
    }
}
