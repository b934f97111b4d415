package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import java.util.List;

/**
 * What travels between two kernels: frames one way, and acknowledgments for the other.
 *
 * @param received the sender has committed every frame up to this one
 * @param passed every frame up to this one has passed its gate
 * @param acknowledged how far the receiver has told the sender that it had got
 * @param asks whether the sender wants to hear the receiver's {@code received} and {@code passed} at once
 * @param sawGap whether the sender has dropped frames because one before them was missing
 */
record Packet(long received, long passed, long acknowledged, boolean asks, boolean sawGap, List<Bundle> bundles) {
    private static final int VERSION = 1;

    byte[] encode() {
        return new Encoder()
                .tag(VERSION)
                .number(received)
                .number(received - passed)
                .number(acknowledged)
                .flag(asks)
                .flag(sawGap)
                .list(bundles, Bundle::write)
                .finish();
    }

    static Packet decode(byte[] bytes) {
        return Decoder.whole(bytes, in -> {
            int version = in.tag();
            if (version != VERSION) {
                throw new MalformedException("a packet has format " + version + ", and this release reads " + VERSION);
            }
            long received = in.amount();
            return new Packet(
                    received, received - in.amount(), in.amount(), in.flag(), in.flag(), in.list(Bundle::read));
        });
    }
}
