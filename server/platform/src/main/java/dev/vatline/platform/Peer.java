package dev.vatline.platform;

/** Who is at the other end of an accepted connection, as far as TLS proves it. */
public sealed interface Peer {
    /** Showed a certificate that this cluster's authority issued for this name. */
    record Node(String name) implements Peer {}

    /** Showed no certificate. It has proved nothing until it presents a token. */
    record Client() implements Peer {}
}
