package dev.vatline.wire.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.LargeArray;
import dev.vatline.base.Names;
import dev.vatline.base.Part;
import dev.vatline.wire.Act;
import dev.vatline.wire.Trace;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a client says to the kernel that has its session. A connection carries these in order, starting with {@link
 * Attach}. One packet holds a list of them.
 */
public sealed interface FromClient {
    /**
     * Opens a session, or returns to it.
     *
     * @param session its name within this kernel
     * @param lasting whether it outlives its process, for another to take over. The directory must have opened it.
     * @param incarnation a random number, the same for the life of one client process
     * @param resume false until this incarnation has heard {@link ToClient.Attached}. Without it, the process takes
     *     the session over. With it, a session that has expired or been taken over is {@link ToClient.Ended}.
     * @param eventsSeen the number of the last event that this incarnation has handled
     * @param ageMillis how long ago the process began to open the session, so that a slow start cannot take it from a later one
     * @param isAskedAgain whether it has been {@link ToClient.Displaced}. Then it can be taken even if it is late, as on a slow link.
     */
    record Attach(
            String session,
            boolean lasting,
            long incarnation,
            boolean resume,
            long eventsSeen,
            long ageMillis,
            boolean isAskedAgain)
            implements FromClient {
        /** For a process that has only just begun. */
        public Attach(String session, boolean lasting, long incarnation, boolean resume, long eventsSeen) {
            this(session, lasting, incarnation, resume, eventsSeen, 0, false);
        }
    }

    /**
     * One turn of the client. An incarnation numbers them from one, and sends again those that were not yet saved. Its
     * fresh names come from its {@linkplain Event.Lease leases}, and have higher serials than any earlier request's.
     *
     * @param sentMillis the kernel's {@linkplain ToClient.Time time} when the program made it, or zero. Only one that calls a host
     *     needs it. From version 7.
     */
    record Request(
            long sequence,
            List<Act> acts,
            @Nullable Once once,
            @Nullable Trace trace,
            long sentMillis) implements FromClient {
        public Request(long sequence, List<Act> acts, @Nullable Once once, @Nullable Trace trace) {
            this(sequence, acts, once, trace, 0);
        }

        /** One that only reads a key sends nothing, and so has no date. */
        private int tag() {
            return once != null && once.onlyReads ? 6 : sentMillis == 0 ? 1 : 7;
        }
    }

    /**
     * Makes a request idempotent. If the session has seen {@code key}, the acts are skipped. {@code result} then becomes
     * a promise for the first request's result, kept once, or fails if their fingerprints differ. A client sends it only once
     * the promises that it uses have settled, so what follows a repeat on the same objects also follows the first request.
     * A client of 0.5.0 may send a first request sooner, with an {@link OpenSum}.
     *
     * @param result a promise that the request makes and keeps once. It keeps and releases nothing else.
     * @param onlyReads whether it takes the first request's result whatever that was, and saves no key. From version 6.
     */
    record Once(String key, long result, Fingerprint fingerprint, boolean onlyReads) {
        public Once(String key, long result, Fingerprint fingerprint) {
            this(key, result, fingerprint, false);
        }

        public static Once reading(String key, long result) {
            return new Once(key, result, new Fingerprint(0, 0, false), true);
        }

        /** For a request with no acts, which gets an {@link Event.KeyFound}. */
        public static Once asking(String key) {
            return finishing(key, new Fingerprint(0, 0, false));
        }

        /** The same, with the fingerprint of a first request that was sent with an {@link OpenSum}. */
        public static Once finishing(String key, Fingerprint fingerprint) {
            return new Once(key, Names.NONE, fingerprint);
        }
    }

    /** Says that every event up to this number has been handled. */
    record Acknowledge(long event) implements FromClient {}

    /** Asks for the {@link ToClient.Dependents} of a call that it has not answered. */
    record AskDependents(long call) implements FromClient {}

    /** Asks for the {@link ToClient.OpenKeys}, in the packet of its {@link Attach}. */
    record AskOpenKeys() implements FromClient {}

    /** Asks for the {@link ToClient.Time}. From version 7. */
    record AskTime() implements FromClient {}

    /** Ends this incarnation, and releases what it holds. A session that is not lasting ends with it. */
    record Leave() implements FromClient {}

    static byte[] encode(List<FromClient> messages) {
        return new Encoder().list(messages, FromClient::write).finish();
    }

    /** The packets for some messages: one for each part of their arrays of over {@code partBytes}, and then their own. */
    static List<byte[]> encode(List<FromClient> messages, int partBytes) {
        List<LargeArray> arrays = new ArrayList<>(0);
        Encoder out = new Encoder().settingAside(partBytes + 1, array -> {
            arrays.add(LargeArray.of(array, partBytes));
            return Encoder.IN_PARTS;
        });
        byte[] last = out.list(messages, FromClient::write).finish();
        List<byte[]> packets = new ArrayList<>(1);
        for (int index = 0, count = Part.count(arrays); index < count; index++) {
            packets.add(PartPackets.encode(Part.of(arrays, index)));
        }
        packets.add(last);
        return packets;
    }

    static List<FromClient> decode(byte[] packet) {
        return decode(new Decoder(packet));
    }

    static List<FromClient> decode(Decoder packet) {
        var quota = new PacketQuota();
        return packet.whole(in -> in.list(from -> read(from, quota)));
    }

    private void write(Encoder out) {
        switch (this) {
            case Attach attach ->
                out.tag(0)
                        .text(attach.session)
                        .flag(attach.lasting)
                        .number(attach.incarnation)
                        .flag(attach.resume)
                        .number(attach.eventsSeen)
                        .number(attach.ageMillis)
                        .flag(attach.isAskedAgain);
            case Request request -> {
                out.tag(request.tag())
                        .number(request.sequence)
                        .list(request.acts, ClientActs::write)
                        .optional(
                                request.once,
                                (once, to) ->
                                        once.fingerprint.write(to.text(once.key).name(once.result)))
                        .optional(request.trace, Trace::write);
                if (request.tag() == 7) {
                    out.number(request.sentMillis);
                }
            }
            case Acknowledge(long event) -> out.tag(2).number(event);
            case Leave _ -> out.tag(3);
            case AskDependents(long call) -> out.tag(4).name(call);
            case AskOpenKeys _ -> out.tag(5);
            case AskTime _ -> out.tag(8);
        }
    }

    private static FromClient read(Decoder in, PacketQuota quota) {
        quota.takeMessage();
        int tag = in.tag();
        return switch (tag) {
            case 0 -> new Attach(in.text(), in.flag(), in.number(), in.flag(), in.number(), in.number(), in.flag());
            case 1, 6, 7 ->
                new Request(
                        in.number(),
                        in.list(from -> {
                            quota.takeAct();
                            return ClientActs.read(from);
                        }),
                        in.optional(from -> new Once(from.text(), from.name(), Fingerprint.read(from), tag == 6)),
                        in.optional(Trace::read),
                        tag == 7 ? in.amount() : 0);
            case 2 -> new Acknowledge(in.number());
            case 3 -> new Leave();
            case 4 -> new AskDependents(in.name());
            case 5 -> new AskOpenKeys();
            case 8 -> new AskTime();
            default -> throw Decoder.unknown("client message", tag);
        };
    }
}
