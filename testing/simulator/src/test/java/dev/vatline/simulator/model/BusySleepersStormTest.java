package dev.vatline.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.node.clock.KernelClock;
import dev.vatline.oracle.Ablation;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.model.BusyClocksTest.Metronome;
import dev.vatline.simulator.model.BusyClocksTest.Ticker;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Machines sleep while a client keeps asking for the time, at a kernel that uses the time enough to confirm its input first. */
class BusySleepersStormTest {
    private static final int RUNS = Integer.getInteger("runs", 12);

    /** Says whether any call of a seed's run was answered with a time from before that call. */
    public static final class Storm implements LongFunction<Boolean> {
        private final List<CompletableFuture<Boolean>> areStale = new ArrayList<>();

        @Override
        public Boolean apply(long seed) {
            areStale.clear();
            SplittableRandom dice = new SplittableRandom(seed);
            int perRegion = List.of(2, 3, 6).get(dice.nextInt(3));
            Plan plan =
                    perRegion == 6 ? World.plan().regions("east") : World.plan().regions("east", "west", "south");
            int replicas = dice.nextBoolean() ? 1 : 3;
            World world = (perRegion == 2 && replicas == 3 ? plan.spreadReplicas() : plan)
                    .seed(seed)
                    .programs(Storm.class.getClassLoader())
                    .nodesPerRegion(perRegion)
                    .replicas(replicas)
                    .delays(Duration.ofMillis(dice.nextInt(1, 10)), Duration.ofMillis(dice.nextInt(10, 150)))
                    .start();
            Client client = world.clientProcess("caller", "east", options -> options.onKernel(0))
                    .client();
            Desk desk = client.await(
                    client.create("desk", Desk.class, Blueprint.of(Clerk.class).onKernel(dice.nextInt(2))));
            world.run(Duration.ofSeconds(12));
            client.await(client.create(
                    "metronome", Metronome.class, Blueprint.of(Ticker.class).onKernel(0)));
            world.run(Duration.ofMillis(1_500));
            askForTheTime(world, client, desk, dice);
            if (dice.nextInt(3) == 0) {
                SimulatedNode witness = world.nodes().getLast();
                witness.pause();
                world.after(Duration.ofMillis(dice.nextInt(20, 1_500)), witness::resume);
            }
            List<SimulatedNode> nodes = new ArrayList<>(world.nodes().subList(0, 3));
            Collections.shuffle(nodes, dice);
            Duration sleep = Duration.ofMillis(dice.nextLong(3_000, 6_000));
            world.suspend(nodes.subList(0, dice.nextInt(1, 3)), sleep);
            askForTheTime(world, client, desk, dice);
            world.run(Duration.ofSeconds(6));
            assertThat(areStale).as("the calls of seed %d", seed).allMatch(CompletableFuture::isDone);
            return areStale.stream().anyMatch(CompletableFuture::join);
        }

        private void askForTheTime(World world, Client client, Desk desk, SplittableRandom dice) {
            for (int left = dice.nextInt(20, 80); left > 0; left--) {
                Instant earliest = world.now().minusSeconds(2);
                areStale.add(client.future(desk.time()).thenApply(time -> time.isBefore(earliest)));
                world.run(Duration.ofMillis(dice.nextInt(1, 12)));
            }
        }
    }

    @Test
    void noCallSeesATimeFromBeforeTheSleep() {
        assertThat(LongStream.rangeClosed(1, RUNS).parallel().filter(seed -> new Storm().apply(seed)))
                .isEmpty();
    }

    /** Regions are 131 ms apart, and the lead comes home while the client is dialling the deputy. */
    @Test
    void aClientThatHasLongSoughtItsLeaderFollowsARedirectAtOnce() {
        assertThat(new Storm().apply(77_300_150)).isFalse();
    }

    @Test
    void theStormCatchesAPacketThatGoesInWithNoAnswerAndNoDoubt() throws ReflectiveOperationException {
        LongFunction<Boolean> isStale = new Ablation(
                        KernelClock.class.getName(),
                        "admit",
                        code -> code.aload(1)
                                .invokeinterface(ClassDesc.of(Runnable.class.getName()), "run", ConstantDescs.MTD_void)
                                .return_())
                .copyOf(Storm.class);

        assertThat(LongStream.rangeClosed(1, 60).anyMatch(isStale::apply)).isTrue();
    }
}
