package dev.vatline.simulator.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.kernel.vat.Turns;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.Why;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.oracle.Ablation;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServicePolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A paused vat takes no turn, wherever it is and whoever leads it, and then takes them all in order. */
class PauseTest {
    interface Till extends Remote {
        /** Returns how many it had taken before. */
        Promise<Integer> take();

        Promise<Integer> takeLater();
    }

    interface TillSteps {
        Promise<Integer> take();
    }

    static final class Counter extends Durable<TillSteps> implements Till, TillSteps {
        private int taken;

        @Override
        public Promise<Integer> take() {
            return Promise.of(taken++);
        }

        @Override
        public Promise<Integer> takeLater() {
            return after(Duration.ofSeconds(3)).take();
        }
    }

    private final World world = World.plan().regions("east").start();
    private final Client client = world.client("east");
    private final AdminClient operator = world.operator("east");

    @TempDir
    Path folder;

    @Test
    void callsWaitInOrderWhileOtherVatsGoOn() {
        Till paused = till(client, "acct/1", 1);
        Till other = till(client, "bank", 1);
        pause(world, "acct/*", true);
        List<CompletableFuture<Integer>> calls = take(client, paused, 50);

        assertThat(client.await(other.take())).isZero();
        world.run(Duration.ofSeconds(10));
        assertThat(calls).noneMatch(CompletableFuture::isDone);
        assertThat(new Health(world.await(operator.ask(new AdminRequest.Status()))
                                .expect(AdminReply.Reports.class))
                        .notices())
                .contains("acct/* is paused, until `vatline resume 'acct/*'`");

        pause(world, "acct/*", false);
        world.run(Duration.ofSeconds(1));
        assertThat(calls).allMatch(CompletableFuture::isDone);
        assertInOrder(world, calls);
    }

    @Test
    void aSenderWithALargeBacklogIsSlowedAndNotCut() {
        Till till = till(client, "acct/1", (client.kernel() + 1) % 3);
        pause(world, "acct/*", true);
        List<CompletableFuture<Integer>> calls = take(client, till, 30_000);

        world.run(Duration.ofMinutes(3));
        pause(world, "acct/*", false);

        assertInOrder(world, calls);
    }

    @Test
    void pausedVatsWithMailWriteNothingWhileTheyWaitAndANewLeaderResumesThem() {
        List<Till> tills = IntStream.range(0, 300)
                .mapToObj(number -> till(client, "acct/" + number, 0))
                .toList();
        pause(world, "acct/*", true);
        List<CompletableFuture<Integer>> calls = new ArrayList<>();
        for (Till till : tills) {
            calls.add(client.future(till.take()));
            world.run(Duration.ofMillis(3));
        }
        world.run(Duration.ofSeconds(10));
        long syncsBefore = world.leaderOf(0).disk().syncs();
        world.run(Duration.ofSeconds(10));
        assertThat(world.leaderOf(0).disk().syncs() - syncsBefore).isLessThan(100);

        world.leaderOf(0).crash();
        world.run(Duration.ofSeconds(10));
        assertThat(calls).noneMatch(CompletableFuture::isDone);
        amend(world, "acct/*", false).expect(AdminReply.Done.class);
        world.run(Duration.ofSeconds(2));

        assertThat(calls).allMatch(CompletableFuture::isDone);
    }

    @Test
    void whySaysThatACallOrAStepWaitsForAPause() {
        Till till = till(client, "acct/1", 1);
        Promise<Integer> step = till.takeLater();
        world.run(Duration.ofMillis(500));
        pause(world, "acct/1", true);
        Promise<Integer> call = till.take();
        world.run(Duration.ofSeconds(6));

        for (Promise<Integer> waiting : List.of(call, step)) {
            assertThat(Office.text(Why.explain(new Probe(operator, world::await, (_, _) -> {}), Office.name(waiting))))
                    .contains("the vat is paused, until `vatline resume 'acct/1'`");
        }
    }

    @Test
    void aPausedVatCanBeMovedAndEnded() {
        Till till = till(client, "acct/1", 1);
        till(client, "acct/2", 1);
        pause(world, "*", true);
        List<CompletableFuture<Integer>> calls = take(client, till, 5);
        world.run(Duration.ofSeconds(1));

        client.await(client.frontDesk().move(Move.to("acct/1", 2, Move.Authority.FORCED)));
        client.await(client.end("acct/2"));
        world.run(Duration.ofSeconds(5));

        assertThat(world.nodeOf("acct/1")).isEqualTo(world.leaderOf(2));
        assertThat(calls).noneMatch(CompletableFuture::isDone);
        pause(world, "*", false);
        assertInOrder(world, calls);
    }

    @Test
    void requestsToDescribeOrChangeAPausedServiceAreRefusedUntilTheResume() {
        world.createService("payouts", ServicePolicy.DEFAULT);
        pause(world, "payouts", true);

        var changed = client.future(client.frontDesk().configureService("payouts", ServicePolicy.DEFAULT));
        var described = client.future(client.frontDesk().describeService("payouts"));
        world.run(Duration.ofSeconds(10));

        assertThat(List.of(changed, described))
                .allMatch(CompletableFuture::isCompletedExceptionally)
                .map(request -> ((Failure) request.exceptionNow()).type())
                .containsOnly("ServicePaused");
        pause(world, "payouts", false);
        assertThat(client.await(client.frontDesk().describeService("payouts")).policy())
                .isEqualTo(ServicePolicy.DEFAULT);
    }

    @Test
    @ExpectedToFail(value = "a pause stops all of a service's turns", withExceptions = AssertionError.class)
    void aPausedServiceCanBeChanged() {
        world.createService("payouts", ServicePolicy.DEFAULT);
        pause(world, "payouts", true);

        var changed = client.future(client.frontDesk().configureService("payouts", ServicePolicy.DEFAULT));
        world.run(Duration.ofSeconds(10));

        assertThat(changed).isCompleted();
    }

    @Test
    void aRestoredClusterKeepsItsPauses() {
        till(client, "acct/1", 1);
        pause(world, "acct/*", true);
        World restored = World.plan()
                .regions("east")
                .restoring(Backups.take(world, folder))
                .start();
        Client next = restored.client("east");
        List<CompletableFuture<Integer>> calls = take(next, next.lookup("acct/1", Till.class), 1);

        restored.run(Duration.ofSeconds(5));
        assertThat(calls).noneMatch(CompletableFuture::isDone);
        pause(restored, "acct/*", false);
        assertInOrder(restored, calls);
    }

    @Test
    void aBadPatternAndAnOldVersionAreRefused() {
        World old = World.plan().regions("east").clusterVersion(Versions.V5).start();

        assertThat(amend(world, "a*b", true).reason()).contains("a prefix that ends in *");
        assertThat(amend(old, "a*", true).reason()).contains("needs cluster version 6");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void noTurnRunsAmongFaultsAndMovesUntilTheResume(long seed) {
        storm(seed);
    }

    @Test
    void theStormFailsIfTheSchedulerIgnoresPauses() throws ReflectiveOperationException {
        LongFunction<Long> without = new Ablation(
                        Turns.class.getName(),
                        "isPaused",
                        code -> code.iconst_0().ireturn())
                .copyOf(Storm.class);

        assertThatThrownBy(() -> without.apply(1)).hasMessageContaining("calls to the paused vat");
    }

    /** Runs a seed inside a copy of the project. */
    public static final class Storm implements LongFunction<Long> {
        @Override
        public Long apply(long seed) {
            storm(seed);
            return seed;
        }
    }

    private static void storm(long seed) {
        World stormy = World.plan()
                .seed(seed)
                .regions("east")
                .programs(Till.class.getClassLoader())
                .start();
        Client caller = stormy.client("east");
        Till till = till(caller, "acct/1", 1);
        pause(stormy, "acct/*", true);
        List<CompletableFuture<Integer>> calls = new ArrayList<>();
        stormy.injectFaults(EnumSet.allOf(Fault.class), Duration.ofMillis(700));
        for (int i = 0; i < 10; i++) {
            calls.addAll(take(caller, till, 3));
            var _ = caller.frontDesk().move(Move.to("acct/1", i % 3, Move.Authority.FORCED));
            stormy.run(Duration.ofSeconds(1));
        }
        stormy.heal();
        stormy.run(Duration.ofSeconds(10));

        assertThat(calls).as("calls to the paused vat").noneMatch(CompletableFuture::isDone);
        pause(stormy, "acct/*", false);
        assertInOrder(stormy, calls);
    }

    private static Till till(Client client, String name, int kernel) {
        return client.await(
                client.create(name, Till.class, Blueprint.of(Counter.class).onKernel(kernel)));
    }

    private static List<CompletableFuture<Integer>> take(Client client, Till till, int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> client.future(till.take()))
                .toList();
    }

    private static void assertInOrder(World world, List<CompletableFuture<Integer>> calls) {
        assertThat(calls.stream().map(world::await))
                .containsExactlyElementsOf(
                        IntStream.range(0, calls.size()).boxed().toList());
    }

    private static void pause(World world, String vats, boolean isPaused) {
        amend(world, vats, isPaused).expect(AdminReply.Done.class);
        assertThat(world.await(world.operator("east").awaitMap(Duration.ofSeconds(10))))
                .isEmpty();
    }

    private static AdminReply amend(World world, String vats, boolean isPaused) {
        return world.await(
                world.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Pause(vats, isPaused))));
    }
}
