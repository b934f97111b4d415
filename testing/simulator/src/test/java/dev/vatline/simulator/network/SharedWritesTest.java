package dev.vatline.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Packets;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Operator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nine spread kernels run ahead under a load of chains, and share writes and syncs. Kernels 0 to 2 are in the east, and 3 to 5 in the west. */
class SharedWritesTest {
    private static final int KERNELS = 9;
    private static final int HOPS = 10;
    private static final Duration QUICK_SYNC = Duration.ofNanos(400_000);

    interface Hop extends Remote {
        Hop to(Hop next);
    }

    static final class HopVat extends Durable<Void> implements Hop {
        @Override
        public Hop to(Hop next) {
            return next;
        }
    }

    /** What one node sends another at one moment, on the logs' connection or the kernels'. */
    private record Write(Host from, Host to, boolean isOfLog, long nanos) {}

    /** A cluster that has just carried the load for a second. */
    private static final class Loaded {
        final World world;
        final Map<Write, List<PeerMessage>> writes = new HashMap<>();
        final List<CompletableFuture<Long>> nearNanos = new ArrayList<>();
        final List<CompletableFuture<Long>> farNanos = new ArrayList<>();
        final long syncs;
        private final Client client;
        private final List<Hop> hops;
        private boolean isCounting;

        Loaded(long gapMillis, int chainsPerSecond) {
            this(World.plan().syncTimes(QUICK_SYNC.dividedBy(2), QUICK_SYNC), gapMillis, chainsPerSecond);
        }

        Loaded(Plan plan, long gapMillis, int chainsPerSecond) {
            world = plan.spreadReplicas()
                    .tuning(Tuning.DEFAULT.withRunningAhead(true).withSyncGapMillis(gapMillis))
                    .start();
            client = world.clientProcess("client", "east", options -> options.onKernel(0))
                    .client();
            hops = IntStream.range(0, KERNELS)
                    .mapToObj(kernel -> client.await(client.create(
                            "hop" + kernel,
                            Hop.class,
                            Blueprint.of(HopVat.class).onKernel(kernel))))
                    .toList();
            world.network().tap(this::count);
            load(chainsPerSecond);
            long syncsBefore = countSyncs();
            isCounting = true;
            load(chainsPerSecond);
            isCounting = false;
            syncs = countSyncs() - syncsBefore;
            world.run(Duration.ofSeconds(1));
        }

        /** Of the messages of one kind, the share that left with no message of another kind. */
        double shareAlone(Predicate<PeerMessage> kind) {
            List<List<PeerMessage>> carrying = writes.values().stream()
                    .filter(write -> write.stream().anyMatch(kind))
                    .toList();
            return carrying.stream()
                            .filter(write -> write.stream().allMatch(kind))
                            .count()
                    / (double) carrying.size();
        }

        /** Between the writes that carry one kernel's entries to its followers. */
        Duration medianGapOfEntries() {
            long[] nanos = writes.entrySet().stream()
                    .filter(write -> write.getValue().stream().anyMatch(message -> hasEntries(message, 4)))
                    .mapToLong(write -> write.getKey().nanos())
                    .distinct()
                    .sorted()
                    .toArray();
            long[] gaps = IntStream.range(1, nanos.length)
                    .mapToLong(i -> nanos[i] - nanos[i - 1])
                    .sorted()
                    .toArray();
            return Duration.ofNanos(gaps[gaps.length / 2]);
        }

        private long countSyncs() {
            return new Operator(world, "east")
                    .status().nodes().stream()
                            .flatMap(node -> node.replicas().stream())
                            .mapToLong(ReplicaReport::syncs)
                            .sum();
        }

        private void load(int chainsPerSecond) {
            for (int chain = 0; chain < chainsPerSecond; chain++) {
                if (chain % 10 == 0) {
                    time(nearNanos, step -> 3 + step % 3);
                } else if (chain % 10 == 5) {
                    time(farNanos, step -> step % 2 == 0 ? 4 : 8);
                } else {
                    var _ = chain(_ -> world.random().nextInt(KERNELS));
                }
                world.run(Duration.ofSeconds(1).dividedBy(chainsPerSecond));
            }
        }

        private void time(List<CompletableFuture<Long>> times, IntUnaryOperator kernels) {
            long startNanos = world.nowNanos();
            CompletableFuture<Long> time = client.future(chain(kernels)).thenApply(_ -> world.nowNanos() - startNanos);
            if (isCounting) {
                times.add(time);
            }
        }

        private Hop chain(IntUnaryOperator kernels) {
            return client.together(() -> {
                Hop hop = hops.get(kernels.applyAsInt(0));
                for (int step = 1; step <= HOPS; step++) {
                    hop = hop.to(hops.get(kernels.applyAsInt(step)));
                }
                return hop;
            });
        }

        private void count(Host from, Host to, byte[] packet) {
            if (isCounting && PeerMessage.isDatagram(packet)) {
                PeerMessage message = PeerMessage.decode(packet);
                Write write = new Write(from, to, message instanceof PeerMessage.Replication, world.nowNanos());
                writes.computeIfAbsent(write, _ -> new ArrayList<>()).add(message);
            }
        }
    }

    @Test
    void aBusyFollowersAcknowledgmentsRideOnItsNodesOwnEntries() {
        Loaded cluster = new Loaded(0, 200);

        assertThat(cluster.shareAlone(SharedWritesTest::isAcknowledgment)).isLessThan(0.7);
    }

    @Test
    void aSyncGapSavesMostSyncsAndDelaysAChainInOneRegionOnlyAtItsEnds() {
        Loaded eager = new Loaded(0, 200);
        Loaded sharing = new Loaded(16, 200);
        assertThat(sharing.syncs).isLessThan(eager.syncs / 2);
        assertThat(sharing.medianGapOfEntries()).isEqualTo(Duration.ofMillis(16));
        assertThat(meanMillis(sharing.nearNanos) - meanMillis(eager.nearNanos)).isLessThan(3 * 16);
        assertThat(meanMillis(sharing.farNanos) - meanMillis(eager.farNanos)).isLessThan(HOPS * 16);
    }

    @Test
    void aDiskWhoseSyncsQueueIsSyncedLessOftenAndOneThatIsAlwaysSlowIsNot() {
        Loaded crowded = new Loaded(World.plan().syncTimes(QUICK_SYNC, Duration.ofMillis(5)), 0, 300);
        Loaded slow = new Loaded(World.plan().syncTimes(Duration.ofMillis(2), Duration.ofNanos(2_200_000)), 0, 300);
        assertThat(crowded.syncs).isLessThan(slow.syncs * 3 / 4);
    }

    @Test
    void aGapThatFewBatchesWouldShareIsNotWaitedFor() {
        Loaded eager = new Loaded(0, 50);
        Loaded sharing = new Loaded(8, 50);

        assertThat(meanMillis(sharing.farNanos)).isCloseTo(meanMillis(eager.farNanos), within(3.0));
    }

    @Test
    void aQuietKernelWaitsForNoGap() {
        Loaded eager = new Loaded(0, 10);
        Loaded sharing = new Loaded(16, 10);

        assertThat(meanMillis(sharing.nearNanos)).isCloseTo(meanMillis(eager.nearNanos), within(1.0));
    }

    private static boolean isAcknowledgment(PeerMessage message) {
        return message instanceof PeerMessage.Replication replication
                && Packets.decode(replication.packet()) instanceof Message.Appended;
    }

    private static boolean hasEntries(PeerMessage message, int kernel) {
        return message instanceof PeerMessage.Replication replication
                && replication.group() == kernel
                && Packets.decode(replication.packet()) instanceof Message.Append append
                && !append.entries().isEmpty();
    }

    private static double meanMillis(List<CompletableFuture<Long>> nanos) {
        return nanos.stream().mapToLong(CompletableFuture::resultNow).average().orElseThrow() / 1e6;
    }
}
