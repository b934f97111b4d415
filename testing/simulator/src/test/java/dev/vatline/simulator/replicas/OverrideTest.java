package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.log.raft.LogEntry;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Packets;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import dev.vatline.simulator.node.Traffic.Tally;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The manual sends an operator to `vatline override` in each of these cases. An intact replica has every commit. */
class OverrideTest {
    private World world;
    private Client client;
    private Tally tally;
    private boolean isMoment;

    @Test
    void aRegionIsLostForGoodWhileAMoveGivesItTwoOfFourVoters() {
        start(World.plan().spreadReplicas().start());
        drainUntilVoters("south-0", 4);
        world.nodesIn("south").forEach(SimulatedNode::destroy);

        assertOverrideResumesService();
    }

    @Test
    void aNodeIsLostForGoodAndThenOneOfTheTwoThatRemain() {
        start(World.plan().regions("east").start());
        world.node("east-2").destroy();
        world.run(Duration.ofSeconds(10));
        world.node("east-1").destroy();
        world.run(Duration.ofSeconds(15));
        assertThat(override(OverrideConsent.TO_LOSS)).asString().contains("Refused", "needs most of the replicas");
        world.node("east-2").restart();
        world.run(Duration.ofSeconds(15));
        assertThat(override(OverrideConsent.NONE)).asString().contains("Refused", "--destroyed");
        assertThat(override(new OverrideConsent(List.of("east-1"), false)))
                .asString()
                .contains("Refused", "--destroyed");

        assertOverrideResumesService("east-1", "east-2");
    }

    /** By its own log, nothing can have committed without the one that returns. The map's replicas are as far behind. */
    @Test
    void aReplicaThatMissedAnOverrideDoesNotGoOnWhileALaterCopyMayBeOnlyAway() {
        start(World.plan().regions("east").start());
        world.node("east-2").crash();
        world.run(Duration.ofSeconds(10));
        world.node("east-1").crash();
        world.node("east-2").restart();
        assertOverrideResumesService();
        world.node("east-2").crash();
        world.node("east-0").destroy();
        List.of("east-0", "east-1").forEach(name -> world.node(name).restart());
        world.run(Duration.ofSeconds(15));

        assertThat(override(new OverrideConsent(List.of("east-0"), false)))
                .asString()
                .contains("Refused", "east-2 may have confirmed calls");

        world.node("east-2").restart();
        CompletableFuture<Long> answer = client.future(tally.count(3));
        world.run(Duration.ofMinutes(1));
        assertThat(answer).isCompletedWithValue(3L);
    }

    @Test
    void withOneReplicaTheDestinationOfAMoveIsLostForGood() {
        start(World.plan().regions("east").replicas(1).start());
        drainUntilVoters("east-0", 2);
        SimulatedNode destination =
                world.nodes().get(world.map().kernel(0).replicas().getFirst());
        destination.destroy();
        world.run(Duration.ofSeconds(15));
        assertThat(override(OverrideConsent.NONE)).asString().contains("Refused", "start its node on an empty folder");
        destination.restart();

        assertOverrideResumesService(destination.name());
    }

    /** The operator's node reaches both, so one command would let each go on alone. */
    @Test
    void anOverrideIsRefusedWhileTheLastTwoVotersAreOnlyCutOffFromEachOther() {
        List<SimulatedNode> holders = cutBetweenTheLastTwoVoters();
        world.run(Duration.ofSeconds(15));

        AdminReply reply = new Operator(world, "south").ask(new AdminRequest.OverrideGate(0));
        world.run(Duration.ofSeconds(10));
        assertThat(holders.subList(0, 2))
                .noneMatch(node ->
                        node.replicas().stream().anyMatch(replica -> replica.group() == 0 && replica.isServing()));
        assertThat(reply.toString())
                .contains("Refused", holders.get(0).name(), holders.get(1).name());

        holders.get(1).destroy();
        holders.get(2).restart();
        assertOverrideResumesService(holders.get(1).name(), holders.get(2).name());
    }

    /** The command takes two seconds, in which the replicas notice the cut. */
    @ParameterizedTest(name = "{0} ms")
    @ValueSource(ints = {1_500, 2_000, 2_500, 3_000, 3_500})
    void anOverrideDoesNotSplitTheLastTwoVotersIfTheirCutIsTooRecentToShow(int cutMillis) {
        List<SimulatedNode> holders = cutBetweenTheLastTwoVoters();
        world.run(Duration.ofMillis(cutMillis));

        new Operator(world, "south").ask(new AdminRequest.OverrideGate(0));
        world.run(Duration.ofSeconds(10));
        assertThat(holders.subList(0, 2))
                .noneMatch(node ->
                        node.replicas().stream().anyMatch(replica -> replica.group() == 0 && replica.isServing()));

        holders.get(1).destroy();
        holders.get(2).restart();
        assertOverrideResumesService(holders.get(1).name(), holders.get(2).name());
    }

    private List<SimulatedNode> cutBetweenTheLastTwoVoters() {
        start(World.plan().tuning(Tuning.DEFAULT.withoutDiversions()).start());
        List<SimulatedNode> holders = world.map().kernel(0).replicas().stream()
                .map(world.nodes()::get)
                .toList();
        holders.get(2).destroy();
        world.run(Duration.ofSeconds(6));
        world.network()
                .partition(
                        List.of(holders.get(0).host()), List.of(holders.get(1).host()));
        return holders;
    }

    private void start(World started) {
        world = started;
        client = world.clientProcess("caller", "east", options -> options.onKernel(0))
                .client();
        tally = client.await(Traffic.create(client, "tally", 0));
        client.await(tally.count(1));
    }

    private void drainUntilVoters(String node, int voters) {
        world.network()
                .tap((_, _, packet) -> isMoment |= PeerMessage.isDatagram(packet)
                        && PeerMessage.decode(packet) instanceof PeerMessage.Replication replication
                        && replication.group() == 0
                        && Packets.decode(replication.packet()) instanceof Message.Append append
                        && append.entries().stream()
                                .anyMatch(entry -> entry.kind() == LogEntry.Kind.MEMBERS
                                        && entry.members().voters().size() == voters));
        new Operator(world, "east").amend(new MetadataChange.Drain(node));
        world.runUntil(() -> isMoment);
    }

    private AdminReply override(OverrideConsent consent) {
        return new Operator(world, "east").ask(new AdminRequest.OverrideGate(0, consent));
    }

    private void assertOverrideResumesService(String... destroyed) {
        var consent = new OverrideConsent(List.of(destroyed), false);
        world.run(Duration.ofSeconds(15));
        new Operator(world, "east").ask(new AdminRequest.OverrideGate(ClusterMetadata.KEEPERS, consent));
        Object reply = override(consent);
        CompletableFuture<Long> answer = client.future(tally.count(2));
        world.run(Duration.ofMinutes(5));

        assertThat(answer)
                .as("a call after the override, which answered %s", reply)
                .isCompletedWithValue(2L);
    }
}
