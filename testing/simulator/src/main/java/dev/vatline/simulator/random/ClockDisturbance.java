package dev.vatline.simulator.random;

import dev.vatline.client.Client;
import dev.vatline.oracle.Event;
import dev.vatline.oracle.Step;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Leaves some nodes' time behind, and demands that no vat then answers a call with a time from before that call. */
record ClockDisturbance(World world, Setting setting, Recorder recorder, Client client) {
    void play() {
        SplittableRandom dice = world.random();
        List<SimulatedNode> nodes = new ArrayList<>(world.nodes());
        Collections.shuffle(nodes, dice);
        Duration length = Duration.ofMillis(dice.nextLong(6_000, 50_000));
        if (dice.nextBoolean()) {
            world.stepClocksInTurn(nodes, length, Duration.ofMillis(dice.nextLong(2_500)));
        } else {
            if (dice.nextBoolean()) {
                nodes.getLast().crash();
                world.run(Duration.ofSeconds(2));
            }
            world.suspend(sleepers(nodes, dice), length);
        }
        askForTheTime(performers());
    }

    /** Nothing from a region that stayed awake, not even a lookup's answer, arrives before the calls have run. */
    void suspendARegionWithNoSign() {
        String region = setting.regionNames().getFirst();
        List<Performer> performers = performers();
        world.run(Duration.ofSeconds(10));
        var cut = world.isolate(region);
        world.suspend(world.nodesIn(region), Duration.ofSeconds(20));
        askForTheTime(performers);
        world.run(Duration.ofMillis(300));
        cut.mend();
        world.heal();
    }

    private List<Performer> performers() {
        return IntStream.range(0, setting.vats())
                .mapToObj(vat -> client.lookup("v" + vat, Performer.class))
                .toList();
    }

    private void askForTheTime(List<Performer> performers) {
        long earliestMillis = world.now().minus(RandomRun.CLOCK_SLACK).toEpochMilli();
        for (int vat = 0; vat < performers.size(); vat++) {
            String name = "v" + vat;
            var _ = client.future(performers.get(vat).time()).thenAccept(millis -> {
                if (millis < earliestMillis) {
                    recorder.add(new Step(name, millis, new Event.Timed(earliestMillis, 0)));
                }
            });
        }
    }

    /** One node, or fewer than half. They are often neighbours, but never a whole region of three or more, which cannot tell. */
    private List<SimulatedNode> sleepers(List<SimulatedNode> shuffled, SplittableRandom dice) {
        List<SimulatedNode> nodes = new ArrayList<>(shuffled);
        if (dice.nextBoolean()) {
            String region = nodes.getFirst().host().region();
            nodes.sort(Comparator.comparing(node -> !node.host().region().equals(region)));
        }
        int wanted = 1 + dice.nextInt(Math.max(1, (world.map().members().size() - 1) / 2));
        List<SimulatedNode> sleepers = new ArrayList<>();
        for (SimulatedNode node : nodes) {
            List<SimulatedNode> region = world.nodesIn(node.host().region());
            long awake =
                    region.stream().filter(each -> !sleepers.contains(each)).count();
            if (sleepers.size() < wanted && (region.size() < 3 || awake > 1)) {
                sleepers.add(node);
            }
        }
        return sleepers;
    }
}
