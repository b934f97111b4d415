package dev.vatline.wire.session;

import dev.vatline.base.CallId;
import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import org.jspecify.annotations.Nullable;

/**
 * Something that a client must handle once, in order.
 *
 * <p>Each entry in the references of a {@link Told} outcome or a {@link Deliver} message adds one to the times that the
 * client holds that name. The client gives them back with {@link Act.Release}, so a release that crosses a new copy
 * on the wire does no harm.
 */
public sealed interface Event {
    /**
     * Serial numbers for the client's fresh names. An incarnation starts with one or two leases. It gets a second when
     * the first runs low or it sends an empty request, and another each time that it starts on a new one.
     */
    record Lease(long firstSerial, int serials) implements Event {}

    /** An object that an earlier incarnation {@linkplain Act.Publish published}. These come before its leases. */
    record Published(String label, long object) implements Event {
        private static final String SEPARATOR = "\0";

        /** The label for a further name of the object that has {@code label}. */
        public static String derive(String label, int number) {
            return label + SEPARATOR + number;
        }

        /** The label that this one was derived from, if any. */
        public static @Nullable String originOf(String label) {
            int end = label.lastIndexOf(SEPARATOR);
            String number = label.substring(end + 1);
            boolean isDerived = end >= 0 && !number.isEmpty() && number.chars().allMatch(Character::isDigit);
            return isDerived ? label.substring(0, end) : null;
        }
    }

    /**
     * A promise has settled. When a value brings the client promises that have already settled, their events follow it
     * at once, and the value says how many.
     *
     * @param following how many of the next events tell of promises inside this outcome, directly or not. The client
     *     shows the value to its program only after them.
     * @param isThroughOthers whether it resolved to an object through other promises. The client must then go on sending
     *     on the promise and not on its value, so that the object's vat is told of those first.
     */
    record Told(long promise, Outcome outcome, int following, boolean isThroughOthers) implements Event {}

    /**
     * A call on one of the client's objects.
     *
     * @param call what the answer names
     * @param id unique, and the same when the call is delivered again to a later incarnation, or is retried
     * @param following as in {@link Told}
     */
    record Deliver(long call, long object, Value message, int following, CallId id) implements Event {}

    /** Nothing refers to this object of the client's any more. */
    record Collected(long object) implements Event {}

    /** A request broke a rule, and none of its acts took effect. */
    record Refused(long request, Outcome.Failure failure) implements Event {}

    /** Answers a request that {@linkplain FromClient.Once#asking asks} about a key. */
    record KeyFound(long request, KeyUse use) implements Event {}

    default int sizeBytes() {
        return switch (this) {
            case Told told -> told.outcome.sizeBytes();
            case Deliver deliver -> deliver.message.sizeBytes();
            case Lease _, Published _, Collected _, Refused _, KeyFound _ -> Long.BYTES;
        };
    }

    default void write(Encoder out) {
        switch (this) {
            case Lease(long firstSerial, int serials) ->
                out.tag(0).number(firstSerial).number(serials);
            case Published(String label, long object) -> out.tag(1).text(label).name(object);
            case Told told -> {
                told.outcome.write(out.tag(2).name(told.promise));
                out.number(told.following).flag(told.isThroughOthers);
            }
            case Deliver deliver -> {
                deliver.message.write(out.tag(3).name(deliver.call).name(deliver.object));
                out.number(deliver.following).id(deliver.id);
            }
            case Collected(long object) -> out.tag(4).name(object);
            case Refused refused -> refused.failure.write(out.tag(5).number(refused.request));
            case KeyFound(long request, KeyUse use) ->
                out.tag(6).number(request).choice(use);
        }
    }

    static Event read(Decoder in) {
        int tag = in.tag();
        return switch (tag) {
            case 0 -> new Lease(in.number(), in.count());
            case 1 -> new Published(in.text(), in.name());
            case 2 -> new Told(in.name(), Outcome.read(in), in.count(), in.flag());
            case 3 -> new Deliver(in.name(), in.name(), Value.read(in), in.count(), in.id());
            case 4 -> new Collected(in.name());
            case 5 -> new Refused(in.number(), Outcome.readFailure(in));
            case 6 -> new KeyFound(in.number(), in.choice(KeyUse.values()));
            default -> throw Decoder.unknown("event", tag);
        };
    }
}
