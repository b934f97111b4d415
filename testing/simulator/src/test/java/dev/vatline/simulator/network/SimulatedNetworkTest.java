package dev.vatline.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.platform.Connection;
import dev.vatline.platform.Peer;
import dev.vatline.simulator.machine.SimulatedProcess;
import dev.vatline.simulator.machine.Timeline;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The faults that other tests rely on really happen. */
class SimulatedNetworkTest {
    private static final byte EXPENDABLE = 1;

    private final Timeline timeline = new Timeline();
    private final SimulatedNetwork network = new SimulatedNetwork(
            timeline,
            new SplittableRandom(1),
            new Delays(Duration.ofMillis(1), Duration.ofMillis(40), 2),
            packet -> packet[1] == EXPENDABLE);
    private final Host east = network.addHost("east", "east", new Peer.Client());
    private final Host west = network.addHost("west", "west", new Peer.Node("west"));
    private final Ear atEast = new Ear();
    private final Ear atWest = new Ear();
    private Connection connection;

    private final class Ear implements Connection.Listener {
        final List<Integer> packets = new ArrayList<>();
        final List<String> closes = new ArrayList<>();
        long lastMillis;

        @Override
        public void received(Connection from, byte[] packet) {
            packets.add((int) packet[0]);
            lastMillis = timeline.nowNanos() / 1_000_000;
        }

        @Override
        public void closed(Connection from, String reason) {
            closes.add(reason);
        }
    }

    @BeforeEach
    void connect() {
        west.listen(Host.addressOf("west"), new SimulatedProcess(timeline, 0).newLoop(), _ -> atWest);
        connection = east.dial(Host.addressOf("west"), new SimulatedProcess(timeline, 0).newLoop(), atEast);
    }

    @Test
    void theFirstPacketWaitsForTheHandshakeAndLaterOnesTakeOneDelay() {
        send(1);
        runSeconds(1);
        assertThat(atWest.lastMillis).isEqualTo(200);
        send(2);
        runSeconds(1);
        assertThat(atWest.lastMillis).isEqualTo(1_040);
    }

    @Test
    void aResetLosesWhatWasInFlightAndTellsBothEndsOnce() {
        runSeconds(1);
        send(1);
        network.reset(east, west);
        runSeconds(60);

        assertThat(atWest.packets).isEmpty();
        assertThat(atWest.closes).hasSize(1);
        assertThat(atEast.closes).hasSize(1);
    }

    @Test
    void aShortPartitionOnlyDelaysAndALongOneEndsTheConnection() {
        runSeconds(1);
        Cut cut = network.partition(List.of(east), List.of(west));
        send(1);
        runSeconds(5);
        assertThat(atWest.packets).isEmpty();
        assertThat(connection.backlogBytes()).isEqualTo(2);
        cut.mend();
        runSeconds(1);

        network.block(List.of(east), List.of(west));
        send(2);
        runSeconds(100);
        network.heal();
        runSeconds(1);

        assertThat(atWest.packets).containsExactly(1);
        assertThat(atEast.closes).containsExactly("the connection timed out");
    }

    @Test
    void aFrozenRouteKeepsEverythingForHours() {
        Cut cut = network.freeze(east, west);
        send(1);
        send(2);
        runSeconds(10_000);
        assertThat(atWest.packets).isEmpty();
        cut.mend();
        runSeconds(1);

        assertThat(atWest.packets).containsExactly(1, 2);
        assertThat(atEast.closes).isEmpty();
    }

    @Test
    void aMachineThatLosesPowerSaysNothingUntilItIsBack() {
        runSeconds(1);
        west.powerOff();
        send(1);
        runSeconds(2);
        assertThat(atEast.closes).isEmpty();
        west.powerOn();
        runSeconds(1);

        assertThat(atEast.closes).containsExactly("the connection was reset");
    }

    @Test
    void aNewProcessHearsNothingFromOneThatDiedBeforeItBegan() {
        send(1);
        east.processDied();
        west.processDied();
        west.listen(Host.addressOf("west"), new SimulatedProcess(timeline, 0).newLoop(), _ -> atWest);
        runSeconds(1);

        assertThat(atWest.packets).isEmpty();
    }

    @Test
    void badWeatherKeepsOrdinaryPacketsInOrder() {
        network.setWeather(new Weather(Duration.ofMillis(30), 0.2, 0.2, 0.2));
        List<Integer> sent = IntStream.range(0, 100).boxed().toList();
        sent.forEach(this::send);
        runSeconds(5);

        assertThat(atWest.packets).isEqualTo(sent);
    }

    @Test
    void badWeatherLosesDuplicatesAndReordersExpendablePackets() {
        network.setWeather(new Weather(Duration.ZERO, 0.2, 0.2, 0.2));
        IntStream.range(0, 100).forEach(number -> connection.send(new byte[] {(byte) number, EXPENDABLE}));
        runSeconds(5);

        List<Integer> distinct = atWest.packets.stream().distinct().toList();
        assertThat(distinct).hasSizeBetween(60, 99).hasSizeLessThan(atWest.packets.size());
        assertThat(distinct).isNotEqualTo(distinct.stream().sorted().toList());
    }

    private void send(int number) {
        connection.send(new byte[] {(byte) number, 0});
    }

    private void runSeconds(long seconds) {
        timeline.runUntil(timeline.nowNanos() + Duration.ofSeconds(seconds).toNanos());
    }
}
