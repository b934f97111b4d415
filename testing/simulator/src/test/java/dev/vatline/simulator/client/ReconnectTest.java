package dev.vatline.simulator.client;

import static dev.vatline.api.Failure.Certainty.NOT_RUN;
import static dev.vatline.api.Failure.Certainty.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.platform.Address;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Dialer;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReconnectTest extends ClientTestBase {
    private final SimulatedClient process =
            world.clientProcess("client", "east", options -> options.withUnsavedBytes(1 << 20));
    private final Client client = process.client();
    private final Desk desk = desk(client, "desk", WEST);

    @Test
    void aResetConnectionIsBackAtOnce() {
        assertThat(millisLostTo(leader -> world.network().reset(process.host(), leader.host())))
                .isLessThan(50);
    }

    @Test
    void aCrashedLeaderCostsAboutASecond() {
        assertThat(millisLostTo(SimulatedNode::crash)).isLessThan(1500);
    }

    @Test
    void aSessionGoesStraightToTheLeaderThatAnotherOfItsDialerHasFound() {
        List<Address> dialled = new ArrayList<>();
        Dialer dialer = (address, loop, listener) -> {
            dialled.add(address);
            return process.host().dial(address, loop, listener);
        };
        Address seed = Host.addressOf(world.nodesIn("west").getFirst().name());
        var options = ClientOptions.of(List.of(seed), null, World.TOKEN).onKernel(0);
        world.leaderOf(0).crash();
        for (int session = 0; session < 2; session++) {
            dialled.clear();
            Client next = Client.open(options, process.loop(), dialer, world.random(), world::runUntil);
            var _ = next.await(next.lookup("desk", Desk.class));
        }

        assertThat(dialled)
                .containsExactly(seed, Host.addressOf(world.leaderOf(0).name()));
    }

    @Test
    void aSilentLeaderCostsAboutASecond() {
        assertThat(millisLostTo(SimulatedNode::pause)).isLessThan(1500);
    }

    @Test
    void idleClientsOfACrowdedNodePingLessAndASilentLeaderStillCostsAboutASecond() {
        Stream.generate(() -> world.clientProcess(
                        "idle " + world.hosts().size(), "east", options -> options.onKernel(client.kernel())))
                .limit(450)
                .forEach(idle -> idle.client().awaitSaved());
        world.run(Duration.ofSeconds(2));
        long packetsBefore = process.host().packetsSent();
        world.run(Duration.ofSeconds(9));

        assertThat(process.host().packetsSent() - packetsBefore).isBetween(8L, 12L);
        assertThat(millisLostTo(SimulatedNode::pause)).isLessThan(1500);
    }

    @Test
    void aClientWithACallReconnectsBeforeAnIdleCrowd() {
        List<SimulatedClient> crowd = Stream.generate(() -> world.clientProcess(
                        "idle " + world.hosts().size(), "east", options -> options.onKernel(client.kernel())))
                .limit(450)
                .toList();
        crowd.forEach(idle -> idle.client().awaitSaved());
        world.run(Duration.ofSeconds(2));
        LongSupplier packets = () ->
                crowd.stream().mapToLong(idle -> idle.host().packetsSent()).sum();

        long before = packets.getAsLong();
        assertThat(millisLostTo(SimulatedNode::crash)).isLessThan(200);
        assertThat(packets.getAsLong() - before)
                .as("each has only closed its connection")
                .isLessThanOrEqualTo(crowd.size());
        world.run(Duration.ofSeconds(1));
        assertThat(packets.getAsLong() - before).isGreaterThan(3L * crowd.size());
    }

    @Test
    void anAttachFromAnAbandonedConnectionDoesNotStrandTheLiveOne() {
        AtomicBoolean first = new AtomicBoolean(true);
        Dialer dialer = (address, loop, listener) -> first.getAndSet(false)
                ? new Stalled(address, listener)
                : process.host().dial(address, loop, listener);
        var options = ClientOptions.of(List.of(client.clusterMap().node(0).address()), null, World.TOKEN);
        Client late = Client.open(options.onKernel(0), process.loop(), dialer, world.random(), world::runUntil);
        Desk same = late.lookup("desk", Desk.class);
        Promise<Long> pending = same.pending();
        late.awaitSaved();
        world.run(Stalled.DELAY.multipliedBy(2));

        var _ = desk.decide(5);

        assertThat(late.await(pending)).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void faultsLoseRepeatAndReorderNothingInEitherDirection(long seed) {
        World stormy = World.plan().seed(seed).start();
        Client caller = stormy.client("east");
        Desk target = desk(caller, "desk", WEST);
        List<Long> heard = new ArrayList<>();
        caller.await(target.listen(number -> {
            heard.add(number);
            return Promise.of(number);
        }));
        stormy.injectFaults(EnumSet.allOf(Fault.class), Duration.ofMillis(500));

        List<Promise<Long>> answers = new ArrayList<>();
        for (long number : upTo(400)) {
            target.tell(number);
            answers.add(target.announce(number));
            stormy.run(Duration.ofMillis(50));
        }
        stormy.heal();

        assertThat(answers.stream().map(caller::await)).isEqualTo(upTo(400));
        assertThat(heard).isEqualTo(upTo(400));
        assertThat(caller.await(target.notes())).isEqualTo(upTo(400));
        stormy.assertTablesEmpty();
    }

    @Test
    void aCallerIsSlowedWhileNothingIsSavedAndLosesNothing() {
        Cut cut = cutOff();
        world.after(Duration.ofSeconds(5), cut::mend);
        List<Promise<Integer>> weights = new ArrayList<>();

        assertThat(millisFor(() -> upTo(10).forEach(_ -> weights.add(desk.weigh(new byte[100_000])))))
                .isZero();
        assertThat(millisFor(() -> upTo(10).forEach(_ -> weights.add(desk.weigh(new byte[100_000])))))
                .isGreaterThan(5000);
        assertThat(weights.stream().map(client::await)).hasSize(20).containsOnly(100_000);
    }

    @Test
    void whenTheSessionExpiresOutstandingResultsAreUnknownAndLaterCallsDoNotRun() {
        Promise<Long> outstanding = desk.pending();
        client.awaitSaved();
        Cut cut = cutOff();
        world.run(Duration.ofSeconds(90));
        world.skip(Duration.ofHours(1));
        cut.mend();

        assertFails(() -> client.await(outstanding), UNKNOWN, "SessionEnded");
        assertFails(() -> client.await(desk.note(1)), NOT_RUN, "SessionEnded");
        assertFails(() -> desk.tell(1), NOT_RUN, "SessionEnded");
    }

    @Test
    void closingWaitsUntilEverySendIsSaved() {
        world.after(Duration.ofSeconds(3), cutOff()::mend);
        desk.tell(0);
        client.close();

        Client other = world.client("west");
        world.settle();
        assertThat(other.await(other.lookup("desk", Desk.class).notes())).containsExactly(0L);
    }

    @Test
    void closingSaysSoWhenItCannotSave() {
        cutOff();
        desk.tell(0);

        assertFails(client::close, UNKNOWN, "NotSaved");
    }

    @Test
    void aNewSessionAvoidsAKernelThatIsDown() {
        world.nodesIn("south").getFirst().crash();
        for (int i = 0; i < 6; i++) {
            Client other = world.client("south");
            assertThat(other.await(other.lookup("desk", Desk.class).note(i))).isEqualTo(i + 1);
        }
    }

    /** Each try at the dead node takes seconds, and choosing a kernel again would begin with that node. */
    @ParameterizedTest
    @CsvSource({"1, 40, 12", "1, 100, 12", "1, 200, 12", "2, 100, 12", "2, 200, 30"})
    void aNewSessionFindsItsKernelPastADeadFirstChoice(int kernelsPerNode, int delayMillis, int seconds) {
        Duration delay = Duration.ofMillis(delayMillis);
        World spread = World.plan()
                .regions("east", "west", "south")
                .nodesPerRegion(1)
                .kernelsPerNode(kernelsPerNode)
                .spreadReplicas()
                .delays(Duration.ofMillis(1), delay)
                .start();
        spread.node("west-0").losePower();
        spread.run(Duration.ofSeconds(6));
        List<Address> all =
                Stream.of("west-0", "east-0", "south-0").map(Host::addressOf).toList();
        long startNanos = spread.nowNanos();

        spread.clientProcess(
                        "late",
                        "west",
                        _ -> ClientOptions.of(all, null, World.TOKEN).inRegion("west"))
                .client()
                .kernel();

        assertThat(Duration.ofNanos(spread.nowNanos() - startNanos)).isLessThan(Duration.ofSeconds(seconds));
    }

    @Test
    void wrongOptionsEndTheClientWithTheReason() {
        Client stranger = world.clientProcess("stranger", "east", options -> options.withToken("wrong"))
                .client();
        Client lost = world.clientProcess("lost", "east", options -> options.inRegion("north"))
                .client();

        assertThat(world.await(stranger.ended()).message()).contains("token");
        assertThat(world.await(lost.ended()).message()).contains("no region \"north\"");
    }

    /** A connection whose greeting gets through, and whose later packets and close take a long time. */
    private final class Stalled implements Connection, Connection.Listener {
        static final Duration DELAY = Duration.ofSeconds(5);

        private final Connection real;
        private final Listener listener;
        private boolean greeted;

        Stalled(Address address, Listener listener) {
            this.listener = listener;
            real = process.host().dial(address, process.loop(), this);
        }

        @Override
        public void send(byte[] packet) {
            world.after(greeted ? DELAY : Duration.ZERO, () -> real.send(packet));
            greeted = true;
        }

        @Override
        public long backlogBytes() {
            return 0;
        }

        @Override
        public void close() {
            world.after(DELAY, real::close);
        }

        @Override
        public void received(Connection connection, byte[] packet) {
            listener.received(this, packet);
        }

        @Override
        public void closed(Connection connection, String reason) {
            listener.closed(this, reason);
        }
    }

    private Cut cutOff() {
        return world.network()
                .partition(
                        List.of(process.host()),
                        world.nodes().stream().map(SimulatedNode::host).toList());
    }

    /** Breaks the session's leader while calls are in flight both ways, and returns how long the next save takes. */
    private double millisLostTo(Consumer<SimulatedNode> fault) {
        List<Promise<Integer>> counts = new ArrayList<>();
        for (long number : upTo(300)) {
            counts.add(desk.note(number));
            world.run(Duration.ofNanos(400_000));
        }
        fault.accept(world.leaderOf(client.kernel()));
        counts.add(desk.note(300));
        double millis = millisFor(client::awaitSaved);

        assertThat(counts.stream().map(count -> client.await(count) - 1L)).isEqualTo(upTo(301));
        assertThat(client.await(desk.notes())).isEqualTo(upTo(301));
        return millis;
    }
}
