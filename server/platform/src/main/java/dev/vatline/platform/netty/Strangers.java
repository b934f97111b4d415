package dev.vatline.platform.netty;

import dev.vatline.platform.Connection;
import dev.vatline.platform.Loop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The connections of one port that have proved nothing yet, bounded in number and time. It belongs to the port's loop.
 */
final class Strangers {
    /** All of a failed leader's clients come at once, and each that is turned away wastes half a handshake. */
    static final int MOST = Math.clamp(Runtime.getRuntime().maxMemory() / (256 << 10), 1024, 10_000);

    static final long WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final NettyLoop loop;
    private final int most;
    private final long waitNanos;
    private final WaitingRoom<AcceptedConnection> room;
    private final Map<AcceptedConnection, Loop.Timer> deadlines = new HashMap<>();

    Strangers(NettyLoop loop, int most, long waitNanos) {
        this.loop = loop;
        this.most = most;
        room = new WaitingRoom<>(most);
        this.waitNanos = waitNanos;
    }

    void add(AcceptedConnection connection, Object machine) {
        AcceptedConnection oldest = room.add(connection, machine);
        if (oldest != null) {
            forget(oldest);
            oldest.turnAway("more than " + most + " connections were waiting to be admitted");
        }
        deadlines.put(connection, deadline(connection, waitNanos));
    }

    /** Leaves it to a node to give its dial up. Starved machines would otherwise never finish one. */
    void prolong(AcceptedConnection connection) {
        deadlines.computeIfPresent(connection, (_, usual) -> {
            usual.cancel();
            return deadline(connection, TimeUnit.MILLISECONDS.toNanos(Connection.LONGEST_HANDSHAKE_MILLIS));
        });
    }

    private Loop.Timer deadline(AcceptedConnection connection, long nanos) {
        return loop.schedule(nanos, () -> connection.turnAway("not admitted in time"));
    }

    /** May be called from any loop. */
    void remove(AcceptedConnection connection) {
        loop.execute(() -> forget(connection));
    }

    private void forget(AcceptedConnection connection) {
        room.remove(connection);
        Loop.Timer deadline = deadlines.remove(connection);
        if (deadline != null) {
            deadline.cancel();
        }
    }
}
