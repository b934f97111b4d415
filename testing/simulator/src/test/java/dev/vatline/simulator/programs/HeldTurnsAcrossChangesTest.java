package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.Tuning;
import dev.vatline.runtime.Topology;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A turn that reads the time is held until other nodes confirm that. It takes effect only under the version and the pause of that moment. */
class HeldTurnsAcrossChangesTest {
    private static final String SOURCE = """
            interface Account extends Remote { Promise<List<Long>> credit(); }
            class Vat extends Durable<Void> implements Account {
              public Promise<List<Long>> credit() { return Promise.of(List.of(%dL, now().toEpochMilli())); }
            }""";
    private static final int VATS = 60;

    interface Account extends Remote {
        /** Returns the version that ran it, and the time. */
        Promise<List<Long>> credit();
    }

    @TempDir
    Path builds;

    private App app;
    private final List<CompletableFuture<List<Long>>> credits = new ArrayList<>();

    @Test
    void creditsThatWaitedThroughAPauseAndARollbackRunOnTheOldVersionAtTheTimeOfTheResume() {
        startLoad();
        app.pause("acct/*");
        app.world.run(Duration.ofSeconds(5));
        var waiting = credits.stream().filter(credit -> !credit.isDone()).toList();
        app.rollBack();
        long resumedMillis = app.world.now().toEpochMilli();
        app.resume("acct/*");

        assertThat(waiting.stream().map(app.world::await)).isNotEmpty().allSatisfy(credit -> {
            assertThat(credit.getFirst()).as("version").isEqualTo(1);
            assertThat(credit.getLast()).as("time").isGreaterThan(resumedMillis - 1000);
        });
    }

    @Test
    void creditsThatWaitedThroughAPauseAloneSeeTheTimeOfTheResume() {
        startLoad();
        app.pause("acct/*");
        app.world.run(Duration.ofSeconds(10));
        var waiting = credits.stream().filter(credit -> !credit.isDone()).toList();
        long resumedMillis = app.world.now().toEpochMilli();
        app.resume("acct/*");

        assertThat(waiting.stream().map(credit -> app.world.await(credit).getLast()))
                .isNotEmpty()
                .allMatch(millis -> millis > resumedMillis - 1000);
    }

    @Test
    void aTurnThatIsHeldWhileItsKernelSwitchesRunsAgainOnTheNewVersion() {
        app = new App(
                World.plan().regions("east").replicas(1).tuning(Tuning.DEFAULT.withoutDiversions()),
                builds,
                SOURCE.formatted(1));
        int kernel = Math.floorMod(Topology.hash("app"), 3);
        var near = app.world
                .clientProcess("near", "east", options -> options.onKernel(kernel))
                .client();
        Account account = near.await(near.create("acct/1", Account.class, App.VAT.onKernel(kernel)));
        app.upgrade(SOURCE.formatted(2));
        SimulatedNode leader = app.world.leaderOf(kernel);
        app.world.nodes().stream()
                .filter(node -> node != leader)
                .forEach(node -> app.world.network().setDelay(leader.host(), node.host(), Duration.ofMillis(300)));
        app.world.run(Duration.ofSeconds(5));

        var credit = near.future(account.credit());
        app.world.runUntil(() -> app.world.allRows(kernel).stream()
                .anyMatch(row ->
                        Byte.toUnsignedInt(row.key()[0]) < Space.CODES && Space.of(row.key()) == Space.TIME_WAITS));
        near.frontDesk().rollBack("app", Optional.empty());
        app.world.run(Duration.ofMillis(100));

        assertThat(credit).isNotDone();
        assertThat(app.world.await(credit).getFirst()).isEqualTo(1);
    }

    /** Sends a credit every five milliseconds for two seconds, and returns in the middle of that. */
    private void startLoad() {
        app = new App(
                World.plan().spreadReplicas().nodesPerRegion(1).delays(Duration.ofMillis(1), Duration.ofMillis(40)),
                builds,
                SOURCE.formatted(1));
        List<Account> accounts = new ArrayList<>();
        for (int i = 0; i < VATS; i++) {
            accounts.add(app.create("acct/" + i, Account.class, i % 3));
        }
        app.upgrade(SOURCE.formatted(2));
        for (int i = 0; i < 400; i++) {
            Account account = accounts.get(i % VATS);
            app.world.after(Duration.ofMillis(5L * i), () -> credits.add(app.client.future(account.credit())));
        }
        app.world.run(Duration.ofSeconds(1));
    }
}
