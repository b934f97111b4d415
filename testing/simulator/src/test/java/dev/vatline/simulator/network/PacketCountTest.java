package dev.vatline.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** What keeps a busy node's commits and packets few. */
class PacketCountTest {
    private static final int EAST = 0;
    private static final int OTHER_EAST = 1;
    private static final int WEST = 3;

    interface Hop extends Remote {
        Hop to(Hop next);
    }

    static final class HopVat extends Durable<Void> implements Hop {
        @Override
        public Hop to(Hop next) {
            return next;
        }
    }

    private final World world = World.plan().regions("east", "west").start();
    private final Client client = world.clientProcess("client", "east", options -> options.onKernel(EAST))
            .client();
    private final Operator operator = new Operator(world, "east");

    @Test
    void aBusyKernelThatAnswersAnotherRegionCommitsOnACadence() {
        assertThat(commitsForCalls(WEST, 8_000)).isBetween(200L, 350L);
    }

    @Test
    void aBusyKernelThatAnswersItsOwnRegionDoesNotWait() {
        assertThat(commitsForCalls(OTHER_EAST, 8_000)).isGreaterThan(700);
    }

    @Test
    void aLightlyLoadedKernelWaitsOnlyWithPacketsThatHaveFarToGo() {
        assertThat(commitsForCalls(WEST, 800)).isBetween(150L, 220L);
        assertThat(commitsForCalls(OTHER_EAST, 800)).isGreaterThan(500);
    }

    @Test
    void aLightlyLoadedKernelDoesNotWaitWithAStepOfAChain() {
        Hop east = client.await(
                client.create("east", Hop.class, Blueprint.of(HopVat.class).onKernel(OTHER_EAST)));
        Hop west = client.await(
                client.create("west", Hop.class, Blueprint.of(HopVat.class).onKernel(WEST)));
        Traffic.Tally tally = client.await(Traffic.create(client, "tally", WEST));
        Supplier<Hop> chain = () -> west.to(east)
                .to(west)
                .to(east)
                .to(west)
                .to(east)
                .to(west)
                .to(east)
                .to(east);
        long[] calls = {0};

        double quietMillis = meanMillis(chain, () -> {});
        double loadedMillis = meanMillis(chain, () -> {
            var _ = tally.count(++calls[0]);
        });

        assertThat(loadedMillis - quietMillis)
                .as("four visits, each of which may meet a sync that is under way")
                .isLessThan(5);
    }

    @Test
    void aQuietKernelCommitsEachCallAtOnce() {
        assertThat(commitsForCalls(WEST, 300)).isGreaterThan(280);
    }

    @Test
    void aBusyLinkSendsFewCopiesUnlessPacketsAreLost() {
        int[] copies = {0};
        world.network().tap((from, _, packet) -> {
            boolean isCopy = PeerMessage.isDatagram(packet)
                    && PeerMessage.decode(packet) instanceof PeerMessage.LinkPacket link
                    && link.isCopy();
            copies[0] += isCopy && from.name().equals("east-0") ? 1 : 0;
        });
        long startNanos = world.nowNanos();
        commitsForCalls(WEST, 500);

        long seconds = Duration.ofNanos(world.nowNanos() - startNanos).toSeconds() + 1;
        assertThat((long) copies[0]).isBetween(50L, 50 * (seconds + 1));
    }

    /** The commits of a kernel in the second second of steady calls to it. */
    private long commitsForCalls(int kernel, int callsPerSecond) {
        Traffic.Tally tally = client.await(Traffic.create(client, "tally" + kernel, kernel));
        long number = 0;
        long before = 0;
        Promise<Long> last = tally.count(++number);
        for (int second = 0; second < 2; second++) {
            before = commits(kernel);
            for (int call = 0; call < callsPerSecond; call++) {
                last = tally.count(++number);
                world.run(Duration.ofSeconds(1).dividedBy(callsPerSecond));
            }
        }
        assertThat(client.await(last)).isEqualTo(number);
        return commits(kernel) - before;
    }

    /** Of the chains in the last two of three seconds, while {@code load} runs 800 times in each. */
    private double meanMillis(Supplier<Hop> chain, Runnable load) {
        List<CompletableFuture<Long>> nanos = new ArrayList<>();
        for (int tick = 0; tick < 2_400; tick++) {
            load.run();
            if (tick > 800 && tick % 25 == 0) {
                long startNanos = world.nowNanos();
                nanos.add(client.future(client.together(chain)).thenApply(_ -> world.nowNanos() - startNanos));
            }
            world.run(Duration.ofSeconds(1).dividedBy(800));
        }
        world.run(Duration.ofSeconds(1));
        return nanos.stream().mapToLong(CompletableFuture::resultNow).average().orElseThrow() / 1e6;
    }

    private long commits(int kernel) {
        return operator.health().lead(kernel).report().commits();
    }
}
