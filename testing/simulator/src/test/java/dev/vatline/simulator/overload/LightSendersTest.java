package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.Census;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Operator;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A crowd offers a kernel more than it can take, and each payer sends too little for its own window to slow it. */
@Tag("long")
class LightSendersTest {
    private static final Duration SURGE = Duration.ofSeconds(16);

    /** Without a bound, the surge leaves sixteen seconds of work on the link. */
    private static final long MOST_FRAMES = 5L * Crowd.CAPACITY;

    @Test
    void theExcessStaysWithThePayersAndTheKernelKeepsItsRate() {
        Crowd crowd = new Crowd(1);
        int payments = crowd.offer(2, SURGE);
        crowd.world.run(SURGE);

        assertThat(crowd.world.census().unacknowledgedFrames()).isLessThan(MOST_FRAMES);
        assertThat(crowd.turns).isGreaterThan(SURGE.toSeconds() * Crowd.CAPACITY * 9 / 10);
        Operator operator = new Operator(crowd.world, "east");
        assertThat(operator.health().waitingWork())
                .anyMatch(line -> line.matches("vats are slowed.* s for kernel 1\\..*"));
        // An overload must not keep `status --wait` from letting a rolling restart go on.
        assertThat(operator.health().problems()).isEmpty();
        assertAllPaid(crowd, payments, SURGE.plusSeconds(2));
        assertThat(operator.health().waitingWork()).isEmpty();
        assertThat(operator.health().problems()).isEmpty();
    }

    @Test
    void aVatThatDoesNotUseTheLinkKeepsItsTimes() {
        Crowd crowd = new Crowd(1);
        Sink near = crowd.works.sinkOn(0);
        Crowd.Payer neighbour = crowd.payerOn(0, "neighbour");
        crowd.offer(2, SURGE);
        crowd.world.run(Duration.ofSeconds(4));

        neighbour.start(near, crowd.world.now(), Duration.ofMillis(10), 200);
        crowd.world.run(Duration.ofMillis(2_100));

        assertThat(crowd.works.client.await(near.taken())).isEqualTo(200);
    }

    @Test
    void noTimerWaitsForAKernelThatIsDown() {
        Crowd crowd = new Crowd(1);
        World world = crowd.world;
        int payments = crowd.offer(2, Duration.ofSeconds(5));
        world.run(Duration.ofSeconds(3));

        world.leaderOf(1).crash();
        world.run(Duration.ofSeconds(3));

        assertThat(crowd.payerTurns).isGreaterThanOrEqualTo((long) Crowd.PAYERS * (payments + 1));
    }

    @Test
    void slowedPayersGoOnAfterAMoveAndUnderANewLeader() {
        Crowd crowd = new Crowd(3);
        int payments = crowd.offer(2, Duration.ofSeconds(6));
        crowd.world.run(Duration.ofSeconds(4));

        var _ = crowd.works.client.frontDesk().move(Move.to("payer/7", 2, Move.Authority.FORCED));
        crowd.world.run(Duration.ofSeconds(1));
        crowd.world.leaderOf(0).crash();

        assertAllPaid(crowd, payments, Duration.ofSeconds(15));
    }

    @Test
    void theExcessStaysWithPayersThatPayThroughAgents() {
        Crowd crowd = new Crowd(1);
        crowd.addAgents(2);

        assertBoundedAtFullRate(crowd);
    }

    @Test
    void theExcessStaysWithPayersThatPayThroughThreeAgentsInARow() {
        Crowd crowd = new Crowd(1);
        crowd.addAgents(2);
        crowd.addAgents(0);
        crowd.addAgents(0);

        assertBoundedAtFullRate(crowd);
    }

    @Test
    void theExcessStaysWithPayersWhoseSmallCallsGetThroughTheLink() {
        Crowd crowd = new Crowd(World.plan().replicas(1), 0);
        crowd.addAgents(2);

        assertBoundedAtFullRate(crowd);
    }

    @Test
    void aVatThatCallsANeighbourOfSlowAgentsKeepsItsTimes() {
        Crowd crowd = new Crowd(1);
        crowd.addAgents(2);
        Sink beside = crowd.works.sinkOn(2);
        Crowd.Payer bystander = crowd.payerOn(0, "bystander");
        crowd.offer(2, SURGE);
        crowd.world.run(Duration.ofSeconds(5));

        bystander.start(beside, crowd.world.now(), Duration.ofMillis(10), 200);
        crowd.world.run(Duration.ofMillis(2_100));

        assertThat(crowd.works.client.await(beside.taken())).isEqualTo(200);
    }

    @Test
    void slowedPayersGoOnWhenTheirAgentsKernelHasANewLeader() {
        Crowd crowd = new Crowd(3);
        crowd.addAgents(2);
        int payments = crowd.offer(2, Duration.ofSeconds(6));
        crowd.world.run(Duration.ofSeconds(5));

        crowd.world.leaderOf(2).crash();

        assertAllPaid(crowd, payments, Duration.ofSeconds(15));
    }

    @Test
    @ExpectedToFail(value = "a client is slowed only to 64 KiB a second", withExceptions = AssertionError.class)
    void theExcessStaysWithLightClients() {
        Crowd crowd = new Crowd(World.plan().replicas(1), 0);
        List<Sink> accounts = IntStream.range(0, 20)
                .mapToObj(i -> crowd.world.client("east").lookup("account/" + i, Sink.class))
                .toList();

        for (int payment = 1; payment <= SURGE.toSeconds() * 100; payment++) {
            for (Sink account : accounts) {
                var _ = account.take(payment, new byte[0]);
            }
            crowd.world.run(Duration.ofMillis(10));
        }

        assertThat(crowd.world.census().heldFrames()).isLessThan(MOST_FRAMES);
    }

    private static void assertBoundedAtFullRate(Crowd crowd) {
        int payments = crowd.offer(2, SURGE);
        crowd.world.run(SURGE);

        Census census = crowd.world.census();
        assertThat(census.unacknowledgedFrames() + census.heldFrames()).isLessThan(MOST_FRAMES);
        assertThat(crowd.turns).isGreaterThan(SURGE.toSeconds() * Crowd.CAPACITY * 9 / 10);
        assertAllPaid(crowd, payments, SURGE.plusSeconds(2));
    }

    /** An account refuses a payment that is out of order, and a refusal undoes its count. */
    private static void assertAllPaid(Crowd crowd, int payments, Duration time) {
        crowd.world.run(time);
        assertThat(crowd.turns).isGreaterThanOrEqualTo((long) Crowd.PAYERS * payments);
        for (Sink account : crowd.accounts) {
            assertThat(crowd.works.client.await(account.taken())).isEqualTo(payments);
        }
    }
}
