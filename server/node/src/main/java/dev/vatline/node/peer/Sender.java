package dev.vatline.node.peer;

/** The node that a message came from, and the way back to the loop that sent it. Any loop may use it. */
public interface Sender {
    int node();

    void reply(PeerMessage message);

    /** Says that it sent something malformed, which costs it its connection. */
    void reject(String reason);
}
