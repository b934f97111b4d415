package dev.vatline.platform.netty;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Lets one loop's connections read large packets into memory a few at a time, in the order in which they asked. The
 * bytes of those that wait stay in their sockets. It belongs to its loop.
 */
final class LargePacketQueue {
    private static final long BUDGET_BYTES =
            Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 64);
    private static final long RETRY_NANOS = 1_000_000;

    /** At each retry, so that the loop's other work goes on between them. */
    private static final long RETRY_BYTES = 1 << 20;

    /** While others wait, a connection that has had its turn and sends nothing for this long is closed. */
    private static final long STALL_NANOS = 5_000_000_000L;

    private final NettyLoop loop;
    private final Map<NettyConnection, Integer> reading = new LinkedHashMap<>();
    private final Set<NettyConnection> waiting = new LinkedHashSet<>();
    private long readingBytes;
    private boolean isRetryDue;

    LargePacketQueue(NettyLoop loop) {
        this.loop = loop;
    }

    /** Whether a connection may read the packet that it has come to. If not, it is told to deliver when it may. */
    boolean admits(NettyConnection connection) {
        if (reading.containsKey(connection) || (waiting.isEmpty() && admit(connection))) {
            return true;
        }
        waiting.add(connection);
        scheduleRetry();
        return false;
    }

    /** The connection's packet is whole, or will never be. */
    void release(NettyConnection connection) {
        waiting.remove(connection);
        Integer bytes = reading.remove(connection);
        readingBytes -= bytes == null ? 0 : bytes;
    }

    private boolean admit(NettyConnection connection) {
        if (!connection.isListenerReady() || readingBytes >= BUDGET_BYTES) {
            return false;
        }
        reading.put(connection, connection.reader.length());
        readingBytes += connection.reader.length();
        connection.readNanos = loop.steadyNanos();
        return true;
    }

    private void retry() {
        isRetryDue = false;
        for (NettyConnection connection : List.copyOf(reading.keySet())) {
            if (loop.steadyNanos() - connection.readNanos > STALL_NANOS && !connection.held) {
                connection.abort("it stopped in the middle of a large packet, and others are waiting");
            }
        }
        long admittedBytes = 0;
        for (NettyConnection connection : List.copyOf(waiting)) {
            if (admittedBytes >= RETRY_BYTES) {
                break;
            }
            if (waiting.contains(connection) && admit(connection)) {
                waiting.remove(connection);
                admittedBytes += connection.reader.length();
                connection.deliver();
            }
        }
        scheduleRetry();
    }

    private void scheduleRetry() {
        if (!isRetryDue && !waiting.isEmpty()) {
            isRetryDue = true;
            loop.schedule(RETRY_NANOS, this::retry);
        }
    }
}
