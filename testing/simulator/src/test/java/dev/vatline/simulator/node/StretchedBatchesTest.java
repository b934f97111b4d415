package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.kernel.Kernel;
import dev.vatline.simulator.World;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How often a kernel commits while another region calls it 5,000 times a second. */
class StretchedBatchesTest {
    private static final int CALLS_PER_SECOND = 5_000;
    private static final Duration QUICK = Duration.ofNanos(40_000);
    private static final Duration SLOW = Duration.ofNanos(170_000);
    private static final Duration SLOWEST = Duration.ofNanos(195_000);

    private Duration turnTime = Duration.ZERO;
    private long arrivedPackets;
    private final World world = World.plan()
            .regions("east", "west")
            .kernelsPerNode(5)
            .turnTimes(_ -> turnTime)
            .wrapKernels((id, rows, programs, settings) -> counting(id, Kernel.open(id, rows, programs, settings)))
            .start();
    private final Operator operator = new Operator(world, "east");
    private final Client owner =
            world.clientProcess("owner", "west", options -> options).client();
    private final List<Client> clients = new ArrayList<>();
    private final List<Traffic.Tally> tallies = new ArrayList<>();
    private long rounds;

    @Test
    void aKernelWithManyPeersCommitsLessOftenWhileItsLoopHasNoSlack() {
        addCallers(15);
        assertThat(commitsASecond(SLOW)).isBetween(70L, 100L);
        assertThat(commitsASecond(QUICK)).isGreaterThan(170);
    }

    @Test
    void aKernelThatIsAboutToFallBehindWaitsTwiceAsLongAndSoDoItsPeers() {
        addCallers(15);
        assertThat(commitsASecond(SLOWEST)).isBetween(35L, 50L);

        long before = arrivedPackets;
        var _ = callForASecond();
        assertThat((arrivedPackets - before) / tallies.size()).isBetween(35L, 70L);
        assertThat(commitsASecond(QUICK)).isGreaterThan(170);
    }

    @Test
    void aKernelWithFewPeersDoesNotSinceItsCommitsCostLittle() {
        addCallers(2);
        assertThat(commitsASecond(SLOW)).isGreaterThan(170);
    }

    private void addCallers(int kernels) {
        owner.clusterMap().kernels().stream()
                .filter(seat -> seat.region().equals("east"))
                .limit(kernels)
                .forEach(seat -> {
                    String name = "caller" + seat.kernel();
                    clients.add(world.clientProcess(name, "east", options -> options.onKernel(seat.kernel()))
                            .client());
                    tallies.add(clients.getLast().await(Traffic.create(clients.getLast(), name, owner.kernel())));
                });
    }

    private long commitsASecond(Duration eachTurn) {
        turnTime = eachTurn;
        callForASecond();
        long before = commits();
        Promise<Long> last = callForASecond();
        assertThat(clients.getLast().await(last)).isEqualTo(rounds);
        return commits() - before;
    }

    private Promise<Long> callForASecond() {
        Promise<Long> last = Promise.of(0L);
        for (int round = 0; round < CALLS_PER_SECOND / tallies.size(); round++) {
            rounds++;
            for (Traffic.Tally tally : tallies) {
                last = tally.count(rounds);
                world.run(Duration.ofSeconds(1).dividedBy(CALLS_PER_SECOND));
            }
        }
        return last;
    }

    /** Counts the packets that other kernels send to the busy one. */
    private Kernel counting(int id, Kernel kernel) {
        return (Kernel) Proxy.newProxyInstance(
                Kernel.class.getClassLoader(), new Class<?>[] {Kernel.class}, (_, method, arguments) -> {
                    arrivedPackets += rounds > 0
                                    && id == owner.kernel()
                                    && method.getName().equals("receive")
                            ? 1
                            : 0;
                    return method.invoke(kernel, arguments);
                });
    }

    private long commits() {
        return operator.health().lead(owner.kernel()).report().commits();
    }
}
