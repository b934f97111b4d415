package dev.vatline.kernel.link;

/** Lets a simulated network weigh packets as their link does. */
public final class PacketCosts {
    private PacketCosts() {}

    public static long of(byte[] packet) {
        return Packet.decode(ClockedPackets.withoutClock(packet)).chunks().stream()
                .mapToLong(Chunk::cost)
                .sum();
    }
}
