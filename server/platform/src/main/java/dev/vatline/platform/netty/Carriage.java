package dev.vatline.platform.netty;

import dev.vatline.platform.Connection;
import java.util.concurrent.atomic.AtomicLong;

/** Listens to one connection on a {@link Courier}'s thread, and tells its real listener on that one's own loop, in order. */
final class Carriage implements Connection.Listener {
    /** Past this the connection is not read, so a loop that is behind holds its senders back as it would without a courier. */
    static final long MOST_WAITING_BYTES = 256 << 10;

    private static final long PACKET_OVERHEAD_BYTES = 64;

    final NettyLoop owner;
    final Connection.Listener listener;
    final Courier courier;

    private final NettyConnection connection;
    private final AtomicLong waitingBytes = new AtomicLong();

    Carriage(NettyConnection connection, NettyLoop owner, Courier courier, Connection.Listener listener) {
        this.connection = connection;
        this.owner = owner;
        this.courier = courier;
        this.listener = listener;
    }

    boolean isFull() {
        return waitingBytes.get() >= MOST_WAITING_BYTES;
    }

    @Override
    public boolean isReadyFor(int packetBytes) {
        return courier.waitingBytes.get() < NettyConnection.HUGE_PACKET_BYTES;
    }

    @Override
    public void received(Connection from, byte[] packet) {
        long bytes = packet.length + PACKET_OVERHEAD_BYTES;
        courier.waitingBytes.addAndGet(bytes);
        boolean isFull = waitingBytes.addAndGet(bytes) >= MOST_WAITING_BYTES;
        owner.hand(
                () -> {
                    taken(bytes);
                    connection.tellCarried(listener, packet);
                },
                isFull || connection.isUrgent());
    }

    @Override
    public void closed(Connection from, String reason) {
        owner.hand(() -> listener.closed(from, reason), true);
    }

    private void taken(long bytes) {
        courier.waitingBytes.addAndGet(-bytes);
        long before = waitingBytes.getAndAdd(-bytes);
        if (before >= MOST_WAITING_BYTES && before - bytes < MOST_WAITING_BYTES) {
            connection.readOn();
        }
    }
}
