package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.Output;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Puts the {@link EndClock} in front of the packets to each peer that may not have heard of its last change. So while nobody creates or ends
 * a vat, packets are as their links made them. Nothing here is stored, and a new leader tells every peer again.
 */
public final class ClockedPackets {
    /** In place of the format with which a {@link Packet} starts. */
    private static final byte CLOCKED = 4;

    /** A later frame can have reached the peer only in a packet that had this value, or a higher one. */
    private record Offer(long value, long lastEarlierFrame) {}

    private final EndClock clock;
    private final Links links;
    private final Map<Integer, Offer> offers = new HashMap<>();

    public ClockedPackets(EndClock clock, Links links) {
        this.clock = clock;
        this.links = links;
    }

    /** Follows the links' seal. */
    public void addClock(List<Output> outputs) {
        if (clock.value() != EndClock.NONE) {
            outputs.replaceAll(
                    output -> output instanceof Output.ForKernel sent && mustTell(sent) ? clocked(sent) : output);
        }
    }

    /** Hears any clock that a packet has, and returns the rest. */
    public byte[] takeClock(byte[] packet) {
        if (isClocked(packet)) {
            clock.hear(afterTag(packet).amount());
        }
        return withoutClock(packet);
    }

    static byte[] withoutClock(byte[] packet) {
        if (!isClocked(packet)) {
            return packet;
        }
        Decoder in = afterTag(packet);
        var _ = in.amount();
        return Arrays.copyOfRange(packet, in.offset(), packet.length);
    }

    /** A packet that awaits no answer has no frames. */
    private boolean mustTell(Output.ForKernel sent) {
        if (!sent.awaited()) {
            return false;
        }
        Offer offer = offers.get(sent.peer());
        if (offer == null || offer.value != clock.value()) {
            offer = new Offer(clock.value(), links.sent(sent.peer()));
            offers.put(sent.peer(), offer);
        }
        return links.passed(sent.peer()) <= offer.lastEarlierFrame;
    }

    private Output clocked(Output.ForKernel sent) {
        byte[] packet = new Encoder(sent.packet().length + 2 * Long.BYTES)
                .tag(CLOCKED)
                .number(clock.value())
                .raw(sent.packet(), 0, sent.packet().length)
                .finish();
        return new Output.ForKernel(sent.peer(), packet, sent.awaited(), sent.roundTripMillis(), sent.sureMillis());
    }

    private static boolean isClocked(byte[] packet) {
        return packet.length > 0 && packet[0] == CLOCKED;
    }

    private static Decoder afterTag(byte[] packet) {
        return new Decoder(packet, 1, packet.length - 1);
    }
}
