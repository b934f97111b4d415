package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Caller;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.runtime.Callers;
import dev.vatline.simulator.Shards;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.FrontDesk.Intent;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the requests that can lead to a program that asks carry their caller, and all of those do. */
class CallerCostTest {
    private static final String HEAD = "package app; import dev.vatline.api.*; ";
    private static final String ASKS = HEAD + """
            interface Who extends Remote { @SavedAs("who") Promise<Caller> whoIsIt(); }
            class Vat extends Durable<Void> implements Who { public Promise<Caller> whoIsIt() { return Promise.of(caller()); } }""";

    /** It never names {@code Caller}, and inherits its method from an interface that is not remote. */
    private static final String RELAY = HEAD + """
            interface Plain { Promise<Object> OWN(); }
            interface Own extends Plain, Remote {}
            interface Next extends Remote { Promise<Object> NEXT(); }
            class Vat extends Durable<Void> implements Own {
              private final Next next;
              Vat(Next next) { this.next = next; }
              public Promise<Object> OWN() { return next.NEXT(); } }""";

    private static final String HOPS = HEAD + """
            interface Hop extends Remote { Promise<Void> link(Hop next); Hop hop(); Promise<Void> end(); }
            class Vat extends Durable<Void> implements Hop {
              private Hop next;
              public Promise<Void> link(Hop next) { this.next = next; return Promise.done(); }
              public Hop hop() { return next; }
              public Promise<Void> end() { return Promise.done(); } }""";

    interface Outer extends Remote {
        Promise<Caller> outer();
    }

    interface Asked extends Remote {
        Promise<Caller> get();
    }

    interface Hop extends Remote {
        Promise<Void> link(Hop next);

        Hop hop();

        Promise<Void> end();
    }

    @TempDir
    Path folder;

    private World world;
    private Client client;

    @ParameterizedTest
    @ValueSource(strings = {"asks inner outer", "outer inner asks", "outer asks inner", "inner asks outer"})
    void aCallerPassesThroughPlainProgramsInWhateverOrderTheyWereDeployed(String order) {
        start();
        deploy("hops", HOPS);
        for (String program : order.split(" ", -1)) {
            deploy(
                    program,
                    switch (program) {
                        case "asks" -> ASKS;
                        case "inner" -> RELAY.replace("OWN", "inner").replace("NEXT", "who");
                        default -> RELAY.replace("OWN", "outer").replace("NEXT", "inner");
                    });
        }
        Remote asks = client.create("a", Remote.class, Blueprint.of("app.Vat").fromProgram("asks"));
        Remote inner =
                client.create("i", Remote.class, Blueprint.of("app.Vat", asks).fromProgram("inner"));
        client.await(
                client.create("o", Outer.class, Blueprint.of("app.Vat", inner).fromProgram("outer")));
        String key = new UUID(-2, 1).toString();

        assertThat(client.await(
                        client.once(key, () -> client.lookup("o", Outer.class).outer())))
                .isEqualTo(new Caller("admin", Optional.of(key), false));
        assertThat(world.nodes().getFirst().metadata().callers().methods())
                .containsExactlyInAnyOrder("who", "inner", "outer");
    }

    @Test
    void aMethodThatAnInterfaceOfTheJdkDeclaresHasItsCaller() {
        start();
        deploy("asks", HEAD + """
                interface Who extends Remote, java.util.function.Supplier<Promise<Caller>> {}
                class Vat extends Durable<Void> implements Who { public Promise<Caller> get() { return Promise.of(caller()); } }""");

        Asked vat = client.await(
                client.create("a", Asked.class, Blueprint.of("app.Vat").fromProgram("asks")));

        assertThat(client.await(vat.get())).isEqualTo(new Caller("admin", Optional.empty(), true));
    }

    @Test
    void aKernelThatIsSilentAtTheReleaseMayHaveAnyMethod() {
        world = World.plan().regions("east", "west", "south").start();
        client = world.client("east");
        String program = IntStream.range(0, 100)
                .mapToObj(number -> "asks" + number)
                .filter(name -> world.leaderOf(Shards.numberOf(name, world))
                        .host()
                        .region()
                        .equals("east"))
                .findFirst()
                .orElseThrow();
        var _ = world.isolate("south");

        deploy(program, ASKS);

        assertThat(world.nodesIn("east").getFirst().metadata().callers().methods())
                .isEqualTo(Callers.ALL_METHODS);
    }

    @Test
    void aKeyedChainThatReachesNoProgramThatAsksHasNoMoreBytes() {
        long alone = bytesOfChains(_ -> {});
        long beside = bytesOfChains(_ -> deploy("asks", ASKS));
        long carried = bytesOfChains(World::carryCallers);

        assertThat(beside).isLessThan(alone * 101 / 100);
        assertThat(carried).isGreaterThan(alone * 104 / 100);
    }

    private long bytesOfChains(Consumer<World> setUp) {
        start();
        deploy("hops", HOPS);
        setUp.accept(world);
        List<Integer> kernels = world.kernelIds();
        List<Hop> ring = kernels.stream()
                .map(kernel -> client.await(client.create(
                        "hop-" + kernel,
                        Hop.class,
                        Blueprint.of("app.Vat").fromProgram("hops").onKernel(kernel))))
                .toList();
        IntStream.range(0, ring.size()).forEach(i -> client.await(ring.get(i).link(ring.get((i + 1) % ring.size()))));
        world.run(Duration.ofSeconds(5));

        long before = bytesSent();
        SplittableRandom dice = new SplittableRandom(1);
        List<Promise<Void>> results = new ArrayList<>();
        for (int chain = 0; chain < 1000; chain++) {
            String first = "hop-" + kernels.get(dice.nextInt(kernels.size()));
            results.add(client.once(new UUID(dice.nextLong(), dice.nextLong()).toString(), () -> {
                Hop next = client.lookup(first, Hop.class);
                for (int hop = 1; hop < 10; hop++) {
                    next = next.hop();
                }
                return next.end();
            }));
            world.run(Duration.ofNanos(500_000));
        }
        world.run(Duration.ofSeconds(2));
        assertThat(results).allMatch(Promise::succeeded);
        return bytesSent() - before;
    }

    private long bytesSent() {
        return world.nodes().stream().mapToLong(node -> node.host().bytesSent()).sum();
    }

    private void start() {
        world = World.plan().regions("east").start();
        client = world.client("east");
    }

    private void deploy(String program, String source) {
        client.await(
                client.frontDesk().deploy(program, SourceJars.compile(source, folder), Intent.DEPLOY, Optional.empty()),
                Duration.ofMinutes(2));
    }
}
