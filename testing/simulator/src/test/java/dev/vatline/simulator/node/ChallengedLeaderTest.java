package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.RunAheadTest.Station;
import dev.vatline.simulator.node.RunAheadTest.Stop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The map's challenge comes at every moment of a kernel's batches, while that kernel runs ahead on its neighbour's. */
class ChallengedLeaderTest {
    private static final int SENDER = 3;
    private static final int CHALLENGED = 4;
    private static final int CALLS = 500;

    private record Receipt(Host from, Host to, long term) {}

    private final World world = World.plan()
            .spreadReplicas()
            .turnTimes(_ -> Duration.ofNanos(900_000))
            .tuning(Tuning.DEFAULT.withRunningAhead(true).withSyncGapMillis(20))
            .start();
    private final Client client = world.client("east");
    private final List<Receipt> receipts = new ArrayList<>();
    private final List<Long> answeredChallenges = new ArrayList<>();

    @Test
    void aLeaderThatIsChallengedInTheMiddleOfABatchAnswersAndGoesOn() {
        Station sender = create(SENDER);
        Station challenged = create(CHALLENGED);
        world.network().tap(this::watch);
        SimulatedNode leader = world.leaderOf(CHALLENGED);
        leader.crash();
        leader.restart();
        world.run(Duration.ofSeconds(30));
        client.await(sender.visit(List.of(challenged)));
        Receipt receipt = receipts.getLast();
        assertThat(receipt.to).isEqualTo(world.leaderOf(CHALLENGED).host());

        List<CompletableFuture<Integer>> answers = new ArrayList<>();
        for (long call = 1; call <= CALLS; call++) {
            answers.add(client.future(sender.haveWritten(challenged, 100)));
            var challenge = new PeerMessage.Witnessed(CHALLENGED, receipt.term, Optional.of(call));
            world.network().inject(receipt.from, receipt.to, challenge.encode());
            world.run(Duration.ofMillis(1));
        }

        assertThat(answers.stream().map(world::await))
                .containsExactlyElementsOf(
                        IntStream.rangeClosed(2, CALLS + 1).boxed().toList());
        world.settle();
        assertThat(answeredChallenges).contains((long) CALLS);
        assertThat(receipts.getLast()).isEqualTo(receipt);
    }

    private void watch(Host from, Host to, byte[] packet) {
        if (!world.nodes().stream().map(SimulatedNode::host).toList().containsAll(List.of(from, to))) {
            return;
        }
        switch (PeerMessage.decode(packet)) {
            case PeerMessage.Witnessed receipt
            when receipt.group() == CHALLENGED -> receipts.add(new Receipt(from, to, receipt.term()));
            case PeerMessage.Testified testimony -> testimony.inReplyTo().ifPresent(answeredChallenges::add);
            default -> {}
        }
    }

    private Station create(int kernel) {
        return client.await(client.create(
                "station-" + kernel, Station.class, Blueprint.of(Stop.class).onKernel(kernel)));
    }
}
