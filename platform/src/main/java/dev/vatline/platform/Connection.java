package dev.vatline.platform;

/**
 * Whole packets in order, both ways, until it closes. Packets that were in flight then may be lost. It can be used from
 * any loop.
 */
public interface Connection {
    /** Hears of one connection, on the loop that opened or accepted it. */
    interface Listener {
        void received(Connection connection, byte[] packet);

        /** Called once, also when the connection could not be made. */
        void closed(Connection connection, String reason);
    }

    /** Never blocks. Packets that are sent before the connection is made wait for it. */
    void send(byte[] packet);

    /** Bytes that were sent and have not left yet. */
    long backlogBytes();

    /** Closes after what was sent has left, or after a short time if it cannot. */
    void close();
}
