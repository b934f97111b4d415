package dev.vatline.platform;

/** Takes the connections that others open. */
public interface Acceptor {
    /** Called on the listening loop, once the peer is known and before its first packet. */
    Connection.Listener accepted(Accepted connection);
}
