package dev.vatline.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.log.LogTuning;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.simulator.bank.Account;
import dev.vatline.simulator.bank.Ledger;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that has just restarted leads, and must feed a follower that is behind the point of that restart. */
class RestartPointTest {
    private final World world = World.plan()
            .regions("east")
            .logTuning(new LogTuning(1 << 20, 1 << 20, 1 << 20, 1 << 20, 256))
            .start();
    private final Client client = world.clientProcess("teller", "east", options -> options.onKernel(0))
            .client();
    private final Account account =
            client.create("ann", Account.class, Blueprint.of(Ledger.class, 0L).onKernel(0));
    private long deposits;

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 8})
    void aRestartedLeaderOutrunsAFollowerThatWasBehind(int catchUpMillis) {
        int restartIndex = 1_010;
        depositUntilIndex(restartIndex - 60);
        SimulatedNode follower = world.node("east-2");
        follower.crash();
        depositUntilIndex(restartIndex);
        world.run(Duration.ofMillis(300));
        world.losePower();
        world.heal();
        world.runUntil(() ->
                commitIndex(world.node("east-0")) > restartIndex && commitIndex(world.node("east-1")) > restartIndex);
        world.run(Duration.ofMillis(catchUpMillis));
        follower.crash();

        depositUntilIndex(1_100);
        world.run(Duration.ofSeconds(5));
        world.heal();

        world.assertTablesEmpty();
        assertThat(client.await(account.balance())).isEqualTo(deposits);
    }

    private void depositUntilIndex(long index) {
        while (commitIndex(world.node("east-0")) < index) {
            deposits++;
            client.await(account.deposit(1));
        }
    }

    private static long commitIndex(SimulatedNode node) {
        return node.replicas().stream()
                .filter(replica -> replica.group() == 0)
                .mapToLong(ReplicaReport::commitIndex)
                .sum();
    }
}
