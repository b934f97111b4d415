package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Directory;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.node.diagnosis.AuditLog;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.values.directory.AuditEntry;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.Move;
import dev.vatline.values.directory.ProgramInfo;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ProgramsAcrossMovesTest {
    private static final Blueprint SHOP = Blueprint.of("Shop").fromProgram("shop");

    private World world;
    private Client client;

    /** The program's record is in kernel 1, whose link to kernel 0 is slow. Nothing fails. */
    @Test
    void aVatThatHasSwitchedDoesNotGoBackToTheOldVersion() {
        startThreeKernels(2);
        client.await(deploy(ShopJars.FIRST, FrontDesk.Intent.DEPLOY));
        Till till = client.await(client.create("a1", Till.class, SHOP.onKernel(2)));
        client.await(client.create("other", Till.class, SHOP.onKernel(0)));
        world.network().setDelay(hostOf(1), hostOf(0), Duration.ofMillis(300));

        deploy(ShopJars.SECOND, FrontDesk.Intent.UPGRADE_WITH_REMOVALS);
        while (!client.await(till.version()).equals("second")) {
            world.run(Duration.ofMillis(5));
        }
        client.await(move("a1", 0, Move.Authority.FORCED));

        assertThat(client.await(till.version())).isEqualTo("second");
        world.settle();
        client.await(client.frontDesk().rollBack("shop", Optional.empty()));
        assertThat(client.await(till.version())).startsWith("first");
    }

    /** The vat takes no turn from its move until the upgrade is repeated, which kernel 2 does not hear of. */
    @Test
    void aVatThatMovedDuringAnUpgradeDoesNotSwitchEarlyWhenThatIsRepeated() {
        startThreeKernels(0);
        client.await(deploy(ShopJars.FIRST, FrontDesk.Intent.DEPLOY));
        Till till = client.await(client.create("a1", Till.class, SHOP.onKernel(2)));
        client.await(client.create("other", Till.class, SHOP.onKernel(0)));
        Client mover = world.clientProcess("mover", "east", options -> options.onKernel(2))
                .client();
        Till near = mover.await(mover.lookup("a1", Till.class));
        world.network().setDelay(hostOf(1), hostOf(0), Duration.ofMillis(300));
        deploy(ShopJars.SECOND, FrontDesk.Intent.UPGRADE_WITH_REMOVALS);
        while (!mover.await(near.version()).equals("second")) {
            world.run(Duration.ofMillis(5));
        }
        mover.await(mover.frontDesk().move(Move.to("a1", 0, Move.Authority.FORCED)));
        world.heal();
        world.settle();
        client.await(client.frontDesk().rollBack("shop", Optional.empty()));
        client.await(client.list("", "", 10));

        world.leaderOf(2).pause();
        client.frontDesk().rollBack("shop", Optional.empty());
        world.run(Duration.ofSeconds(1));
        Promise<String> version = till.version();
        world.run(Duration.ofSeconds(1));

        assertThat(client.await(version)).startsWith("first");
    }

    /** The program's record is in kernel 1, whose packets to kernel 0 are held up for a second. */
    @Test
    void aProgramExistsOnceItsDeploymentHasReturned() {
        startThreeKernels(2);
        world.settle();
        world.network().freeze(hostOf(1), hostOf(0));
        client.create("a1", Till.class, SHOP.onKernel(0));
        world.run(Duration.ofMillis(200));
        client.await(deploy(ShopJars.FIRST, FrontDesk.Intent.DEPLOY));

        Promise<Till> made = Promise.of(client.create("l1", Till.class, SHOP.onKernel(0)));
        world.run(Duration.ofMillis(200));
        world.heal();
        world.settle();

        assertThat(made.failure()).isEmpty();
    }

    /** The vat, its name and its target are all in the east. Only its program's record is in the west. */
    @Test
    void anAutomaticMoveDoesNotMakeEndWaitForARegionThatIsAway() {
        int kernel = startTwoRegionsAndCutOffTheWest();
        move("b3", 1 - kernel, Move.Authority.BALANCING);
        world.run(Duration.ofSeconds(1));

        Promise<Void> ended = client.end("b3");
        world.run(Duration.ofSeconds(70));

        assertThat(AuditLog.read(new Probe(world.operator("east"), world::await, (_, _) -> {}), Instant.EPOCH)
                        .entries())
                .as("how the end went, which is confirmed only once the west has that entry")
                .anyMatch(line -> line.action().equals("end") && line.outcome().equals(AuditEntry.DONE));
        world.heal();
        client.await(ended);
    }

    @Test
    void aMoveToAKernelThatIsSilentFromTheStartFails() {
        startTwoRegionsAndCutOffTheWest();
        Promise<Directory.Entry> moved = move("b3", 3, Move.Authority.OPERATOR);
        world.run(Duration.ofSeconds(70));

        assertThat(moved.failure()).map(Failure::type).contains("MoveFailed");
        world.heal();
        assertThat(client.await(move("b3", 3, Move.Authority.OPERATOR)).kernel())
                .isEqualTo(3);
    }

    private void startThreeKernels(int clientKernel) {
        world = World.plan()
                .tuning(Tuning.DEFAULT.withoutDiversions())
                .regions("east")
                .replicas(1)
                .start();
        client = world.clientProcess("teller", "east", options -> options.onKernel(clientKernel))
                .client();
    }

    /** Kernels 0 and 1 are in the east. Returns the one that has the vat. */
    private int startTwoRegionsAndCutOffTheWest() {
        world = World.plan()
                .regions("east", "west")
                .nodesPerRegion(2)
                .replicas(1)
                .start();
        client = world.client("east");
        client.await(deploy(ShopJars.FIRST, FrontDesk.Intent.DEPLOY));
        client.await(client.create("b3", Till.class, SHOP.inRegion("east")));
        int kernel = client.await(client.list("b3", "", 1)).getFirst().kernel();
        world.isolate("west");
        return kernel;
    }

    private Promise<ProgramInfo> deploy(byte[] jar, FrontDesk.Intent intent) {
        return client.frontDesk().deploy("shop", jar, intent, Optional.empty());
    }

    private Promise<Directory.Entry> move(String vat, int kernel, Move.Authority authority) {
        return client.frontDesk().move(Move.to(vat, kernel, authority));
    }

    private Host hostOf(int kernel) {
        return world.leaderOf(kernel).host();
    }
}
