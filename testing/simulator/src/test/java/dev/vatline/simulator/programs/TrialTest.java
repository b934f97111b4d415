package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Promise;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.runtime.Topology;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.versioned.Teller;
import dev.vatline.simulator.versioned.TellerJars;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.directory.Move;
import dev.vatline.values.directory.ProgramInfo;
import dev.vatline.values.directory.ProgramVersion;
import dev.vatline.values.directory.Trial;
import dev.vatline.values.directory.TrialRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** {@code vatline upgrade --only}. */
class TrialTest {
    private static final String PROGRAM = TellerJars.PROGRAM;

    private final World world = World.plan()
            .tuning(Tuning.DEFAULT.withoutDiversions())
            .regions("east")
            .replicas(1)
            .start();
    private final Client client = world.client("east");

    @BeforeEach
    void deploy() {
        client.await(all(1, Intent.DEPLOY));
        create("a1", 0);
        create("a2", 1);
        create("b1", 1);
    }

    @Test
    void onlyTheNamedVatsSwitchAndAnUpgradeToTheSameJarThenSwitchesTheRest() {
        assertThat(client.await(only(2, "a1")).trial().map(Trial::version)).contains(2);
        assertThat(versions()).containsExactly(2, 1, 1);
        client.await(only(2, "a*"));
        assertThat(versions()).containsExactly(2, 2, 1);

        ProgramInfo info = client.await(all(2, Intent.UPGRADE));

        assertThat(versions()).containsExactly(2, 2, 2);
        assertThat(info.trial()).isEmpty();
        assertThat(List.of(info.version(), info.latestVersion())).containsExactly(2, 2);
        client.await(rollBack());
        assertThat(versions()).containsExactly(1, 1, 1);
    }

    @Test
    void aRollbackEndsATrialAndLeavesTheOtherVatsAsTheyAre() {
        client.await(all(2, Intent.UPGRADE));
        client.await(only(3, "a*"));
        assertThat(client.await(client.frontDesk().versions(PROGRAM)))
                .map(ProgramVersion::running)
                .containsExactly(false, true, true);

        assertThat(client.await(rollBack()).trial()).isEmpty();

        assertThat(versions()).containsExactly(2, 2, 2);
    }

    @Test
    void anotherJarTakesATrialsPlace() {
        client.await(only(2, "a*"));
        client.await(only(3, "a2", "b*"));
        assertThat(versions()).containsExactly(1, 3, 3);
        client.await(all(4, Intent.UPGRADE));
        assertThat(versions()).containsExactly(4, 4, 4);
    }

    @Test
    void aTrialHoldsForNewVatsInANewKernelAndAfterARestartAPruningAndAChangeOfReach() {
        client.await(only(2, "a*"));
        client.await(client.frontDesk().prune(PROGRAM, 1));
        client.await(client.frontDesk().deploy(PROGRAM, TellerJars.of(1), Intent.DEPLOY, Optional.of(List.of("x"))));
        create("a3", 2);
        create("b2", 2);
        world.nodes().forEach(SimulatedNode::crash);
        world.nodes().forEach(SimulatedNode::restart);

        assertThat(Stream.of("a1", "a3", "b1", "b2").map(this::versionOf)).containsExactly(2, 2, 1, 1);
        assertThat(client.await(client.frontDesk().versions(PROGRAM)))
                .map(ProgramVersion::version)
                .containsExactly(1, 2);
    }

    @Test
    void aVatThatMovesToAKernelThatHasNotSwitchedKeepsItsVersionInBothDirections() {
        int shard = Math.floorMod(Topology.hash(PROGRAM), 3);
        int quick = (shard + 1) % 3;
        int slow = (shard + 2) % 3;
        String vat = Stream.iterate(10, number -> number + 1)
                .map(number -> "a" + number)
                .filter(name -> Math.floorMod(Topology.hash(name), 3) == quick)
                .findFirst()
                .orElseThrow();
        create(vat, quick);
        create("b2", slow);
        Client mover = world.clientProcess("mover", "east", options -> options.onKernel(quick))
                .client();
        Teller teller = mover.await(mover.lookup(vat, Teller.class));
        world.network()
                .setDelay(world.leaderOf(shard).host(), world.leaderOf(slow).host(), Duration.ofMillis(500));

        for (int version : List.of(2, 1)) {
            Promise<ProgramInfo> change = version == 2 ? only(2, "a*") : rollBack();
            while (mover.await(teller.visit()).version() != version) {
                world.run(Duration.ofMillis(5));
            }
            mover.await(mover.frontDesk().move(Move.to(vat, slow, Move.Authority.FORCED)));
            assertThat(mover.await(teller.visit()).version()).isEqualTo(version);
            assertThat(change.isSettled()).isFalse();
            client.await(change);
            mover.await(mover.frontDesk().move(Move.to(vat, quick, Move.Authority.FORCED)));
        }
    }

    @Test
    void aCheckChangesNothing() {
        var request = new TrialRequest(List.of("a*"), Intent.UPGRADE, DeployOptions.NONE, true);

        ProgramInfo info = client.await(client.frontDesk().upgradeOnly(PROGRAM, TellerJars.of(2), request));

        assertThat(info.latestVersion()).isEqualTo(1);
        assertThat(versions()).containsExactly(1, 1, 1);
    }

    @Test
    void theRunningJarABadPatternAndAnOldClusterAreRefused() {
        assertThatThrownBy(() -> client.await(only(1, "a*"))).hasMessageContaining("run too");
        assertThatThrownBy(() -> client.await(only(2, "a*b"))).hasMessageContaining("ends in *");
        assertThatThrownBy(() -> client.await(only(2))).hasMessageContaining("from 1 to");
        Client old =
                World.plan().regions("east").clusterVersion(Versions.V5).start().client("east");
        var request = new TrialRequest(List.of("a*"), Intent.UPGRADE, DeployOptions.NONE, false);
        assertThatThrownBy(() -> old.await(old.frontDesk().upgradeOnly(PROGRAM, TellerJars.of(2), request)))
                .hasMessageContaining("need cluster version 6");
    }

    private void create(String name, int kernel) {
        client.await(client.create(name, Teller.class, TellerJars.TELLER.onKernel(kernel)));
    }

    private List<Integer> versions() {
        return Stream.of("a1", "a2", "b1").map(this::versionOf).toList();
    }

    private int versionOf(String vat) {
        return client.await(client.lookup(vat, Teller.class).visit()).version();
    }

    private Promise<ProgramInfo> all(int version, Intent intent) {
        return client.frontDesk().deploy(PROGRAM, TellerJars.of(version), intent, Optional.empty());
    }

    private Promise<ProgramInfo> only(int version, String... vats) {
        var request = new TrialRequest(List.of(vats), Intent.UPGRADE, DeployOptions.NONE, false);
        return client.frontDesk().upgradeOnly(PROGRAM, TellerJars.of(version), request);
    }

    private Promise<ProgramInfo> rollBack() {
        return client.frontDesk().rollBack(PROGRAM, Optional.empty());
    }
}
