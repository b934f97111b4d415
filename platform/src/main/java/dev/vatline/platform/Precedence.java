package dev.vatline.platform;

/** Whose handshake goes first at a busy port. A dialler states its own, and that proves nothing about who it is. */
public enum Precedence {
    /** A node that shares a log with the listener. */
    REPLICA,
    NODE,
    CLIENT
}
