package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Directory;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryTest {
    interface Box extends Remote {
        Promise<Long> add(long amount);

        Box partner();

        Box spawn(String name);
    }

    static final class Counter extends Durable<Void> implements Box {
        private final Box partner;
        private long total;

        Counter() {
            this(0, null);
        }

        Counter(long first, Box partner) {
            if (first < 0) {
                throw new Refusal("negative");
            }
            this.total = first;
            this.partner = partner;
            if (partner != null) {
                partner.add(1);
            }
        }

        @Override
        public Promise<Long> add(long amount) {
            total += amount;
            return Promise.of(total);
        }

        @Override
        public Box partner() {
            return partner;
        }

        @Override
        public Box spawn(String name) {
            return directory()
                    .create(
                            name,
                            Box.class,
                            Blueprint.of(Counter.class, 7, this).beside(vatName()));
        }
    }

    private static final Blueprint EMPTY = Blueprint.of(Counter.class);

    private final World world = World.plan()
            .nodesPerRegion(1)
            .kernelsPerNode(2)
            .replicas(1)
            .instantDisks()
            .start();
    private final Client client = world.client("east");

    @AfterEach
    void nothingLeaks() {
        client.close();
        world.settle();
        world.assertTablesEmpty();
    }

    @Test
    void aVatIsPlacedWhereItsBlueprintSays() {
        client.create("a", Box.class, EMPTY.inRegion("south"));
        client.await(client.create("b", Box.class, EMPTY.beside("a")));
        client.await(client.create("c", Box.class, EMPTY.onKernel(3)));
        List<Directory.Entry> vats = client.await(client.list("", "", 10));
        assertThat(vats).extracting(Directory.Entry::name).containsExactly("a", "b", "c");
        assertThat(vats.get(0).region()).isEqualTo("south");
        assertThat(vats)
                .extracting(Directory.Entry::kernel)
                .endsWith(vats.get(0).kernel(), 3);
        assertFails(client.create("d", Box.class, EMPTY.inRegion("mars")), "NoSuchPlace");
        assertFails(client.create("d", Box.class, EMPTY.onKernel(6)), "NoSuchPlace");
        assertFails(client.create("d", Box.class, EMPTY.beside("nobody")), "NoSuchVat");
    }

    @Test
    void aConstructorsArgumentsCanBeReferencesThatDoNotExistYet() {
        Box first = client.create("first", Box.class, EMPTY.inRegion("west"));
        Box second = client.create(
                "second", Box.class, Blueprint.of(Counter.class, 5, first).inRegion("south"));
        assertThat(client.await(second.partner().add(10))).isEqualTo(11);
        assertThat(client.await(second.spawn("third").partner().add(0))).isEqualTo(6);
        assertThat(client.await(client.lookup("third", Box.class).add(0))).isEqualTo(7);
    }

    @Test
    void aNameIsTakenOnce() {
        Box first = client.create("a", Box.class, EMPTY);
        Box again = client.getOrCreate("a", Box.class, Blueprint.of(Counter.class, 99, null));
        assertFails(client.create("a", Box.class, EMPTY), "VatExists");
        assertThat(client.await(again)).isEqualTo(client.await(first));
        assertThat(client.await(again.add(1))).isEqualTo(1);
        assertFails(client.create("", Box.class, EMPTY), "BadName");
    }

    @Test
    void aFailedConstructionLeavesNoVatAndFreesTheName() {
        long vats = world.census().vats();
        assertFails(
                client.create(
                        "a", Box.class, Blueprint.of(Counter.class, -1, null).inRegion("west")),
                "Refusal");
        assertFails(client.create("a", Box.class, Blueprint.of("no.Such").inRegion("south")), "UnsupportedType");
        assertFails(client.create("a", Box.class, EMPTY.fromProgram("absent")), "NoSuchProgram");
        world.settle();
        assertThat(world.census().vats()).isEqualTo(vats);
        assertThat(client.await(client.create("a", Box.class, EMPTY).add(2))).isEqualTo(2);
    }

    @Test
    void endingAVatBreaksItsReferencesAndFreesItsName() {
        Box old = client.await(client.create("a", Box.class, Blueprint.of(Counter.class, 5, null)));
        client.await(client.end("a"));
        assertThatThrownBy(() -> client.await(old.add(1))).hasMessageContainingAll("ended", "not run");
        assertFails(client.lookup("a", Box.class), "NoSuchVat");
        assertFails(client.end("a"), "NoSuchVat");
        client.create("a", Box.class, EMPTY.inRegion("south"));
        client.await(client.end("a"));
        assertThat(client.await(client.create("a", Box.class, EMPTY).add(1))).isEqualTo(1);
    }

    @Test
    void aLookupAndTheCallsBehindItTakeOneRoundTrip() {
        for (int i = 0; i < 12; i++) {
            client.await(client.create("vat" + i, Box.class, EMPTY));
        }
        world.settle();
        for (int i = 0; i < 12; i++) {
            long startNanos = world.nowNanos();
            client.await(client.lookup("vat" + i, Box.class).add(1));
            assertThat(Duration.ofNanos(world.nowNanos() - startNanos)).isLessThan(Duration.ofMillis(85));
        }
    }

    @Test
    void aListIsInOrderAcrossShardsAndPages() {
        List<String> names =
                IntStream.range(0, 250).mapToObj(i -> "bank/" + i).sorted().toList();
        client.create("banker", Box.class, EMPTY);
        names.stream()
                .map(name -> client.create(name, Box.class, EMPTY))
                .toList()
                .forEach(client::await);
        List<String> listed = new ArrayList<>();
        for (int page = 0; page < 4; page++) {
            client.await(client.list("bank/", listed.isEmpty() ? "" : listed.getLast(), 100))
                    .forEach(vat -> listed.add(vat.name()));
        }
        assertThat(listed).isEqualTo(names);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void callsSentWithoutWaitingGiveWhatTheyWouldOneAtATime(long seed) {
        var random = new Random(seed);
        List<String> names = List.of("a", "b", "c", "d");
        Map<String, Long> totals = new TreeMap<>();
        List<Object> expected = new ArrayList<>();
        List<Promise<?>> results = new ArrayList<>();
        for (long first = 100; first < 250; first++) {
            String name = names.get(random.nextInt(names.size()));
            String neighbour = random.nextInt(3) == 0 ? names.get(random.nextInt(names.size())) : null;
            boolean isRefused = random.nextInt(4) == 0;
            boolean exists = totals.containsKey(name);
            Blueprint plain = Blueprint.of(Counter.class, isRefused ? -1 : first, null);
            Blueprint blueprint = neighbour == null ? plain.onKernel(random.nextInt(6)) : plain.beside(neighbour);
            switch (random.nextInt(6)) {
                case 0, 1 -> {
                    results.add(client.end(name));
                    expected.add(totals.remove(name) == null ? "NoSuchVat" : "done");
                }
                case 2 -> {
                    results.add(Promise.of(client.lookup(name, Box.class)));
                    expected.add(exists ? "done" : "NoSuchVat");
                }
                case 3 -> {
                    results.add(client.list("", "", 3));
                    expected.add(totals.keySet().stream().limit(3).toList());
                }
                default -> {
                    boolean mayExist = random.nextBoolean();
                    results.add(Promise.of(
                            mayExist
                                    ? client.getOrCreate(name, Box.class, blueprint)
                                    : client.create(name, Box.class, blueprint)));
                    if (exists) {
                        expected.add(mayExist ? "done" : "VatExists");
                    } else if (neighbour != null && !totals.containsKey(neighbour)) {
                        expected.add("NoSuchVat");
                    } else if (isRefused) {
                        expected.add("Refusal");
                    } else {
                        totals.put(name, first);
                        expected.add("done");
                    }
                }
            }
            world.run(Duration.ofMillis(random.nextInt(4) == 0 ? random.nextInt(200) : 0));
        }
        assertThat(results.stream().map(this::outcome).toList()).isEqualTo(expected);
        totals.forEach((name, total) ->
                assertThat(client.await(client.lookup(name, Box.class).add(0))).isEqualTo(total));
    }

    /** "Aa" and "BB" have one hash, so these names are all in one shard, which must be asked twice. */
    @Test
    void aListThatNeedsASecondRoundIsExactOrRefused() {
        List<String> names = IntStream.range(256, 512)
                .mapToObj(i -> Integer.toBinaryString(i).replace("0", "Aa").replace("1", "BB"))
                .toList();
        names.forEach(name -> client.create(name, Box.class, Blueprint.of(Counter.class)));
        assertThat(outcome(client.list("", "", 256))).isEqualTo(names);

        Promise<List<Directory.Entry>> overtaken = client.list("", "", 256);
        var _ = client.end(names.getLast());

        assertThat(outcome(overtaken)).isEqualTo("ListOvertaken");
    }

    @Test
    void aListOfNamesThatAreStillBeingEndedShowsNothingThatWasSentAfterIt() {
        for (int i = 0; i < 90; i++) {
            Blueprint blueprint = Blueprint.of(Counter.class, 1L, null).onKernel(i % 6);
            var _ = client.create("gone-" + i, Box.class, blueprint);
            var _ = client.end("gone-" + i);
        }
        Promise<List<Directory.Entry>> listed = client.list("", "", 1);
        var _ = client.create("later", Box.class, Blueprint.of(Counter.class, 1L, null));
        assertThat(client.await(listed)).isEmpty();
    }

    private Object outcome(Promise<?> result) {
        try {
            return client.await(result) instanceof List<?> vats
                    ? vats.stream().map(vat -> ((Directory.Entry) vat).name()).toList()
                    : "done";
        } catch (Failure failure) {
            return failure.type();
        }
    }

    private void assertFails(Remote result, String type) {
        Promise<?> promise = result instanceof Promise<?> plain ? plain : Promise.of(result);
        assertThatThrownBy(() -> client.await(promise))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.type()).isEqualTo(type));
    }
}
