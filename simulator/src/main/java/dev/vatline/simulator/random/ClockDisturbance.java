package dev.vatline.simulator.random;

import dev.vatline.client.Client;
import dev.vatline.oracle.Event;
import dev.vatline.oracle.Step;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** Leaves a node's time behind, and demands that no vat then answers a call with a time from before that call. */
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
            world.suspend(nodes.getFirst(), length);
        }
        long earliestMillis = world.now().minus(RandomRun.CLOCK_SLACK).toEpochMilli();
        for (int vat = 0; vat < setting.vats(); vat++) {
            String name = "v" + vat;
            var _ = client.future(client.lookup(name, Performer.class).time()).thenAccept(millis -> {
                if (millis < earliestMillis) {
                    recorder.add(new Step(name, millis, new Event.Timed(earliestMillis, 0)));
                }
            });
        }
    }
}
