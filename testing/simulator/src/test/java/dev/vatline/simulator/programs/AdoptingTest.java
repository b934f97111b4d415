package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.programs.first.Shop;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.directory.Move;
import dev.vatline.values.directory.ProgramInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster whose nodes lose their class path, and the program that takes over its vats. */
class AdoptingTest {
    private static final int SHOPS = 6;

    private World world;
    private Client client;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void everyCallRunsOnceThroughAnAdoptionAndAnUpgradeAmongFaultsAndMoves(int seed) {
        start(seed);
        SplittableRandom random = new SplittableRandom(seed);
        List<Till> shops = IntStream.range(0, SHOPS).mapToObj(this::shop).toList();
        world.injectFaults(Set.of(Fault.CRASH, Fault.POWER_LOSS, Fault.PARTITION, Fault.PAUSE), Duration.ofSeconds(1));
        List<Promise<Long>> totals = new ArrayList<>();
        Promise<ProgramInfo> change = null;
        for (int call = 0; call < 20 * SHOPS; call++) {
            totals.add(shops.get(call % SHOPS).add(1));
            if (call == 5 * SHOPS) {
                change = adopt("shop");
            } else if (call == 12 * SHOPS) {
                client.await(change);
                change = upgrade();
            } else if (random.nextInt(3) == 0) {
                var _ = client.future(move(random.nextInt(SHOPS), random.nextInt(3)));
            }
            world.run(Duration.ofMillis(random.nextInt(100)));
        }
        world.heal();

        assertThat(client.await(change).version()).isEqualTo(2);
        for (int call = 0; call < totals.size(); call++) {
            assertThat(client.await(totals.get(call))).isEqualTo(101 + call / SHOPS);
        }
        shops.forEach(shop -> assertThat(client.await(shop.version())).isEqualTo("second"));
        world.settle();
        assertThat(world.census().parkedTurns()).isZero();
    }

    @Test
    void aVatThatSleptThroughTheAdoptionAndARenamingRunsInAKernelThatIsNewerThanBoth() {
        start(1);
        client.await(adopt("shop"));
        assertThat(client.await(upgrade()).trusted())
                .as("trust is not inherited")
                .isFalse();
        SimulatedNode added = world.startNode("east-9", "east");
        world.await(world.operator("east")
                .ask(new AdminRequest.Amend(
                        new MetadataChange.Add(added.name(), "east", Host.addressOf(added.name())))));
        world.runUntil(() -> world.kernelIds().size() == 4);
        world.settle();

        assertThat(client.await(move(0, 3)))
                .extracting(Directory.Entry::kernel, Directory.Entry::program)
                .containsExactly(3, "shop");
        assertThat(client.await(shop(0).add(1))).isEqualTo(101);
    }

    @Test
    void onlyOneProgramAdopts() {
        start(1);
        List<Promise<ProgramInfo>> rivals = List.of(adopt("shop"), adopt("store"), adopt("mall"));
        rivals.forEach(rival -> {
            var _ = client.future(rival);
        });
        world.settle();

        assertThat(rivals)
                .allMatch(Promise::isSettled)
                .filteredOn(Promise::succeeded)
                .hasSize(1);
        assertThatThrownBy(() -> client.await(adopt("late"))).hasMessageContaining("has already adopted");
    }

    @Test
    void aBlueprintThatNamesNoProgramIsRefusedUntilOneHasAdopted() {
        start(1);
        assertThatThrownBy(() -> client.await(client.create("new", Till.class, Blueprint.of(Shop.class))))
                .hasMessageContaining("names no program");
        client.await(adopt("shop"));
        Till made = client.create("new", Till.class, Blueprint.of(Shop.class));
        assertThat(client.await(made.find("shop-1").add(1))).isEqualTo(101);
    }

    @Test
    void adoptedVatsAreTheirProgramsOwnOnceItsReachIsNarrowed() {
        start(1);
        assertThat(client.await(adopt("shop")).reach()).containsExactly("*");
        client.await(client.frontDesk().deploy("shop", ShopJars.FIRST, Intent.UPGRADE, Optional.of(List.of())));
        client.await(client.frontDesk().deploy("other", ShopJars.FIRST, Intent.DEPLOY, Optional.empty()));
        Till other = client.await(
                client.create("other", Till.class, Blueprint.of(Shop.class).fromProgram("other")));

        assertThat(client.await(shop(0).find("shop-1").add(1))).isEqualTo(101);
        assertThatThrownBy(() -> client.await(shop(0).find("other"))).hasMessageStartingWith("NotAllowed");
        assertThatThrownBy(() -> client.await(other.find("shop-0"))).hasMessageStartingWith("NotAllowed");
    }

    private void start(int seed) {
        Plan plan = World.plan().seed(seed).regions("east");
        world = plan.start();
        client = world.client("east");
        for (int number = 0; number < SHOPS; number++) {
            client.await(client.create("shop-" + number, Till.class, Blueprint.of(Shop.class))
                    .add(100));
        }
        plan.withoutClassPath();
        world.losePower();
        world.heal();
        world.settle();
    }

    private Till shop(int number) {
        return client.lookup("shop-" + number, Till.class);
    }

    private Promise<Directory.Entry> move(int shop, int kernel) {
        return client.frontDesk().move(Move.to("shop-" + shop, kernel, Move.Authority.FORCED));
    }

    private Promise<ProgramInfo> adopt(String program) {
        return client.frontDesk()
                .deployWith(
                        program,
                        ShopJars.FIRST,
                        Intent.DEPLOY,
                        Optional.empty(),
                        DeployOptions.NONE.trusted(true).adopting(true));
    }

    private Promise<ProgramInfo> upgrade() {
        return client.frontDesk().deploy("shop", ShopJars.SECOND, Intent.UPGRADE_WITH_REMOVALS, Optional.empty());
    }
}
