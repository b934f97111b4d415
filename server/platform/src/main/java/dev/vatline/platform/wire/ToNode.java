package dev.vatline.platform.wire;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.platform.Connection;

/**
 * What a client says to a node, one to a packet. It sends {@link Hello}, and then waits for {@link FromNode.Welcome}:
 * until its token is accepted, a connection may carry only a few small packets.
 */
public sealed interface ToNode {
    /** Tells these hellos from those of releases that had no {@link Versions}. It never changes again. */
    int VERSION = 5;

    /**
     * It keeps its form in every version.
     *
     * @param cluster the name of the cluster that the client expects, or empty for any
     * @param token the text of a {@link TokenProof}, or a secret
     * @param mapVersion of the map that the client has, or zero
     * @param versions those that the client can speak
     */
    record Hello(int version, String cluster, String token, long mapVersion, Versions versions) implements ToNode {
        public Hello(int version, String cluster, String token, long mapVersion) {
            this(version, cluster, token, mapVersion, Versions.OF_RELEASE);
        }

        @Override
        public String toString() {
            return "Hello[version=" + version + ", cluster=" + cluster + "]";
        }
    }

    /**
     * Joins this connection to a kernel, once. {@link Packet}s may follow at once. If this node does not lead the kernel,
     * now or later, it says {@link FromNode.Redirect} and closes the connection. While it holds a replica and an election
     * is running, it keeps what arrives for a moment, in case that ends.
     */
    record Attach(int kernel) implements ToNode {}

    /** For the attached kernel: a list of {@code FromClient} messages. */
    record Packet(byte[] bytes) implements ToNode {}

    /** Answered at once, without a commit. A node that has gone silent sends no reset, so this is how a client finds out. */
    record Ping() implements ToNode {}

    /** For a connection that is not attached. The answer is a {@link FromNode.Redirect}, which must be awaited. The connection stays open. */
    record WhoLeads(int kernel) implements ToNode {}

    /** An operator's request, which needs a token with the right to administer, and a connection that is not attached. */
    record Administer(long id, byte[] request) implements ToNode {}

    /** Sends the {@link Hello} on a connection that has just been dialled. */
    static void greet(Connection dialled, String cluster, String secret, long mapVersion) {
        dialled.greet(node -> new Hello(VERSION, cluster, TokenKey.show(secret, node), mapVersion).encode());
    }

    default byte[] encode() {
        return switch (this) {
            case Hello hello ->
                new Encoder()
                        .tag(0)
                        .number(hello.version)
                        .text(hello.cluster)
                        .text(hello.token)
                        .number(hello.mapVersion)
                        .number(hello.versions.oldest())
                        .number(hello.versions.newest())
                        .finish();
            case Attach(int kernel) -> new Encoder().tag(1).number(kernel).finish();
            case Packet(byte[] bytes) -> Tagged.wrap(2, bytes);
            case Ping _ -> new byte[] {3};
            case WhoLeads(int kernel) -> new Encoder().tag(5).number(kernel).finish();
            case Administer(long id, byte[] request) ->
                new Encoder().tag(4).number(id).bytes(request).finish();
        };
    }

    static ToNode decode(byte[] packet) {
        Decoder start = new Decoder(packet);
        int tag = start.tag();
        if (tag == 2) {
            return new Packet(Tagged.unwrap(packet));
        }
        int version = tag == 0 ? start.count() : VERSION;
        if (version != VERSION) {
            return new Hello(version, "", "", 0);
        }
        return Decoder.whole(packet, in -> switch (in.tag()) {
            case 0 -> new Hello(in.count(), in.text(), in.text(), in.number(), new Versions(in.count(), in.count()));
            case 1 -> new Attach(in.count());
            case 3 -> new Ping();
            case 4 -> new Administer(in.number(), in.bytes());
            case 5 -> new WhoLeads(in.below(Names.MAX_KERNELS));
            default -> throw Decoder.unknown("message to a node", tag);
        });
    }
}
