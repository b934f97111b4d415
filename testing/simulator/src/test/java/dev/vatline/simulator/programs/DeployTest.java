package dev.vatline.simulator.programs;

import static dev.vatline.simulator.programs.ShopJars.FIRST;
import static dev.vatline.simulator.programs.ShopJars.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.simulator.programs.second.Refunding;
import dev.vatline.simulator.programs.second.Store;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.ProgramInfo;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeployTest {
    private static final Blueprint SHOP = Blueprint.of("Shop").fromProgram("shop");

    private final World world = World.plan().start();
    private final Client client = world.client("east");

    @BeforeEach
    void deploy() {
        assertThat(client.await(send("shop", FIRST, FrontDesk.Intent.DEPLOY)).version())
                .isEqualTo(1);
    }

    @Test
    void aFollowerThatTakesOverHasTheProgram() {
        Till till = client.create("a", Till.class, SHOP.inRegion("south"));
        client.await(till.add(5));
        world.nodeOf("a").destroy();
        assertThat(client.await(till.add(1))).isEqualTo(6);
    }

    @Test
    void onlyItsOwnVatsWaitWhileANewLeaderLoadsAProgram() {
        World slow =
                World.plan().regions("east").loadTime(Duration.ofSeconds(5)).start();
        Client caller = slow.client("east");
        caller.await(caller.frontDesk().deploy("shop", FIRST, FrontDesk.Intent.DEPLOY, Optional.empty()));
        Till deployed = caller.await(caller.create("a", Till.class, SHOP));
        Till neighbour = caller.await(
                caller.create("b", Till.class, Blueprint.of(Store.class).beside("a")));
        caller.await(deployed.add(5));
        slow.losePower();
        slow.heal();

        List<Promise<Long>> totals = List.of(deployed.add(1), deployed.add(2));
        assertThat(caller.await(neighbour.add(1))).isEqualTo(1);
        slow.run(Duration.ofSeconds(1));
        assertThat(totals).noneMatch(Promise::isSettled);
        assertThat(totals.stream().map(caller::await)).containsExactly(6L, 8L);
    }

    @Test
    void aRestoredClusterHasTheProgram(@TempDir Path folder) {
        client.await(client.create("a", Till.class, SHOP.inRegion("south")).add(5));

        Client restored =
                World.plan().restoring(Backups.take(world, folder)).start().client("east");

        assertThat(restored.await(restored.lookup("a", Till.class).add(1))).isEqualTo(6);
        assertThat(restored.await(
                        restored.create("b", Till.class, SHOP.inRegion("west")).add(1)))
                .isEqualTo(1);
    }

    @Test
    void changesThatAreSentWithoutWaitingKeepTheirOrderWhileTheirJarsLoad() {
        Promise<ProgramInfo> refused = send("other", new byte[] {1}, FrontDesk.Intent.DEPLOY);
        Promise<ProgramInfo> first = send("other", FIRST, FrontDesk.Intent.DEPLOY);
        Promise<ProgramInfo> again = send("other", FIRST, FrontDesk.Intent.DEPLOY);
        Till till = client.create("a", Till.class, Blueprint.of("Shop").fromProgram("other"));

        assertThatThrownBy(() -> client.await(refused)).hasMessageContaining("not a jar");
        assertThat(client.await(first).version()).isEqualTo(1);
        assertThat(client.await(again).version()).isEqualTo(1);
        assertThat(client.await(till.version())).startsWith("first");

        Promise<ProgramInfo> upgraded = send("other", SECOND, FrontDesk.Intent.UPGRADE_WITH_REMOVALS);
        Promise<ProgramInfo> rolledBack = client.frontDesk().rollBack("other", Optional.empty());
        assertThatThrownBy(() -> client.await(rolledBack)).hasMessageContaining("an earlier change");
        assertThat(client.await(upgraded).version()).isEqualTo(2);
        world.assertTablesEmpty();
    }

    @Test
    void aRollbackKeepsWhatEitherVersionSavedAndParksWhatItCannotRun() {
        Till till = client.create("a", Till.class, SHOP);
        client.await(till.add(5));
        client.await(send("shop", SECOND, FrontDesk.Intent.UPGRADE_WITH_REMOVALS));
        Deferred<String> gate = client.newPromise();
        Promise<Long> waiting = till.addAfter(gate.promise(), 100);
        Till drawer = till.drawer();
        client.await(drawer.add(3));
        assertThat(client.await(till.add(2))).isEqualTo(7);

        assertThat(client.await(client.frontDesk().rollBack("shop", Optional.empty()))
                        .version())
                .isEqualTo(1);
        world.losePower();
        world.heal();

        assertThat(client.await(till.version())).isEqualTo("first, kept");
        gate.resolver().resolve("open");
        Promise<Long> added = drawer.add(1);
        world.run(Duration.ofSeconds(5));
        assertThat(List.of(waiting, added)).noneMatch(Promise::isSettled);

        client.await(client.frontDesk().rollBack("shop", Optional.of(2)));
        assertThat(client.await(waiting)).isEqualTo(107);
        assertThat(client.await(added)).isEqualTo(4);
        assertThat(client.await(client.frontDesk().programs()))
                .extracting(ProgramInfo::latestVersion)
                .containsExactly(2);
    }

    @Test
    void noKernelSwitchesUntilAllHaveTheNewVersionButEachAlreadyKnowsItsMethods() {
        Refunding till = client.await(client.create("a", Refunding.class, SHOP.inRegion("east")));
        List<Till> others = Stream.of("west", "south")
                .map(region -> client.await(client.create(region, Till.class, SHOP.inRegion(region))))
                .toList();
        assertThatThrownBy(() -> client.await(till.refund(1))).hasMessageContaining("UnknownMethod");
        world.isolate("south");
        Promise<ProgramInfo> upgraded = send("shop", SECOND, FrontDesk.Intent.UPGRADE_WITH_REMOVALS);
        world.run(Duration.ofSeconds(5));

        assertThat(upgraded.isSettled()).isFalse();
        assertThat(client.await(till.version())).startsWith("first");
        assertThat(client.await(till.refund(3))).isEqualTo(-3);
        assertThatThrownBy(() -> client.await(client.frontDesk().rollBack("shop", Optional.of(1))))
                .hasMessageContaining("has not yet reached every kernel");

        world.heal();
        client.await(upgraded);
        others.forEach(other -> assertThat(client.await(other.version())).isEqualTo("second"));
    }

    @Test
    void aRenamedClassCanBeCreatedByItsPresentNameWhetherDeployedOrOnTheClassPath() {
        client.await(send("shop", SECOND, FrontDesk.Intent.UPGRADE_WITH_REMOVALS));
        assertThat(client.await(
                        client.create("a", Till.class, Blueprint.of(Store.class).fromProgram("shop"))
                                .add(1)))
                .isEqualTo(1);
        assertThat(client.await(client.create("b", Till.class, Blueprint.of(Store.class))
                        .add(2)))
                .isEqualTo(2);
    }

    @Test
    void aRefusedChangeChangesNothing() {
        assertThatThrownBy(() -> client.await(send("shop", SECOND, FrontDesk.Intent.DEPLOY)))
                .hasMessageContaining("ProgramExists");
        assertThatThrownBy(() -> client.await(send("other", SECOND, FrontDesk.Intent.UPGRADE_WITH_REMOVALS)))
                .hasMessageContaining("NoSuchProgram");
        assertThatThrownBy(() -> client.await(send("other", new byte[9], FrontDesk.Intent.DEPLOY)))
                .hasMessageContaining("ProgramRefused");
        assertThatThrownBy(() -> client.await(client.frontDesk().rollBack("shop", Optional.empty())))
                .hasMessageContaining("no earlier version");
        assertThatThrownBy(() -> client.await(send("shop", SECOND, FrontDesk.Intent.UPGRADE)))
                .hasMessageContaining("Shop.motto is removed and Shop.recent is added");
        client.await(send("shop", SECOND, FrontDesk.Intent.UPGRADE_WITH_REMOVALS));
        assertThatThrownBy(() -> client.await(send("shop", FIRST, FrontDesk.Intent.UPGRADE)))
                .hasMessageContainingAll(
                        "UpgradeRefused", "Shop.total was long and is now int", "the step Shop::admitted() is removed");
        assertThat(client.await(client.create("a", Till.class, SHOP).version())).isEqualTo("second");
    }

    @Test
    void aVatReachesAnotherProgramsVatsOnlyIfItsProgramWasAllowedTo() {
        client.await(send("rival", FIRST, FrontDesk.Intent.DEPLOY));
        Till till = client.await(client.create("a", Till.class, SHOP));
        client.await(client.create("b", Till.class, SHOP));
        client.await(client.create("rival/1", Till.class, SHOP.fromProgram("rival")));
        assertThat(client.await(till.find("b").add(1))).isEqualTo(1);
        assertThatThrownBy(() -> client.await(till.find("rival/1"))).hasMessageContaining("NotAllowed");
        client.await(
                client.frontDesk().deploy("shop", FIRST, FrontDesk.Intent.DEPLOY, Optional.of(List.of("rival/*"))));
        assertThat(client.await(till.find("rival/1").add(2))).isEqualTo(2);
    }

    @Test
    void anEndlessTurnIsRejectedAndItsNeighbourGoesOn() {
        Till till = client.await(client.create("a", Till.class, SHOP));
        Till neighbour = client.await(client.create("b", Till.class, SHOP.beside("a")));
        Promise<Void> spun = till.spin();
        assertThat(client.await(neighbour.add(1))).isEqualTo(1);
        assertThatThrownBy(() -> client.await(spun)).hasMessageContaining("TurnAborted");
        assertThat(client.await(till.add(0))).isZero();
    }

    private Promise<ProgramInfo> send(String program, byte[] jar, FrontDesk.Intent intent) {
        return client.frontDesk().deploy(program, jar, intent, Optional.empty());
    }
}
