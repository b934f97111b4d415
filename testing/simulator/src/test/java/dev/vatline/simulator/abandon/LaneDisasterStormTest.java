package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.values.service.ServicePolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Vats call on several references to one lane, and move as its service does, until a kernel is abandoned or the cluster restored. */
class LaneDisasterStormTest {
    interface Lane extends Remote {
        /** A call with a witness reaches the queue by a slower way. */
        Promise<Void> run(String vat, int number, @Nullable Remote witness);
    }

    interface Holder extends Remote {
        Promise<Void> take(Lane lane);

        /** Returns how many calls it has made. */
        Promise<Integer> call(int reference, boolean hasWitness, boolean drops);

        Promise<Integer> unanswered();
    }

    interface HolderSteps {
        void answered(Promise<Void> answer);
    }

    static final class Holding extends Durable<HolderSteps> implements Holder, HolderSteps {
        private final List<Lane> held = new ArrayList<>();
        private int calls;
        private int unanswered;

        @Override
        public Promise<Void> take(Lane lane) {
            held.add(lane);
            return Promise.done();
        }

        @Override
        public Promise<Integer> call(int reference, boolean hasWitness, boolean drops) {
            int index = reference % held.size();
            Lane lane = drops && held.size() > 1 ? held.remove(index) : held.get(index);
            Promise<Void> answer = lane.run(vatName(), calls++, hasWitness ? this : null);
            unanswered++;
            after(answer).answered(answer);
            return Promise.of(calls);
        }

        @Override
        public void answered(Promise<Void> answer) {
            unanswered--;
        }

        @Override
        public Promise<Integer> unanswered() {
            return Promise.of(unanswered);
        }
    }

    private static final int FIRST_SEED = Integer.getInteger("storm.seed", 1);
    private static final int SEEDS = Integer.getInteger("storm.runs", 12);
    private static final int REFERENCES = 5;
    private static final List<String> VATS = List.of("a", "b", "c");

    @TempDir
    Path folder;

    @Test
    void noCallRunsOutOfOrderOrInThePlaceOfOneThatWasLostWithAKernel() {
        IntStream.range(FIRST_SEED, FIRST_SEED + SEEDS).forEach(LaneDisasterStormTest::abandonTheSouth);
    }

    /** In these runs, the loss strands an idle reference and not the one that was called last. */
    @ParameterizedTest
    @ValueSource(ints = {127, 248, 465, 486})
    void aCallOnAReferenceThatWasStrandedAloneBreaksItsKin(int seed) {
        abandonTheSouth(seed);
    }

    /** In these runs, a close for an object of the lost kernel's comes by its kin's way, to a kernel that never had the object. */
    @ParameterizedTest
    @ValueSource(ints = {3168, 3408, 3414})
    void aTurnBetweenKinNeedsNoMakerThatWasLost(int seed) {
        abandonTheSouth(seed);
    }

    @Test
    void aRestoredClusterRunsTheRestOfEachVatsCallsInOrder() {
        for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
            Storm storm = new Storm(seed);
            World old = storm.site.world;
            old.after(Duration.ofMillis(storm.dice.nextInt(1000)), () -> storm.isOver = true);
            var backup = Backups.take(old, folder.resolve("backup-" + seed));
            World world = World.plan()
                    .seed(-seed)
                    .nodesPerRegion(1)
                    .replicas(1)
                    .startingAt(old.now())
                    .restoring(backup)
                    .start();
            Map<String, Integer> before = new HashMap<>();
            VATS.forEach(
                    vat -> before.put(vat, storm.ran.getOrDefault(vat, Set.of()).size()));
            storm.ran.clear();

            Map<String, Integer> calls = storm.finish(world);

            for (String vat : VATS) {
                Set<Integer> numbers = storm.ran.getOrDefault(vat, Set.of());
                int first = numbers.stream().findFirst().orElse(0);
                assertThat(first).as("seed %d, vat %s", seed, vat).isLessThanOrEqualTo(before.get(vat));
                assertThat(numbers)
                        .as("seed %d, vat %s", seed, vat)
                        .containsExactlyElementsOf(range(first, calls.get(vat)));
            }
        }
    }

    private static void abandonTheSouth(int seed) {
        Storm storm = new Storm(seed);
        World world = storm.site.world;
        var _ = world.isolate("south");
        world.run(Duration.ofMillis(storm.dice.nextInt(500)));
        storm.site.loseTheSouth();
        world.run(Duration.ofMillis(storm.dice.nextInt(500)));
        storm.site.tools.start().run(false);
        world.run(Duration.ofMillis(500));
        storm.isOver = true;
        storm.finish(world);

        storm.ran.forEach((vat, numbers) -> assertThat(numbers)
                .as("seed %d, vat %s", storm.seed, vat)
                .containsExactlyElementsOf(range(0, numbers.size())));
    }

    private static List<Integer> range(int from, int to) {
        return IntStream.range(from, to).boxed().toList();
    }

    /** No vat gets a reference once it has called, so none has a renewal. */
    private static final class Storm {
        private final int seed;
        private final SplittableRandom dice;
        private final Site site;
        private final String service;
        private final Map<String, Holder> vats = new HashMap<>();

        /** For each vat, in the order of their first attempts. */
        private final Map<String, Set<Integer>> ran = new HashMap<>();

        private boolean isOver;

        Storm(int seed) {
            this.seed = seed;
            dice = new SplittableRandom(seed);
            site = new Site(
                    World.plan().seed(seed).nodesPerRegion(1).replicas(1).start());
            service = site.nameInShard(dice.nextInt(3));
            Client client = site.client;
            client.await(client.frontDesk()
                    .createService(service, ServicePolicy.DEFAULT, Optional.of(dice.nextBoolean() ? "east" : "south")));
            serve(client);
            for (String vat : VATS) {
                vats.put(
                        vat,
                        client.await(client.create(
                                vat, Holder.class, Blueprint.of(Holding.class).onKernel(dice.nextInt(3)))));
            }
            for (int count = 0; count < REFERENCES; count++) {
                for (String vat : VATS) {
                    Lane lane = client.await(client.lookup(service, Lane.class));
                    client.await(vats.get(vat).take(lane));
                    client.release(lane);
                }
                site.move(service, dice.nextInt(3));
            }
            site.restart(1);
            act();
            site.world.run(Duration.ofMillis(dice.nextInt(2000)));
        }

        private void act() {
            if (!isOver) {
                String vat = VATS.get(dice.nextInt(VATS.size()));
                var _ = dice.nextInt(8) == 0
                        ? site.startMove(dice.nextBoolean() ? service : vat, dice.nextInt(3))
                        : vats.get(vat).call(dice.nextInt(60), dice.nextInt(3) == 0, dice.nextInt(12) == 0);
                site.world.after(Duration.ofMillis(dice.nextInt(40)), this::act);
            }
        }

        private void serve(Client client) {
            client.serve(service, Lane.class, (vat, number, _) -> {
                ran.computeIfAbsent(vat, _ -> new LinkedHashSet<>()).add(number);
                return Promise.done();
            });
        }

        /** Has each surviving vat call on all its references, and returns how many calls each has made. */
        Map<String, Integer> finish(World world) {
            Client client =
                    world.clientProcess("checker", "east", options -> options).client();
            serve(client);
            world.run(Duration.ofSeconds(10));
            Map<String, Integer> calls = new HashMap<>();
            for (String vat : VATS) {
                if (world.await(client.future(client.lookup(vat, Holder.class)).handle((found, _) -> found != null))) {
                    Holder holder = client.lookup(vat, Holder.class);
                    for (int reference = 0; reference < REFERENCES; reference++) {
                        calls.put(vat, client.await(holder.call(reference, false, false)));
                    }
                }
            }
            world.run(Duration.ofMinutes(3));
            calls.keySet()
                    .forEach(vat -> assertThat(client.await(
                                    client.lookup(vat, Holder.class).unanswered()))
                            .as("seed %d, calls of %s that have no answer", seed, vat)
                            .isZero());
            return calls;
        }
    }
}
