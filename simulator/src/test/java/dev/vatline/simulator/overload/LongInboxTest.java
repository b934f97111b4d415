package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A slow vat in kernel 1 has more mail than the budget for grants. Ann, in kernel 2, sends to Bob beside it. */
class LongInboxTest {
    private static final int LONG_INBOX = 24_000;

    /** With only the least grants, 8 MB take about seven seconds. */
    private static final Duration PROMPTLY = Duration.ofSeconds(2);

    interface Party extends Remote {
        Promise<Void> take(byte[] bytes);

        Promise<Void> send(Party to, int calls, int bytes);

        void drip(Party to);
    }

    interface PartySteps {
        void dripAgain(Party to);
    }

    static final class Person extends Durable<PartySteps> implements Party, PartySteps {
        @Override
        public Promise<Void> take(byte[] bytes) {
            return Promise.done();
        }

        @Override
        public Promise<Void> send(Party to, int calls, int bytes) {
            IntStream.range(1, calls).forEach(_ -> to.take(new byte[bytes]));
            return to.take(new byte[bytes]);
        }

        @Override
        public void drip(Party to) {
            dripAgain(to);
        }

        @Override
        public void dripAgain(Party to) {
            to.take(new byte[0]);
            after(Duration.ofMillis(50)).dripAgain(to);
        }
    }

    private final World world = World.plan()
            .regions("east")
            .nodesPerRegion(3)
            .replicas(1)
            .tuning(Tuning.DEFAULT.withBalancing(false))
            .turnTimes(turn -> Duration.ofNanos(turn.vatName().equals("slow") ? 3_000_000 : 1_000))
            .start();
    private final Client client = world.client("east");
    private final Party slow = make("slow", 1);
    private final Party neighbour = make("neighbour", 1);
    private final Party stranger = make("stranger", 0);
    private final Party bob = make("bob", 1);
    private final Party ann = make("ann", 2);

    @Test
    void herLargeCallsDoNotWaitForIt() {
        fillInbox();

        assertThat(timeToSend(80, 100_000)).isLessThan(PROMPTLY);
    }

    @Test
    void norDoHerSmallOnesThoughItStillGetsAFewCalls() {
        fillInbox();
        stranger.drip(slow);

        assertThat(timeToSend(8_000, 1_000)).isLessThan(PROMPTLY);
    }

    /** The budget is about 5,500 calls, and the least grants bring under 1,000 of this size a second. */
    @Test
    void aNewFloodForItGetsOneBudgetAndThenOnlyTheLeastGrants() {
        int calls = 30_000;
        fillInbox();

        stranger.send(slow, calls, 1_000);
        world.run(Duration.ofSeconds(2));
        long left = world.kernel(0).census().unacknowledgedFrames();
        world.run(Duration.ofSeconds(6));

        assertThat(calls - left).isLessThan(9_000);
        assertThat(left - world.kernel(0).census().unacknowledgedFrames()).isBetween(1_000L, 6 * 1_000L);
    }

    @Test
    @ExpectedToFail("a grant is for a link, and the receiver cannot tell which vats the next frames will be for")
    void herCallsDoNotWaitWhileAFloodKeepsItLong() {
        fillInbox();
        stranger.send(slow, 20_000, 1_000);
        world.run(Duration.ofSeconds(1));

        assertThat(timeToSend(80, 100_000)).isLessThan(PROMPTLY);
    }

    private void fillInbox() {
        neighbour.send(slow, LONG_INBOX, 0);
        world.run(Duration.ofSeconds(3));
    }

    private Party make(String name, int kernel) {
        return client.await(
                client.create(name, Party.class, Blueprint.of(Person.class).onKernel(kernel)));
    }

    private Duration timeToSend(int calls, int bytes) {
        long startNanos = world.nowNanos();
        client.await(ann.send(bob, calls, bytes));
        return Duration.ofNanos(world.nowNanos() - startNanos);
    }
}
