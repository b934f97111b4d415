package dev.vatline.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.platform.HandshakeQueue;
import dev.vatline.platform.Precedence;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.Costs;
import dev.vatline.simulator.machine.Processor;
import dev.vatline.simulator.machine.SimulatedProcess;
import dev.vatline.simulator.machine.Timeline;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node that is busy is not taken for dead, and is given no more work for being busy. */
class ControlPathTest {
    private final Queue<Duration> nextTurns = new ArrayDeque<>();

    @Test
    void loopsThatAreBusyForSecondsCauseNoElection() {
        World world = withSlowTurns();
        Client client = world.client("east");
        List<Traffic.Tally> tallies = IntStream.range(0, 2)
                .mapToObj(kernel -> client.await(Traffic.create(client, "tally-" + kernel, kernel)))
                .toList();
        List<Client> callers = IntStream.range(0, 2)
                .mapToObj(kernel -> clientOf(world, "caller-" + kernel, kernel))
                .toList();
        List<Traffic.Tally> known = IntStream.range(0, tallies.size())
                .mapToObj(i -> callers.get(i).await(callers.get(i).lookup("tally-" + i, Traffic.Tally.class)))
                .toList();
        world.settle();
        List<Integer> terms = terms(world);

        // Kernel 2 then has a prompt leader, and two followers that are late.
        nextTurns.addAll(List.of(Duration.ofSeconds(3), Duration.ofSeconds(3)));
        var answers = known.stream().map(tally -> tally.count(1)).toList();
        world.run(Duration.ofSeconds(8));

        assertThat(nextTurns).isEmpty();
        assertThat(answers).allMatch(answer -> answer.get() == 1);
        assertThat(terms(world)).isEqualTo(terms);
    }

    @Test
    void aLoopThatIsStuckIsReplacedAfterAll() {
        World world = withSlowTurns();
        Client client = clientOf(world, "caller", 1);
        Traffic.Tally tally = client.await(Traffic.create(client, "tally", 0));
        world.settle();
        nextTurns.add(Duration.ofMinutes(5));

        assertThat(client.await(tally.count(1), Duration.ofSeconds(7))).isEqualTo(1);
    }

    @Test
    void aSlowNodeKeepsItsConnectionsAndACutOneDoesNot() {
        World world = World.plan().replicas(1).nodesPerRegion(1).start();
        Client client = clientOf(world, "caller", 0);
        Traffic.Tally tally = client.await(Traffic.create(client, "tally", 1));
        world.run(Duration.ofSeconds(2));
        List<PeerMessage> hellos = new ArrayList<>();
        world.network().tap((from, _, packet) -> {
            if (from.name().equals("east-0") && packet[0] == 0) {
                hellos.add(PeerMessage.decode(packet));
            }
        });

        world.node("west-0").pause();
        var first = tally.count(1);
        world.run(Duration.ofSeconds(20));
        world.heal();
        assertThat(client.await(first)).isEqualTo(1);
        assertThat(hellos).isEmpty();

        world.isolate("west");
        var second = tally.count(2);
        world.run(Duration.ofSeconds(8));
        world.heal();
        assertThat(client.await(second, Duration.ofSeconds(2))).isEqualTo(2);
        assertThat(hellos).isNotEmpty();
    }

    @Test
    void handshakesGoByPrecedenceThenNewestFirstAndTakeHalfACore() {
        Timeline timeline = new Timeline();
        Processor processor = new Processor(timeline, Costs.TWO_CORES);
        HandshakeQueue queue = new HandshakeQueue(
                new SimulatedProcess(timeline, 0).on(processor).newLoop(), processor.cores());
        List<String> started = new ArrayList<>();
        for (String each : List.of("CLIENT old", "NODE a", "CLIENT gone", "CLIENT new", "REPLICA b")) {
            var place = queue.add("one machine", Precedence.valueOf(each.substring(0, each.indexOf(' '))), () -> {
                started.add(each + " at " + timeline.nowNanos() / 1_000_000);
                processor.compute(3_000_000);
            });
            if (each.endsWith("gone")) {
                place.cancel();
            }
        }
        timeline.runUntil(1_000_000_000);

        assertThat(started).containsExactly("REPLICA b at 0", "NODE a at 6", "CLIENT new at 12", "CLIENT old at 18");
    }

    /** Each of 600 clients costs the handshakes of five. */
    @Test
    void aRestartedNodeRejoinsWithinFiveSecondsUnderAStormOfClients() {
        Costs usual = Costs.TWO_CORES;
        World world = World.plan()
                .regions("east")
                .costs(usual.withHandshakeNanos(5 * usual.handshakeNanos()))
                .start();
        List<Client> clients = IntStream.range(0, 600)
                .mapToObj(i -> clientOf(world, "client-" + i, 0))
                .toList();
        awaitAnswers(world, clients);
        SimulatedNode node = world.node("east-0");
        node.crash();
        world.run(Duration.ofSeconds(2));
        int termsBefore = terms(world).stream().mapToInt(term -> term).max().orElseThrow();
        node.restart();
        world.run(Duration.ofSeconds(5));

        assertThat(node.hasCaughtUp()).isTrue();
        awaitAnswers(world, clients);
        assertThat(terms(world)).as("one handover back, and no more").allMatch(term -> term <= termsBefore + 1);
    }

    private static void awaitAnswers(World world, List<Client> clients) {
        CompletableFuture<Void> all = CompletableFuture.allOf(clients.stream()
                .map(client -> client.future(client.list("none", "", 1)))
                .toArray(CompletableFuture<?>[]::new));
        assertThat(world.runUntil(all::isDone, Duration.ofSeconds(60))).isTrue();
        all.join();
    }

    private World withSlowTurns() {
        return World.plan()
                .regions("east")
                .turnTimes(_ -> Objects.requireNonNullElse(nextTurns.poll(), Duration.ZERO))
                .start();
    }

    private static Client clientOf(World world, String name, int kernel) {
        return world.clientProcess(name, "east", options -> options.onKernel(kernel))
                .client();
    }

    private static List<Integer> terms(World world) {
        return world.nodes().stream()
                .flatMap(node -> node.replicas().stream())
                .map(ReplicaReport::term)
                .toList();
    }
}
