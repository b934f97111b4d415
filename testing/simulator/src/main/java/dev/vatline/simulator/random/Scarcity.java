package dev.vatline.simulator.random;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.simulator.random.Starvation.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Leaves a node, a region or all nodes short of processor time, of bandwidth or of quick disks. The shortage lasts through the
 * faults and the recovery. It ends only when kernels have answered a burst of calls, which is more than they can keep up with.
 */
final class Scarcity implements Traffic {
    static final String PREFIX = "scarce-";
    static final Duration TURN = Duration.ofMillis(2);

    private static final int MOST_VATS = 3;
    private static final int BURST = 100;
    private static final int BURST_UNDER_A_LOW_CAP = 5;
    private static final long SOCKET_BUFFER_BYTES = 64 << 10;

    /** For each answer. Some runs have tiny windows, so the whole burst takes many round trips. */
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    /** @param bytesPerSecond what all other nodes together can send to a node that is short */
    private record Supply(double processorShare, long bytesPerSecond, Duration syncDelay) {
        static final long ANY_BYTES = Long.MAX_VALUE;

        /** At least one of the three is short. */
        static Supply draw(SplittableRandom dice) {
            int shortages = dice.nextInt(1, 8);
            return new Supply(
                    (shortages & 1) == 0 ? 1 : dice.nextDouble(0.05, 0.25),
                    (shortages & 2) == 0 ? ANY_BYTES : dice.nextLong(50_000, 500_000),
                    Duration.ofMillis((shortages & 4) == 0 ? 0 : 30L << dice.nextInt(7)));
        }
    }

    private final Scene scene;
    private final World world;
    private final Supply supply;
    private final List<SimulatedNode> victims;
    private final List<String> vats = new ArrayList<>();
    private final List<Cut> bottlenecks = new ArrayList<>();

    Scarcity(Scene scene) {
        this.scene = scene;
        world = scene.world();
        SplittableRandom dice = new SplittableRandom(scene.setting().seed() * 167);
        supply = Supply.draw(dice);
        int first = dice.nextInt(world.kernelIds().size());
        SimulatedNode any = world.nodes().get(first % world.nodes().size());
        victims = List.copyOf(
                switch (dice.nextInt(3)) {
                    case 0 -> List.of(any);
                    case 1 -> world.nodesIn(any.host().region());
                    default -> world.nodes();
                });
        try (Client client = scene.nearClient("scarcity").client()) {
            List<Integer> kernels = world.kernelIds();
            for (int index = 0; index < Math.min(MOST_VATS, kernels.size()); index++) {
                vats.add(PREFIX + index);
                var blueprint = Blueprint.of(Starvation.CounterVat.class)
                        .onKernel(kernels.get((first + index) % kernels.size()));
                client.await(client.create(vats.getLast(), Counter.class, blueprint));
            }
        }
    }

    @Override
    public void start() {
        end();
        world.trace().note(victims + " have only " + supply);
        List<Host> hosts = world.nodes().stream().map(SimulatedNode::host).toList();
        for (SimulatedNode victim : victims) {
            victim.host().processor().setShare(supply.processorShare);
            victim.delaySyncs(supply.syncDelay);
            if (supply.bytesPerSecond != Supply.ANY_BYTES) {
                bottlenecks.add(
                        world.network().narrow(hosts, victim.host(), supply.bytesPerSecond, SOCKET_BUFFER_BYTES));
            }
        }
    }

    @Override
    public void healed() {
        start();
    }

    @Override
    public void finish() {
        try (Inspector inspector = scene.inspector("scarce")) {
            demandAnswers(inspector);
            end();
            inspector.end(vats);
        }
    }

    @Override
    public void finishIn(Inspector restored) {
        demandAnswers(restored);
        restored.end(vats);
    }

    private void demandAnswers(Inspector inspector) {
        vats.stream()
                .flatMap(vat -> inspector.find(vat, Counter.class).stream())
                .forEach(counter -> burst(inspector, counter));
    }

    private void burst(Inspector inspector, Counter counter) {
        int calls = scene.setting().isCut() ? BURST_UNDER_A_LOW_CAP : BURST;
        List<CompletableFuture<Integer>> answers = IntStream.range(0, calls)
                .mapToObj(_ -> inspector.client.future(counter.count()))
                .toList();
        for (int call = 1; call <= calls; call++) {
            CompletableFuture<Integer> answer = answers.get(call - 1);
            if (!inspector.world.runUntil(answer::isDone, PATIENCE)) {
                throw inspector.world.failure("a burst makes no progress while " + victims + " have only " + supply);
            }
            if (answer.join() != call) {
                throw inspector.world.failure("call " + call + " of a burst ran as number " + answer.join());
            }
        }
    }

    private void end() {
        bottlenecks.forEach(Cut::mend);
        bottlenecks.clear();
        for (SimulatedNode victim : victims) {
            victim.host().processor().setShare(1);
            victim.delaySyncs(Duration.ZERO);
        }
    }
}
