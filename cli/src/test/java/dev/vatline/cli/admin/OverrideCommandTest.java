package dev.vatline.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One node of three is lost, and the others have restarted. */
class OverrideCommandTest {
    private final World world = World.plan().regions("east").start();
    private final List<String> said = new ArrayList<>();

    @BeforeEach
    void loseANode() {
        world.nodes().forEach(SimulatedNode::crash);
        world.nodes().subList(0, 2).forEach(SimulatedNode::restart);
        world.run(Duration.ofSeconds(15));
    }

    @Test
    void anOverrideCanBeRepeatedAfterAnInterruption() throws InterruptedException {
        override(List.of(ClusterMetadata.KEEPERS), this::askToOverride);
        said.clear();

        override(List.of(ClusterMetadata.KEEPERS, 0, 1), this::askToOverride);

        assertThat(said)
                .containsExactly(
                        "Already serving: the map.", "No longer waiting: kernel 0.", "No longer waiting: kernel 1.");
    }

    @Test
    void aRefusalIsReportedOnceTheRestHaveBeenTried() {
        assertThatThrownBy(() -> override(List.of(7, ClusterMetadata.KEEPERS), this::askToOverride))
                .hasMessageContaining("there is no kernel 7");

        assertThat(said).containsExactly("No longer waiting: the map.");
    }

    @Test
    void anOverrideThatChangesNothingIsNotCalledDone() {
        assertThatThrownBy(() -> override(List.of(0), _ -> new AdminReply.Done()))
                .hasMessageContaining("kernel 0 is not serving");

        assertThat(said).isEmpty();
    }

    @Test
    void acceptingALossWhereThereIsNoneRemovesNobody() throws InterruptedException {
        override(List.of(ClusterMetadata.KEEPERS, 0), OverrideConsent.TO_LOSS, this::askToOverride);

        assertThat(said).containsExactly("No longer waiting: the map.", "No longer waiting: kernel 0.");
    }

    @Test
    void aPossibleLossIsDescribedAndRefusedUntilItIsAccepted() {
        loseASecondDisk();

        assertThatThrownBy(() -> override(List.of(0), this::askToOverride))
                .hasMessageContainingAll("kernel 0 may lose", "east-1", "east-2", "--accept-data-loss");
        assertThat(said).singleElement().asString().contains("At risk: kernel 0", "run_ahead", "removes east-2");
    }

    @Test
    void anAcceptedLossRemovesTheAbsentNodeFromThoseGroupsUntilItHasANewFolder() throws InterruptedException {
        loseASecondDisk();
        SimulatedNode absent = world.nodes().get(2);

        override(List.of(ClusterMetadata.KEEPERS, 0), OverrideConsent.TO_LOSS, this::askToOverride);
        assertThat(said)
                .anyMatch(line -> line.startsWith("At risk: kernel 0 may lose"))
                .contains("Removed east-2 from the map for good.", "Removed east-2 from kernel 0 for good.");

        absent.restart();
        world.run(Duration.ofMinutes(1));
        world.node("east-0").crash();
        world.heal();
        world.run(Duration.ofMinutes(2));
        assertThat(absent.replicas()).extracting(ReplicaReport::group).containsExactly(1, 2);
        assertThat(new Health(status()).problems()).anyMatch(it -> it.startsWith("kernel 0 has only 2 of its 3"));

        world.await(world.operator("east").acceptFolder("east-1")).expect(AdminReply.Done.class);
        absent.destroy();
        absent.restart();
        world.await(world.operator("east").acceptFolder("east-2")).expect(AdminReply.Done.class);
        world.run(Duration.ofMinutes(1));
        assertThat(new Health(status()).hasReplicas(3)).isTrue();
    }

    @Test
    void aCommandThatStoppedBeforeTheRemovalFinishesItWhenItIsRepeated() throws InterruptedException {
        loseASecondDisk();
        List.of(ClusterMetadata.KEEPERS, 0).forEach(group -> askToOverride(group, OverrideConsent.TO_LOSS));
        world.run(Duration.ofSeconds(20));

        override(List.of(0), OverrideConsent.TO_LOSS, this::askToOverride);

        assertThat(said).containsExactly("Already serving: kernel 0.", "Removed east-2 from kernel 0 for good.");
    }

    @Test
    void aNodeThatTakesPartAfterAllIsNotRemoved() throws InterruptedException {
        loseASecondDisk();

        override(List.of(ClusterMetadata.KEEPERS, 0), OverrideConsent.TO_LOSS, (group, consent) -> {
            world.heal();
            world.run(Duration.ofSeconds(5));
            return askToOverride(group, consent);
        });

        assertThat(said).contains("Already serving: kernel 0.").noneMatch(line -> line.startsWith("Removed"));
    }

    private void loseASecondDisk() {
        world.node("east-1").destroy();
        world.node("east-1").restart();
        world.run(Duration.ofSeconds(15));
    }

    private void override(List<Integer> groups, IntFunction<AdminReply> ask) throws InterruptedException {
        override(groups, OverrideConsent.NONE, (group, _) -> ask.apply(group));
    }

    private void override(
            List<Integer> groups, OverrideConsent consent, BiFunction<Integer, OverrideConsent, AdminReply> order)
            throws InterruptedException {
        var cluster = new OverrideCommand.Cluster() {
            @Override
            public AdminReply override(int group, OverrideConsent covered) {
                return order.apply(group, covered);
            }

            @Override
            public AdminReply ask(AdminRequest request) {
                return OverrideCommandTest.this.ask(request);
            }

            @Override
            public AdminReply.Reports await(Predicate<AdminReply.Reports> isDone, Duration limit) {
                world.run(limit);
                return status();
            }
        };
        OverrideCommand.override(groups, consent, cluster, said::add);
    }

    private AdminReply.Reports status() {
        return ask(new AdminRequest.Status()).expect(AdminReply.Reports.class);
    }

    private AdminReply askToOverride(int group, OverrideConsent consent) {
        return world.await(world.operator("east").override(group, consent));
    }

    private AdminReply askToOverride(int group) {
        return askToOverride(group, OverrideConsent.NONE);
    }

    private AdminReply ask(AdminRequest request) {
        return world.await(world.operator("east").ask(request));
    }
}
