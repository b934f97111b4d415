package dev.vatline.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.bank.Account;
import dev.vatline.simulator.bank.Ledger;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A turn may run again after a crash, so this case reads durable balances and not the stage's diary. The client dies
 * with the node: were it to send again, "neither" would never be seen.
 */
class CrashAtEveryWriteTest {
    private static final int SEEDS = 6;

    @ParameterizedTest(name = "{0}, {1} replicas")
    @CsvSource({"ONE_KERNEL, 1", "SPREAD, 1", "CALLER_OUTSIDE, 1", "ONE_KERNEL, 3", "SPREAD, 3", "CALLER_OUTSIDE, 3"})
    void case24_aDebitAndItsCreditHappenBothOrNeither(Layout layout, int replicas) {
        Set<Long> credits = new TreeSet<>();
        int write = 1;
        for (boolean crashed = true; crashed; write++) {
            crashed = false;
            for (int seed = 1; seed <= SEEDS; seed++) {
                crashed |= payAcrossACrash(layout, replicas, write, seed, credits);
            }
        }

        assertThat(write).as("writes that were tried").isGreaterThan(2);
        assertThat(credits).containsExactly(0L, 30L);
    }

    private static boolean payAcrossACrash(Layout layout, int replicas, int write, int seed, Set<Long> credits) {
        World world = World.plan()
                .seed(seed)
                .syncTimes(Duration.ZERO, seed % 2 == 0 ? Duration.ZERO : Duration.ofMillis(1))
                .regions("east", "west")
                .nodesPerRegion(replicas)
                .replicas(replicas)
                .start();
        SimulatedClient outside = world.clientProcess("caller", "east", options -> options.onKernel(0));
        int elsewhere = layout == Layout.ONE_KERNEL ? 0 : replicas;
        Account payer = open(outside.client(), "payer", 100, 0);
        Account payee = open(outside.client(), "payee", 0, elsewhere);
        Account caller = open(outside.client(), "caller", 0, 0);
        world.settle();

        SimulatedNode node = world.leaderOf(0);
        switch (seed % 3) {
            case 0 -> node.crashAtWrite(write, outside::crash);
            case 1 -> node.losePowerAtWrite(write, outside::crash);
            default ->
                node.losePowerAtWrite(write, () -> {
                    outside.crash();
                    world.losePower();
                });
        }
        Promise<Long> paid = layout == Layout.CALLER_OUTSIDE ? payer.pay(payee, 30) : caller.order(payer, payee, 30);
        world.run(Duration.ofSeconds(1));
        boolean crashed = !node.isUp();
        world.heal();
        world.settle();

        Client auditor = world.client("west");
        long left = auditor.await(auditor.lookup("payer", Account.class).balance());
        long credited = auditor.await(auditor.lookup("payee", Account.class).balance());
        assertThat(List.of(left, credited))
                .as("at write %d with seed %d", write, seed)
                .isIn(paid.succeeded() ? List.of(List.of(70L, 30L)) : List.of(List.of(70L, 30L), List.of(100L, 0L)));
        credits.add(credited);
        world.skip(Duration.ofHours(1));
        world.assertTablesEmpty();
        return crashed;
    }

    private static Account open(Client client, String name, long cents, int kernel) {
        return client.await(client.create(
                name, Account.class, Blueprint.of(Ledger.class, cents).onKernel(kernel)));
    }
}
