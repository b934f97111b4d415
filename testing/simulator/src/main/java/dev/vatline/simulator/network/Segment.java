package dev.vatline.simulator.network;

import dev.vatline.platform.Precedence;

/** What travels along one direction of a connection. */
sealed interface Segment {
    record Open(Precedence precedence) implements Segment {}

    record Packet(byte[] bytes) implements Segment {}

    record Close(String reason) implements Segment {}

    default int sizeBytes() {
        return this instanceof Packet(byte[] bytes) ? bytes.length : 0;
    }
}
