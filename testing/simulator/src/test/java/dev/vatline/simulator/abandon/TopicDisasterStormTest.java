package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Event;
import dev.vatline.api.Promise;
import dev.vatline.api.Recorded;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.values.topic.Story;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Vats emit, are recorded and move, until their cluster abandons a kernel, retires one, or is restored. */
class TopicDisasterStormTest {
    interface Counter extends Remote {
        @Recorded(key = Recorded.FIRST_ARGUMENT)
        Promise<Long> count(String story, String topic);
    }

    static final class Tally extends Durable<Void> implements Counter {
        private long count;

        @Override
        public Promise<Long> count(String story, String topic) {
            emit(topic, ++count);
            return Promise.of(count);
        }
    }

    private static final int FIRST_SEED = Integer.getInteger("storm.seed", 1);
    private static final int SEEDS = Integer.getInteger("storm.runs", 8);
    private static final List<String> VATS = List.of("a", "b", "c", "d");

    @TempDir
    Path folder;

    @Test
    void survivorsLoseNoEntryWhenAKernelIsAbandoned() {
        for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
            Storm storm = new Storm(seed);
            storm.isOver = true;
            storm.site.abandonTheSouth();
            storm.site.tools.start().run(true);
            storm.check(storm.site.world, false);
        }
    }

    @Test
    void noEntryIsLostWhenAKernelRetires() {
        for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
            Storm storm = new Storm(seed);
            storm.site.amend(new MetadataChange.Retire(List.of(2), "east"));
            storm.site.world.run(Duration.ofSeconds(2));
            storm.isOver = true;
            storm.check(storm.site.world, true);
        }
    }

    @Test
    void aRestoredClusterHasEveryEntryOfItsVats() {
        for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
            Storm storm = new Storm(seed);
            storm.site.world.after(Duration.ofMillis(storm.dice.nextInt(1000)), () -> storm.isOver = true);
            var backup = Backups.take(storm.site.world, folder.resolve("backup-" + seed));
            storm.check(
                    World.plan()
                            .seed(-seed)
                            .nodesPerRegion(1)
                            .replicas(1)
                            .startingAt(storm.site.world.now())
                            .restoring(backup)
                            .start(),
                    true);
        }
    }

    /** One subscriber reads all the time, and the other only at the end. The stories' shard is never lost. */
    private static final class Storm {
        private final int seed;
        private final SplittableRandom dice;
        private final Site site;
        private final String topic;
        private final String story;
        private final Map<String, Counter> vats = new HashMap<>();
        private final Map<String, Map<UUID, Event<Long>>> heard = new HashMap<>();
        private boolean isOver;

        Storm(int seed) {
            this.seed = seed;
            dice = new SplittableRandom(seed);
            site = new Site(
                    World.plan().seed(seed).nodesPerRegion(1).replicas(1).start());
            topic = site.nameInShard(dice.nextInt(3));
            story = site.nameInShard(dice.nextInt(2));
            Client client = site.client;
            for (String subscriber : List.of("quick", "absent")) {
                client.await(client.frontDesk()
                        .createService(
                                subscriber, ServicePolicy.DEFAULT, Optional.of(dice.nextBoolean() ? "east" : "west")));
                site.world.subscribe(topic, subscriber);
            }
            read(client, "quick");
            for (String vat : VATS) {
                vats.put(
                        vat,
                        client.await(client.create(
                                vat, Counter.class, Blueprint.of(Tally.class).onKernel(dice.nextInt(3)))));
            }
            act();
            site.world.run(Duration.ofMillis(dice.nextInt(4000)));
        }

        private void act() {
            if (!isOver) {
                String vat = VATS.get(dice.nextInt(VATS.size()));
                var _ = dice.nextInt(3) == 0
                        ? site.startMove(vat, dice.nextInt(3))
                        : vats.get(vat).count(story, topic);
                site.world.after(Duration.ofMillis(dice.nextInt(80)), this::act);
            }
        }

        private void read(Client client, String subscriber) {
            var firsts = heard.computeIfAbsent(subscriber, _ -> new LinkedHashMap<>());
            var _ = client.subscribe(
                    subscriber, Long.class, events -> events.forEach(event -> firsts.putIfAbsent(event.id(), event)));
        }

        void check(World world, boolean allSurvive) {
            world.settle();
            Client client =
                    world.clientProcess("checker", "east", options -> options).client();
            Map<String, Long> counts = new HashMap<>();
            for (String vat : VATS) {
                if (allSurvive
                        || world.await(
                                client.future(client.lookup(vat, Counter.class)).handle((found, _) -> found != null))) {
                    counts.put(
                            vat, client.await(client.lookup(vat, Counter.class).count(story, topic)));
                }
            }
            read(client, "quick");
            read(client, "absent");
            world.run(Duration.ofMinutes(1));
            List<Story.Turn> turns = client.await(client.frontDesk().history(story, Optional.empty()))
                    .turns();
            counts.forEach((vat, count) -> {
                List<Long> all = LongStream.rangeClosed(1, count).boxed().toList();
                String what = "seed %d, vat %s".formatted(seed, vat);
                assertThat(items("absent", vat)).as(what).isEqualTo(all);
                if (world.equals(site.world)) {
                    assertThat(items("quick", vat)).as(what).isEqualTo(all);
                } else {
                    // The old cluster may also have given it entries that the backup lacks.
                    assertThat(heard.get("quick").keySet())
                            .as(what)
                            .containsAll(heard.get("absent").keySet());
                }
                assertThat(turns.stream().filter(turn -> turn.vat().equals(vat)).map(Story.Turn::result))
                        .as(what)
                        .containsExactlyInAnyOrderElementsOf(all);
            });
            assertThat(world.kernelIds().stream()
                            .filter(kernel -> !world.map().isAbandoned(kernel))
                            .flatMap(kernel -> world.kernel(kernel).workload(1).lags().orElse(List.of()).stream()))
                    .as("seed %d", seed)
                    .allMatch(lag -> lag.entries() == 0);
        }

        private List<Long> items(String subscriber, String vat) {
            return heard.getOrDefault(subscriber, Map.of()).values().stream()
                    .filter(event -> event.vat().equals(vat))
                    .map(Event::item)
                    .toList();
        }
    }
}
