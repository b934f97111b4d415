package dev.vatline.platform;

/** A connection that the other side opened. */
public interface Accepted extends Connection {
    /** The largest packet that a client may send before it is {@linkplain #admit admitted}. */
    int UNADMITTED_PACKET_BYTES = 16 << 10;

    Peer peer();

    /** Whether its certificate differs from this node's only in name and key. A company's authority also vouches for much else. */
    default boolean hasLikeCertificate() {
        return true;
    }

    /**
     * Says that a client has proved who it is. Until then it may send only a few small packets, and it is closed after
     * a few seconds. A node is admitted from the start. Call it on the connection's loop; when it is called from {@link
     * Listener#received}, it applies to the very next packet.
     */
    void admit();

    /** Stops or resumes reading, so that a sender who is too fast has to wait. Call it on the connection's loop. */
    void holdBack(boolean isHeld);

    /**
     * Gives the connection to another loop, so that its packets reach their owner with no hand-off. Call it on the
     * connection's present loop. The old listener hears nothing more. The new one hears, on the new loop and in order,
     * every packet that the old one has not heard, and the close.
     */
    void moveTo(Loop loop, Listener listener);
}
