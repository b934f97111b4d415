package dev.vatline.simulator.random;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.log.LogTuning;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Packets;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.Costs;
import dev.vatline.simulator.network.Host;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Keeps a spread kernel busy while its machine stalls, so that it falls behind and its leader hands over to another region. A fault
 * often meets that handover. The busy vat's calls must each run once, and in order.
 */
final class Starvation {
    private static final Duration TURN = Duration.ofNanos(400_000);
    private static final Duration GAP = Duration.ofMillis(20);
    private static final int MOST_WAITING_CALLS = 4_000;

    interface Counter extends Remote {
        Promise<Integer> count();
    }

    static final class CounterVat extends Durable<Void> implements Counter {
        private int calls;

        @Override
        public Promise<Integer> count() {
            return Promise.of(++calls);
        }
    }

    private final World world;
    private final RandomGenerator dice;
    private final int kernel;
    private final SimulatedNode starved;
    private final Client client;
    private final Counter counter;
    private int calls;
    private int rightAnswers;
    private boolean hasHandedOver;
    private boolean isStopped;

    Starvation(World world, RandomGenerator dice, int kernel) {
        this.world = world;
        this.dice = dice;
        this.kernel = kernel;
        starved = world.leaderOf(kernel);
        client = world.clientProcess("busy", starved.host().region(), options -> options.onKernel(kernel))
                .client();
        counter = client.await(client.create(
                "counter", Counter.class, Blueprint.of(CounterVat.class).onKernel(kernel)));
    }

    /** Gives the machines processors that can be short, and logs that can keep them busy. */
    static Plan prepare(Plan plan) {
        return plan.costs(new Costs(4, 50_000, 15_000, 2_000, 60, 3_000_000, 35_000))
                .turnTimes(_ -> TURN)
                .logTuning(LogTuning.DEFAULT);
    }

    /** The stalls take under a third of the time, which is too little for a machine to count as slow by that alone. */
    void start() {
        world.network().tap(this::watch);
        call(dice.nextInt(36, 42));
        stall(dice.nextInt(14, 17));
    }

    boolean hasHandedOver() {
        return hasHandedOver;
    }

    void stop() {
        isStopped = true;
    }

    void check(Duration patience) {
        if (!world.runUntil(() -> rightAnswers == calls, patience)
                || client.await(counter.count(), patience) != calls + 1) {
            throw world.failure(
                    "only %d of a starved kernel's %d calls had the right answer".formatted(rightAnswers, calls));
        }
    }

    private void call(int count) {
        if (isStopped) {
            return;
        }
        for (int left = count; left > 0 && calls - rightAnswers < MOST_WAITING_CALLS; left--) {
            int number = ++calls;
            var _ = client.future(counter.count()).thenAccept(answer -> rightAnswers += answer == number ? 1 : 0);
        }
        world.after(GAP, () -> call(count));
    }

    private void stall(int millis) {
        if (!isStopped) {
            starved.pause();
            world.after(Duration.ofMillis(millis), starved::resume);
            world.after(Duration.ofMillis(50), () -> stall(millis));
        }
    }

    private void watch(Host from, Host to, byte[] packet) {
        if (!hasHandedOver
                && !isStopped
                && from.equals(starved.host())
                && !to.region().equals(from.region())
                && PeerMessage.isDatagram(packet)
                && PeerMessage.decode(packet) instanceof PeerMessage.Replication sent
                && sent.group() == kernel
                && Packets.decode(sent.packet()) instanceof Message.TakeOver
                && isStillMeantToLead()) {
            hasHandedOver = true;
            SimulatedNode victim = dice.nextBoolean() ? starved : world.node(to.nodeName());
            world.after(Duration.ofMillis(dice.nextInt(4) == 0 ? 0 : dice.nextInt(300)), () -> strike(victim));
        }
    }

    /** The balancer moves a kernel that stays behind, and that ends in a handover too. */
    private boolean isStillMeantToLead() {
        ClusterMap map = starved.metadata().map();
        return map.node(map.kernel(kernel).replicas().getFirst()).name().equals(starved.name());
    }

    /** A successor that is paused sleeps until the world heals, and wakes to a leader that has gone on. */
    private void strike(SimulatedNode victim) {
        if (isStopped || !victim.isUp()) {
            return;
        }
        switch (dice.nextInt(5)) {
            case 0 -> victim.crash();
            case 1 -> victim.losePower();
            case 2 -> victim.pause();
            case 3 ->
                world.network()
                        .partition(
                                List.of(victim.host()),
                                world.hosts().stream()
                                        .filter(host -> !host.region()
                                                .equals(victim.host().region()))
                                        .toList());
            default -> {}
        }
    }
}
