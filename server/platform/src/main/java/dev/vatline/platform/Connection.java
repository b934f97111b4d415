package dev.vatline.platform;

import dev.vatline.base.Limits;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Whole packets in order, both ways, until it closes. Packets that were in flight then may be lost. It can be used from
 * any loop.
 */
public interface Connection {
    long USUAL_HANDSHAKE_MILLIS = 10_000;

    /** For a node whose earlier handshakes were too slow. */
    long LONGEST_HANDSHAKE_MILLIS = 320_000;

    /** The largest packet: the most that a kernel sends, and room for an envelope around it. */
    int PACKET_BYTES = Limits.PACKET_BYTES + 1024;

    /** Hears of one connection, on the loop that opened or accepted it. */
    interface Listener {
        void received(Connection connection, byte[] packet);

        /** Some bytes have come of a packet that is not whole yet. On a slow link that is the only sign of life. */
        default void receiving(Connection connection) {}

        /** Asked before a large packet is read into memory, and again every millisecond or so while it waits. */
        default boolean isReadyFor(int packetBytes) {
            return true;
        }

        /** Whether a node that was dialled may be sent anything, by the name in its certificate. Any thread may ask. */
        default boolean trusts(String node) {
            return true;
        }

        /** How long a dial's handshake may take. Any thread may ask. */
        default long handshakeMillis() {
            return USUAL_HANDSHAKE_MILLIS;
        }

        /** Called once, also when the connection could not be made. */
        void closed(Connection connection, String reason);
    }

    /** Never blocks. Packets that are sent before the connection is made wait for it. */
    void send(byte[] packet);

    /**
     * Sends a dialler's first packet, once the name in the other side's certificate is known. That is null within one process.
     * The packet may be made on any thread.
     */
    default void greet(Function<@Nullable String, byte[]> hello) {
        send(hello.apply(null));
    }

    /** Bytes that were sent and have not left yet. */
    long backlogBytes();

    /** Has its packets read at once even while its loop {@linkplain Loop#doze dozes}. */
    default void markUrgent() {}

    /** Whether the other side is in this process, and so cannot fall silent while this side runs. */
    default boolean isLocal() {
        return false;
    }

    /**
     * Whether the other machine may have stopped acknowledging bytes. One that is only slow to read them has not. Call
     * it on the connection's loop.
     */
    default boolean mayBeUnreachable() {
        return true;
    }

    /** Whether it closed because the other side's certificate was not accepted. */
    default boolean wasUntrusted() {
        return false;
    }

    /** Closes after what was sent has left, or after a short time if it cannot. */
    void close();
}
