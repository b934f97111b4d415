package dev.vatline.node.peer;

import dev.vatline.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Small packets that wait for the next one on their connection, and so need no write of their own. They keep their order, and
 * none waits longer than it allows. On a connection that has lately carried nothing to ride on, they do not wait at all.
 */
final class Riders {
    /** Company is expected if the last packet that could not wait was sent within this many times the patience. */
    private static final int RECENT_PATIENCES = 2;

    private final Loop loop;
    private final Consumer<byte[]> connection;
    private final List<byte[]> waiting = new ArrayList<>(0);
    private Loop.@Nullable Timer timer;
    private long dueNanos;
    private long carrierNanos;
    private boolean hasCarried;

    Riders(Loop loop, Consumer<byte[]> connection) {
        this.loop = loop;
        this.connection = connection;
    }

    /** With no patience, the packet leaves at once and takes the waiting ones along. */
    void send(byte[] packet, long patienceNanos) {
        long nowNanos = loop.steadyNanos();
        if (patienceNanos <= 0) {
            carrierNanos = nowNanos;
            hasCarried = true;
        } else if (hasCarried && nowNanos - carrierNanos <= RECENT_PATIENCES * patienceNanos) {
            waiting.add(packet);
            leaveBy(nowNanos, patienceNanos);
            return;
        }
        flush();
        connection.accept(packet);
    }

    void flush() {
        if (timer != null) {
            timer.cancel();
            timer = null;
            waiting.forEach(connection);
            waiting.clear();
        }
    }

    private void leaveBy(long nowNanos, long patienceNanos) {
        if (timer != null && dueNanos - nowNanos <= patienceNanos) {
            return;
        }
        if (timer != null) {
            timer.cancel();
        }
        dueNanos = nowNanos + patienceNanos;
        timer = loop.schedule(patienceNanos, this::flush);
    }
}
