package dev.vatline.simulator;

import dev.vatline.node.drive.KernelDriver;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Runs a world until nothing moves but heartbeats. Calls may still wait for promises, and timers for their time. */
final class Quiet {
    /** How long a world that may never be quiet gets to finish what it can. */
    static final Duration BRIEF_LIMIT = Duration.ofSeconds(5);

    private static final Duration POLL = Duration.ofMillis(100);

    /** Longer than acknowledgments and releases wait for other traffic to ride on. */
    private static final Duration STILLNESS = Duration.ofMillis(600);

    private final Engine engine;
    private final Fleet fleet;
    private long commits;
    private long stillSinceNanos;
    private String lastStir = "";

    Quiet(Engine engine, Fleet fleet) {
        this.engine = engine;
        this.fleet = fleet;
        this.stillSinceNanos = engine.timeline().nowNanos();
    }

    /** Returns what was still going on when the time ran out, if it did. */
    Optional<String> await(Duration limit) {
        return engine.pollUntil(this::hasBeenStill, POLL, limit) ? Optional.empty() : Optional.of(lastStir);
    }

    private boolean hasBeenStill() {
        long nowNanos = engine.timeline().nowNanos();
        stir().ifPresent(stir -> {
            lastStir = stir;
            stillSinceNanos = nowNanos;
        });
        return nowNanos - stillSinceNanos >= STILLNESS.toNanos();
    }

    private Optional<String> stir() {
        long before = commits;
        commits = fleet.nodes().stream().mapToLong(SimulatedNode::commits).sum();
        if (commits != before) {
            return Optional.of("kernels keep committing");
        }
        List<Integer> leaderless = fleet.leaderless();
        if (!leaderless.isEmpty()) {
            return Optional.of("kernels " + leaderless + " have no single leader");
        }
        for (KernelDriver driver : fleet.drivers()) {
            if (!driver.isIdle()
                    || !driver.kernel().moves().isEmpty()
                    || driver.kernel().census().unacknowledgedFrames() > 0) {
                return Optional.of(
                        "kernel " + driver.id() + " is busy: " + driver.kernel().census());
            }
        }
        return fleet.clients().stream()
                .filter(SimulatedClient::isBusy)
                .findFirst()
                .map(client -> client + " has sends that are not saved, or no session");
    }
}
