package dev.vatline.platform;

/** Whose handshake goes first at a busy port. A dialler states its own, and that proves nothing about who it is. */
public enum Precedence {
    /** A node that shares a log with the listener. */
    REPLICA,
    /** Any other node, or an operator, who must get through a storm of clients too. */
    NODE,
    CLIENT
}
