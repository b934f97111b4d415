package dev.vatline.wire.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Part;
import org.jspecify.annotations.Nullable;

/** In either direction, a packet of a session holds a list of messages, or an empty list and then a {@link Part}. */
public final class PartPackets {
    private PartPackets() {}

    public static byte[] encode(Part part) {
        Encoder out = new Encoder().number(0);
        part.write(out);
        return out.finish();
    }

    /** Null if the packet holds messages. */
    public static @Nullable Part decode(byte[] packet) {
        return packet.length > 1 && packet[0] == 0 ? new Decoder(packet, 1, packet.length - 1).whole(Part::read) : null;
    }
}
