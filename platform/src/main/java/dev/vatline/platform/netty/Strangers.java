package dev.vatline.platform.netty;

import dev.vatline.platform.Loop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * The connections of one port that have proved nothing yet, bounded in number and time. When there are too many the
 * oldest goes, so holding connections open cannot keep others out. It belongs to the port's loop.
 */
final class Strangers {
    /** All of a failed leader's clients come at once, and each that is turned away wastes half a handshake. */
    static final int MOST = Math.clamp(Runtime.getRuntime().maxMemory() / (256 << 10), 1024, 10_000);

    static final long WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final NettyLoop loop;
    private final int most;
    private final long waitNanos;
    private final SequencedMap<AcceptedConnection, Loop.Timer> deadlines = new LinkedHashMap<>();

    Strangers(NettyLoop loop, int most, long waitNanos) {
        this.loop = loop;
        this.most = most;
        this.waitNanos = waitNanos;
    }

    void add(AcceptedConnection connection) {
        if (deadlines.size() == most) {
            Map.Entry<AcceptedConnection, Loop.Timer> oldest = deadlines.pollFirstEntry();
            oldest.getValue().cancel();
            oldest.getKey().turnAway("more than " + most + " connections were waiting to be admitted");
        }
        deadlines.put(connection, loop.schedule(waitNanos, () -> connection.turnAway("not admitted in time")));
    }

    /** May be called from any loop. */
    void remove(AcceptedConnection connection) {
        loop.execute(() -> {
            Loop.Timer deadline = deadlines.remove(connection);
            if (deadline != null) {
                deadline.cancel();
            }
        });
    }
}
