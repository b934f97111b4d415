package dev.vatline.simulator.machine;

/**
 * What work costs a machine's processor, in nanoseconds of one core.
 *
 * @param cores how many threads can work at once before they slow each other
 * @param segmentNanos the operating system's work for one write that it sends or receives, with TCP's acknowledgment
 * @param socketNanos a loop's work to read or write one socket, however many packets that moves
 * @param packetNanos a loop's work to take in one packet, beside its bytes
 * @param byteNanos to decode one byte of a packet, and store what it says
 * @param handshakeNanos one end's share of a TLS handshake
 * @param turnNanos a short turn, with its share of the seal and of the log
 */
public record Costs(
        double cores,
        long segmentNanos,
        long socketNanos,
        long packetNanos,
        long byteNanos,
        long handshakeNanos,
        long turnNanos) {
    public static final Costs FREE = new Costs(Double.POSITIVE_INFINITY, 0, 0, 0, 0, 0, 0);

    /**
     * From profiles of nodes on two-core virtual machines. A node's ordinary share of the peak takes 0.4 of a core there,
     * which leaves 1.6 for what a scenario adds.
     */
    public static final Costs TWO_CORES = new Costs(1.6, 50_000, 15_000, 2_000, 60, 3_000_000, 35_000);

    public Costs withHandshakeNanos(long nanos) {
        return new Costs(cores, segmentNanos, socketNanos, packetNanos, byteNanos, nanos, turnNanos);
    }

    /** A machine that takes this many times as long over everything. */
    public Costs slowerBy(double factor) {
        return new Costs(
                cores,
                (long) (segmentNanos * factor),
                (long) (socketNanos * factor),
                (long) (packetNanos * factor),
                (long) (byteNanos * factor),
                (long) (handshakeNanos * factor),
                (long) (turnNanos * factor));
    }
}
