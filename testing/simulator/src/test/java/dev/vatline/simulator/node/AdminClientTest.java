package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Administration;
import dev.vatline.node.admin.Health;
import dev.vatline.node.diagnosis.Cycles;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdminClientTest {
    private final World world = World.plan().regions("east").start();
    private final AdminClient operator = world.operator("east");

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 6})
    void requestsThatFailTogetherAllMoveOnFromADeadNode(int requests) {
        world.node("east-0").crash();

        var replies = Stream.generate(() -> operator.ask(new AdminRequest.Status()))
                .limit(requests)
                .toList();

        assertThat(replies).allSatisfy(reply -> assertThat(world.await(reply)).isInstanceOf(AdminReply.Reports.class));
    }

    @Test
    void theListOfFailuresWaitsOutAChangeOfLeader() {
        Probe probe = new Probe(operator, world::await, (_, _) -> {});
        world.leaderOf(1).losePower();

        assertThat(new Incidents(probe, Space.FAILURES, null, null).list(1).total())
                .isZero();

        assertThat(probe.silentKernels()).isEmpty();
    }

    @Test
    void statusAndDiagnosesWaitOutASlowChangeOfLeader() {
        var probe = new Probe(operator, world::await, (_, _) -> {});
        loseTwoNodesFor(Duration.ofSeconds(7));
        var reports = (AdminReply.Reports) world.await(operator.ask(new AdminRequest.Status()));
        assertThat(new Health(reports).isServing()).isTrue();

        loseTwoNodesFor(Duration.ofSeconds(7));
        assertThat(Cycles.find(probe, new Cycles.Search(1, 1 << 20), 1).cycles())
                .isEmpty();
        assertThat(probe.silentKernels()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 5", "1, 6", "3, 5", "3, 6"})
    void aSearchForCyclesOutlivesALostAnswer(int replicas, int version) {
        World other = World.plan()
                .regions("east")
                .replicas(replicas)
                .clusterVersion(version)
                .start();
        var _ = other.client("east");
        other.settle();
        AdminClient admin = other.operator("east");
        AtomicBoolean isLost = new AtomicBoolean();
        Administration lossy = (request, patience) -> request instanceof AdminRequest.Scan scan
                        && scan.step() == AdminRequest.Copy.Step.READ
                        && !isLost.getAndSet(true)
                ? admin.ask(request, patience).thenCompose(_ -> admin.ask(request, patience))
                : admin.ask(request, patience);
        Probe probe = new Probe(lossy, other::await, (_, _) -> {});

        assertThat(Cycles.find(probe, new Cycles.Search(1, 1 << 20), 1).cycles())
                .isEmpty();
        assertThat(isLost).isTrue();
        assertThat(probe.silentKernels()).isEmpty();
    }

    @Test
    void kernelsThatStayWithoutALeaderAreReportedAfterTenSeconds() {
        Probe probe = new Probe(operator, world::await, (_, _) -> {});
        loseTwoNodesFor(Duration.ofMinutes(1));
        world.run(Duration.ofSeconds(5));
        long startNanos = world.nowNanos();

        assertThat(new Incidents(probe, Space.FAILURES, null, null).list(1).total())
                .isZero();

        assertThat(probe.silentKernels()).hasSize(3);
        assertThat(Duration.ofNanos(world.nowNanos() - startNanos).toSeconds()).isEqualTo(10);
    }

    private void loseTwoNodesFor(Duration time) {
        world.node("east-1").crash();
        world.node("east-2").crash();
        world.after(time, world::heal);
    }
}
