package dev.vatline.platform.wire;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Versions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a node says to a client, one to a packet. */
public sealed interface FromNode {
    /** Why a node closed a connection. */
    enum Cause {
        VERSION,
        OTHER_CLUSTER,
        /** The token is unknown or has been revoked. */
        TOKEN,
        MALFORMED,
        /** The client did not read what it was sent. Its session is intact. */
        SLOW,
        /** This node cannot serve now. Another may. */
        UNAVAILABLE;

        /** Whether the same request would be refused by every node, for ever. */
        public boolean isFinal() {
            return this != SLOW && this != UNAVAILABLE;
        }
    }

    /**
     * Answers {@link ToNode.Hello}.
     *
     * @param node this node's number
     * @param fingerprint differs between a cluster and one that is restored from its backup
     * @param map null unless it is newer than the client's
     * @param version the one that this connection speaks: the cluster's, or the client's newest if that is older
     * @param mostPacketBytes the largest request that this node reads.
     * @param unclearNames records' components whose meaning differs between forms. They are sent from version 6.
     */
    record Welcome(
            int node,
            long fingerprint,
            @Nullable ClusterMap map,
            int version,
            int mostPacketBytes,
            List<String> unclearNames)
            implements FromNode {
        /** The fingerprint of a cluster that has no id yet. Only a node's own clients can meet one. */
        public static final long BEFORE_INIT = 0;

        private void write(Encoder out) {
            out.number(node)
                    .number(fingerprint)
                    .optional(map, ClusterMap::write)
                    .number(version)
                    .number(mostPacketBytes);
            if (version >= Versions.V6) {
                out.list(unclearNames, (name, to) -> to.text(name));
            }
        }

        private static Welcome read(Decoder in) {
            int node = in.count();
            long fingerprint = in.number();
            ClusterMap map = in.optional(ClusterMap::read);
            int version = in.count();
            return new Welcome(
                    node,
                    fingerprint,
                    map,
                    version,
                    in.count(),
                    version >= Versions.V6 ? in.list(Decoder::text) : List.of());
        }
    }

    /** A newer map. It can come at any time, and always comes before a {@link Redirect} that needs it. */
    record MapChanged(ClusterMap map) implements FromNode {}

    /**
     * This node does not lead the attached kernel, and closes the connection.
     *
     * @param leader who does, as far as it knows, or {@link ClusterMap#NOBODY}: then try the kernel's other holders
     */
    record Redirect(int leader) implements FromNode {}

    /** From the attached kernel: a list of {@code ToClient} messages. */
    record Packet(byte[] bytes) implements FromNode {}

    /** The node is alive. A client that waits for nothing should ping {@code idleSlowdown} times more seldom than usual. */
    record Pong(int idleSlowdown) implements FromNode {}

    /** What a node that is not in the map has in its own configuration. A {@link Refused} follows. */
    record Outsider(String name, String region) implements FromNode {}

    /** Answers {@link ToNode.Administer}. */
    record Administered(long id, byte[] reply) implements FromNode {}

    /** The last thing on a connection. It keeps its form in every version. */
    record Refused(Cause cause, String message) implements FromNode {}

    default byte[] encode() {
        if (this instanceof Packet(byte[] bytes)) {
            return Tagged.wrap(2, bytes);
        }
        Encoder out = new Encoder();
        switch (this) {
            case Refused refused -> out.tag(0).text(refused.cause.name()).text(refused.message);
            case Welcome welcome -> welcome.write(out.tag(1));
            case Packet _ -> throw new AssertionError();
            case Pong(int idleSlowdown) -> out.tag(3).number(idleSlowdown);
            case Administered(long id, byte[] reply) -> out.tag(4).number(id).bytes(reply);
            case MapChanged(ClusterMap map) -> map.write(out.tag(5));
            case Outsider(String name, String region) -> out.tag(7).text(name).text(region);
            case Redirect(int leader) -> out.tag(6).number(leader + 1L);
        }
        return out.finish();
    }

    static FromNode decode(byte[] packet) {
        int tag = new Decoder(packet).tag();
        if (tag == 2) {
            return new Packet(Tagged.unwrap(packet));
        }
        return Decoder.whole(packet, in -> switch (in.tag()) {
            case 0 -> new Refused(ClusterMap.constant(Cause.class, in), in.text());
            case 1 -> Welcome.read(in);
            case 3 -> new Pong(in.count());
            case 4 -> new Administered(in.number(), in.bytes());
            case 5 -> new MapChanged(ClusterMap.read(in));
            case 6 -> new Redirect(in.count() - 1);
            case 7 -> new Outsider(in.text(), in.text());
            default -> throw Decoder.unknown("message from a node", tag);
        });
    }
}
