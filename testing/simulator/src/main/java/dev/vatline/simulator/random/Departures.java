package dev.vatline.simulator.random;

import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** Closes a run's clients while a kernel of theirs changes its leader, and demands that their sessions end. */
final class Departures {
    /** Well within a client's patience. */
    private static final int LONGEST_OUTAGE_MILLIS = 6_000;

    private static final int LATEST_MOMENT_MICROS = 4_000;

    private final World world;
    private final SplittableRandom dice;

    Departures(World world) {
        this.world = world;
        dice = world.random();
    }

    /** The first client has no name, and the others' sessions are lasting. */
    void closeAll(List<Client> clients) {
        long sessionsBefore = world.census().sessions();
        int kernel = clients.get(dice.nextInt(clients.size())).kernel();
        SimulatedNode leader = world.leaderOf(kernel);
        world.after(moment(), () -> harm(leader));
        if (dice.nextBoolean()) {
            SimulatedNode other = world.nodes().get(dice.nextInt(world.nodes().size()));
            world.after(moment(), () -> harm(other));
        }
        Duration outage =
                Duration.ofMillis(dice.nextInt(LONGEST_OUTAGE_MILLIS)).plusNanos(1_000L * LATEST_MOMENT_MICROS);
        long endNanos = world.nowNanos() + outage.toNanos();
        world.after(outage, world::heal);
        if (dice.nextBoolean()) {
            visit(leader.host().region(), kernel);
        }
        clients.forEach(Client::close);
        world.run(Duration.ofNanos(Math.max(0, endNanos - world.nowNanos())));
        world.settle();
        long sessions = world.census().sessions();
        // More may go: a client can still be ending the short session that it started with.
        if (sessions >= sessionsBefore || sessions < clients.size() - 1) {
            throw world.failure("close() must end the session with no name, and keep the others: " + sessions
                    + " are left, of " + sessionsBefore);
        }
    }

    /** A client that closes while it may still be starting. */
    private void visit(String region, int kernel) {
        Client visitor = world.clientProcess("visitor", region, options -> options.onKernel(kernel))
                .client();
        world.run(moment());
        visitor.close();
    }

    private void harm(SimulatedNode node) {
        if (node.isUp()) {
            switch (dice.nextInt(3)) {
                case 0 -> node.crash();
                case 1 -> node.losePower();
                default -> node.pause();
            }
        }
    }

    private Duration moment() {
        return Duration.ofNanos(1_000L * dice.nextInt(LATEST_MOMENT_MICROS));
    }
}
