package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.log.LogTuning;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.values.directory.FrontDesk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An upgrade, and perhaps a rollback and a new node, among calls, waiting continuations and every fault. */
class UpgradeStormTest {
    private static final Blueprint SHOP = Blueprint.of("Shop").fromProgram("shop");
    private static final int ROUNDS = 50;

    /** {@code -Dseeds=N} runs more. */
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noCallIsLostOrReorderedAndEveryKernelEndsOnOneVersion(long seed) {
        boolean rollsBack = seed % 2 == 0;
        Plan plan = World.plan().seed(seed).logTuning(LogTuning.TINY);
        World world = (seed % 3 == 0 ? plan.nodesPerRegion(1).replicas(1) : seed % 3 == 1 ? plan : plan.regions("east"))
                .start();
        Client client = world.client("east");
        client.await(client.frontDesk().deploy("shop", ShopJars.FIRST, FrontDesk.Intent.DEPLOY, Optional.empty()));
        List<Till> tills = world.kernelIds().stream()
                .map(kernel -> client.await(client.create("t" + kernel, Till.class, SHOP.onKernel(kernel))))
                .toList();
        Deferred<String> gate = client.newPromise();
        List<Promise<Long>> totals = new ArrayList<>();
        List<Promise<Long>> gated = new ArrayList<>();
        CompletableFuture<?> changed = null;
        CompletableFuture<AdminReply> added = null;
        int upgradeRound = world.random().nextInt(20);
        int addRound = world.random().nextInt(20);

        world.injectFaults(EnumSet.allOf(Fault.class), Duration.ofMillis(500));
        for (int round = 0; round < ROUNDS; round++) {
            changed = round == upgradeRound ? change(client, rollsBack) : changed;
            added = round == addRound ? addNode(world) : added;
            for (Till till : tills) {
                totals.add(till.add(1));
                gated.add(till.addAfter(gate.promise(), 100));
            }
            world.run(Duration.ofMillis(50));
        }
        world.heal();
        world.await(changed);
        assertThat(world.await(added)).isEqualTo(new AdminReply.Done());
        world.runUntil(() -> world.kernelIds().size() > tills.size());

        for (int call = 0; call < totals.size(); call++) {
            assertThat(client.await(totals.get(call))).isEqualTo(call / tills.size() + 1);
        }
        for (Till till : tills) {
            assertThat(client.await(till.version())).startsWith(rollsBack ? "first" : "second");
        }
        assertThat(client.await(client.create("new", Till.class, SHOP.onKernel(tills.size()))
                        .version()))
                .startsWith(rollsBack ? "first" : "second");

        gate.resolver().resolve("open");
        if (rollsBack) {
            // The steps that only the second version has are parked until it returns.
            world.run(Duration.ofSeconds(1));
            client.await(client.frontDesk().rollBack("shop", Optional.of(2)));
        }
        gated.forEach(client::await);
        world.settle();
        for (Till till : tills) {
            assertThat(client.await(till.add(0))).isEqualTo(101 * ROUNDS);
            assertThat(client.await(till.version())).isEqualTo("second");
        }
    }

    private static CompletableFuture<?> change(Client client, boolean rollsBack) {
        FrontDesk desk = client.frontDesk();
        var upgraded = client.future(
                desk.deploy("shop", ShopJars.SECOND, FrontDesk.Intent.UPGRADE_WITH_REMOVALS, Optional.empty()));
        return rollsBack ? upgraded.thenCompose(_ -> client.future(desk.rollBack("shop", Optional.empty()))) : upgraded;
    }

    private static CompletableFuture<AdminReply> addNode(World world) {
        world.startNode("east-new", "east");
        MetadataChange add = new MetadataChange.Add("east-new", "east", Host.addressOf("east-new"));
        return world.operator("east").ask(new AdminRequest.Amend(add), Duration.ofMinutes(5));
    }
}
