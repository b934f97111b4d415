package dev.vatline.client;

import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap;
import java.util.ArrayDeque;
import java.util.Comparator;

/**
 * Looks for a lasting session in one kernel after another, while its name's shard does not answer. Only that shard has sessions
 * made, and a kernel that lacks this one turns the client away. So the search cannot make a second. The loop owns it.
 */
final class SessionSearch {
    private static final long FIRST_WAIT_NANOS = 2_000_000_000L;
    private static final long LONGEST_WAIT_NANOS = 16 * FIRST_WAIT_NANOS;

    private final Incarnation session;
    private final KernelChoice nearby;
    private final Loop loop;
    private final ArrayDeque<ClusterMap.ReplicaSet> untried = new ArrayDeque<>();
    private Loop.Timer timer = () -> {};
    private long waitNanos = FIRST_WAIT_NANOS;
    private boolean isOver;

    /** @param nearby of a session that has started */
    SessionSearch(Incarnation session, KernelChoice nearby, Loop loop) {
        this.session = session;
        this.nearby = nearby;
        this.loop = loop;
    }

    void beginLater() {
        later(() -> {
            session.route.learn(nearby.map());
            String region = nearby.map().kernel(nearby.kernel()).region();
            session.route.map().kernels().stream()
                    .sorted(Comparator.comparing(seat -> !seat.region().equals(region)))
                    .forEach(untried::add);
            session.claimAgain = this::tryNext;
            tryNext();
        });
    }

    void stop() {
        isOver = true;
        timer.cancel();
    }

    private void tryNext() {
        if (isOver) {
            return;
        }
        ClusterMap map = session.route.map();
        // A retired kernel still serves its sessions. An alias's are in its successor.
        untried.removeIf(seat -> map.isAbandoned(seat.kernel()) || map.successorOf(seat.kernel()) != seat.kernel());
        ClusterMap.ReplicaSet seat = untried.poll();
        if (seat == null) {
            waitNanos = Math.min(2 * waitNanos, LONGEST_WAIT_NANOS);
            beginLater();
            return;
        }
        session.route.use(seat.kernel());
        session.start();
        later(() -> {
            // Its whole region may be down.
            var beside = untried.stream()
                    .filter(other -> other.region().equals(seat.region()))
                    .toList();
            untried.removeAll(beside);
            untried.addAll(beside);
            session.pause();
            tryNext();
        });
    }

    private void later(Runnable task) {
        timer.cancel();
        timer = loop.schedule(
                waitNanos,
                () -> session.onLoop(() -> {
                    if (!isOver && session.awaitsFirstGreeting()) {
                        task.run();
                    }
                }));
    }
}
