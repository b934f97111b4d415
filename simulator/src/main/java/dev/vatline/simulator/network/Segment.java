package dev.vatline.simulator.network;

/** What travels along one direction of a connection. */
sealed interface Segment {
    record Open() implements Segment {}

    record Packet(byte[] bytes) implements Segment {}

    record Close(String reason) implements Segment {}

    default int sizeBytes() {
        return this instanceof Packet(byte[] bytes) ? bytes.length : 0;
    }
}
