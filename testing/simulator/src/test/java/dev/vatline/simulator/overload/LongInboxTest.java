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
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A slow vat in kernel 1 has more mail than the budget for grants. Ann, in kernel 2, sends to Bob beside it. */
class LongInboxTest {
    private static final int LONG_INBOX = 24_000;

    /** With only the least grants, 8 MB take about seven seconds. */
    private static final Duration PROMPTLY = Duration.ofSeconds(2);

    interface Party extends Remote {
        Promise<Void> take(byte[] bytes);

        Promise<Void> send(Party to, int calls, int bytes);

        void drip(Party to);

        void pour(Party to);
    }

    interface PartySteps {
        void dripAgain(Party to);

        void pourAgain(Party to);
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

        @Override
        public void pour(Party to) {
            pourAgain(to);
        }

        @Override
        public void pourAgain(Party to) {
            send(to, 200, 1_000);
            after(Duration.ofMillis(10)).pourAgain(to);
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
    void herSmallCallsDoNotWaitThoughItStillGetsAFewCalls() {
        fillInbox();
        stranger.drip(slow);

        assertThat(timeToSend(8_000, 1_000)).isLessThan(PROMPTLY);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "2, 1", "2, 400"})
    void herCallsDoNotWaitWhileAFloodKeepsItLong(int kernel, int flooders) {
        List<Party> all = IntStream.range(0, flooders)
                .mapToObj(number -> make("flooder " + number, kernel))
                .toList();
        fillInbox();
        all.forEach(flooder -> flooder.send(slow, 20_000 / flooders, 1_000));
        world.run(Duration.ofSeconds(1));

        assertThat(timeToSend(80, 100_000)).isLessThan(PROMPTLY);
    }

    /** Frames that stayed on a link would keep every later one from being acknowledged. */
    @Test
    void aFloodWaitsInItsInboxAndNotOnHerLink() {
        int calls = 30_000;
        make("flooder", 2).send(slow, calls, 1_000);
        world.run(Duration.ofSeconds(1));

        assertThat(timeToSend(1, 0)).isLessThan(Duration.ofMillis(100));
        world.run(Duration.ofSeconds(2));

        assertThat(world.kernel(2).census().unacknowledgedFrames()).isLessThan(100);
        assertThat(world.kernel(1).census().heldFrames()).isBetween(calls - 1_100L, calls - 800L);
    }

    /** It would send 20,000 calls a second. */
    @Test
    void aSourceThatGoesOnFloodingItIsSlowedToItsPace() {
        stranger.pour(slow);
        world.run(Duration.ofSeconds(3));
        long held = world.kernel(1).census().heldFrames();

        world.run(Duration.ofSeconds(10));

        assertThat(held).isLessThan(16_000);
        assertThat(world.kernel(1).census().heldFrames()).isLessThanOrEqualTo(held);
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
