package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.platform.wire.ToNode;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.wire.session.FromClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The newest process wins a named session, whichever reaches the cluster last. */
class TakeOverTest extends ClientTestBase {
    private static final Duration LATE = Duration.ofSeconds(10);

    @Test
    void aProcessThatWasCutOffAtItsStartDoesNotTakeTheSessionFromALaterOne() {
        SimulatedClient older = teller("older");
        var cut = cutOff(older);
        world.run(Duration.ofSeconds(5));
        Client newer = teller("newer").client();
        desk(newer, "first", WEST);

        cut.mend();
        world.run(Duration.ofSeconds(20));

        assertThat(newer.ended()).isNotDone();
        assertThat(world.await(older.client().ended())).hasMessageContaining("taken the session over");
        desk(newer, "second", WEST);
    }

    @Test
    void aLaterProcessWinsHoweverSlowItsStart() {
        Client older = teller("older").client();
        desk(older, "first", WEST);
        SimulatedClient newer = teller("newer");
        var cut = cutOff(newer);
        world.run(Duration.ofSeconds(5));
        world.leaderOf(older.kernel()).crash();
        world.run(Duration.ofSeconds(10));

        cut.mend();

        desk(newer.client(), "second", WEST);
        assertThat(world.await(older.ended())).hasMessageContaining("taken the session over");
    }

    @Test
    void anEarlierProcessDoesNotWinByReachingANewLeaderFirst() {
        SimulatedClient older = teller("older");
        var olderCut = cutOff(older);
        world.run(Duration.ofSeconds(5));
        SimulatedClient newer = teller("newer");
        desk(newer.client(), "first", WEST);
        var newerCut = cutOff(newer);
        world.leaderOf(newer.client().kernel()).crash();

        olderCut.mend();
        world.run(Duration.ofSeconds(15));
        newerCut.mend();
        world.run(Duration.ofSeconds(15));

        assertThat(newer.client().ended()).isNotDone();
    }

    @Test
    void anEarlierProcessDoesNotWinByAnAttachThatTheNetworkDeliversLate() {
        SimulatedClient older = teller("older");
        delayAttachOf(older);
        world.run(Duration.ofSeconds(2));
        Client newer = teller("newer").client();
        desk(newer, "second", WEST);

        world.run(Duration.ofSeconds(20));

        assertThat(newer.ended()).isNotDone();
        assertThat(world.await(older.client().ended())).hasMessageContaining("taken the session over");
    }

    @Test
    void aLaterProcessWinsThoughItsAttachIsLate() {
        Client older = teller("older").client();
        desk(older, "first", WEST);
        SimulatedClient newer = teller("newer");
        delayAttachOf(newer);

        desk(newer.client(), "second", WEST);
        world.run(LATE.multipliedBy(2));

        assertThat(world.await(older.ended())).hasMessageContaining("taken the session over");
        assertThat(newer.client().ended()).isNotDone();
    }

    @Test
    void aLateAttachDoesNotShutOutAProcessThatBeganMeanwhile() {
        SimulatedClient older = teller("older");
        delayAttachOf(older);
        world.run(Duration.ofSeconds(2));
        SimulatedClient newer = teller("newer");
        var cut = cutOff(newer);
        older.client().abort();
        world.run(LATE);

        cut.mend();

        desk(newer.client(), "first", WEST);
    }

    @Test
    void aClientThatIsCutOffJustAsItOpensKeepsASession() {
        SimulatedClient process = world.clientProcess("unnamed", "east");
        process.client().kernel();
        var cut = cutOff(process);
        world.run(Duration.ofMinutes(2));

        cut.mend();
        world.run(Duration.ofSeconds(30));

        assertThat(process.client().ended()).isNotDone();
    }

    @Test
    void whatAClientSendsWhileItIsCutOffRunsOnceEvenUnderAnotherLeader() {
        Client other = world.client("west");
        Desk desk = desk(other, "desk", WEST);
        SimulatedClient process = world.clientProcess("unnamed", "east");
        Client client = process.client();
        int kernel = client.kernel();
        var cut = cutOff(process);
        var noted = client.lookup("desk", Desk.class).note(1);
        world.run(Duration.ofMinutes(1));
        Client neighbour = world.clientProcess("neighbour", "east", options -> options.onKernel(kernel))
                .client();
        Desk kept = neighbour.lookup("desk", Desk.class);
        neighbour.await(kept.note(2));
        world.leaderOf(kernel).crash();
        world.run(Duration.ofMinutes(1));
        cut.mend();

        assertThat(client.await(noted)).isEqualTo(2);
        assertThat(other.await(desk.notes())).containsExactly(2L, 1L);
    }

    @Test
    void anUnnamedSessionWhoseClientIsCutOffExpires() {
        SimulatedClient process = world.clientProcess("unnamed", "east");
        process.client().kernel();
        var cut = cutOff(process);
        world.run(Duration.ofMinutes(11));
        cut.mend();

        assertThat(world.await(process.client().ended())).hasMessageContaining("expired");
    }

    @Test
    void aProcessWhoseClaimHasExpiredDoesNotOpenASecondSession() {
        SimulatedClient older = teller("older");
        List<Cut> cuts = new ArrayList<>();
        world.network().tap((from, _, packet) -> {
            if (from == older.host() && cuts.isEmpty() && isNamedAttach(packet)) {
                cuts.add(cutOff(older));
            }
        });
        world.runUntil(() -> !cuts.isEmpty());
        world.run(Duration.ofSeconds(5));
        world.skip(Duration.ofDays(8));
        Client newer = world.clientProcess("newer", "west", options -> options.named("teller"))
                .client();
        assertThat(newer.kernel()).isBetween(WEST, SOUTH - 1);

        cuts.getFirst().mend();
        world.run(Duration.ofSeconds(30));

        assertThat(List.of(older.client(), newer))
                .filteredOn(client -> !client.ended().isDone())
                .hasSize(1);
    }

    /** Runs until a process attaches to the named session. That, and all that it sends for three seconds, is late. */
    private void delayAttachOf(SimulatedClient process) {
        List<Host> slowed = new ArrayList<>();
        SimulatedNetwork network = world.network();
        network.tap((from, to, packet) -> {
            if (from == process.host() && slowed.isEmpty() && isNamedAttach(packet)) {
                slowed.addAll(world.nodes().stream().map(SimulatedNode::host).toList());
                Duration usual = Duration.ofNanos(network.delayNanos(from, to));
                slowed.forEach(node -> network.setDelay(from, node, LATE));
                world.after(Duration.ofSeconds(3), () -> slowed.forEach(node -> network.setDelay(from, node, usual)));
            }
        });
        world.runUntil(() -> !slowed.isEmpty());
    }

    private static boolean isNamedAttach(byte[] packet) {
        return ToNode.decode(packet) instanceof ToNode.Packet(byte[] bytes)
                && FromClient.decode(bytes).getFirst() instanceof FromClient.Attach attach
                && attach.lasting();
    }

    private Cut cutOff(SimulatedClient process) {
        return world.network()
                .partition(
                        List.of(process.host()),
                        world.nodes().stream().map(SimulatedNode::host).toList());
    }

    private SimulatedClient teller(String name) {
        return world.clientProcess(name, "east", options -> options.named("teller"));
    }
}
