package dev.vatline.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.log.LogTuning;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminLine;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRequest.Copy.Step;
import dev.vatline.node.backup.Backup;
import dev.vatline.node.backup.BackupException;
import dev.vatline.node.backup.KernelFile;
import dev.vatline.node.backup.Manifest;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.diagnosis.Probe.Waiter;
import dev.vatline.platform.Address;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.SimulationFailure;
import dev.vatline.simulator.World;
import dev.vatline.simulator.bank.Account;
import dev.vatline.simulator.bank.Ledger;
import dev.vatline.simulator.network.Host;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backup that is taken among payments and faults either fails, or restores with all the money. */
class CutTest {
    private static final int BACKUPS = 3;

    @TempDir
    Path folder;

    /** {@code -Dseeds=N} runs more. */
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aBackupAmongFaultsIsRightOrAbsent(long seed) {
        World world = plan(seed).start();
        new Market(world);
        AdminClient operator = world.operator("east");
        List<Restore> taken = new ArrayList<>(List.of(takeUnevenly(world, operator, folder.resolve("calm"))));
        world.injectFaults(EnumSet.allOf(Fault.class), Duration.ofMillis(1500));
        for (int attempt = 0; attempt < BACKUPS; attempt++) {
            Path path = folder.resolve("attempt-" + attempt);
            world.run(Duration.ofMillis(world.random().nextInt(1000)));
            try {
                taken.add(takeUnevenly(world, operator, path));
            } catch (BackupException e) {
                assertThat(e).hasMessageStartingWith("no backup was made: ");
                assertThat(path).isEmptyDirectory();
                world.heal();
                world.run(Duration.ofSeconds(7));
                world.injectFaults(EnumSet.allOf(Fault.class), Duration.ofMillis(1500));
            }
        }
        taken.forEach(backup -> Market.audit(plan(seed).restoring(backup).start()));
    }

    /** The control: each kernel's copy is sound, but they are from two moments. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void copiesTakenSeparatelyFailTheSameAudit(long seed) throws IOException {
        World world = plan(seed).start();
        new Market(world);
        Restore first = Backups.take(world, folder.resolve("first"));
        Restore second = Backups.take(world, folder.resolve("second"));
        Market.audit(plan(seed).restoring(first).start());

        Files.copy(
                second.folder().resolve("kernel-1"),
                first.folder().resolve("kernel-1"),
                StandardCopyOption.REPLACE_EXISTING);
        Manifest manifest = first.manifest();
        List<KernelFile> files = new ArrayList<>(manifest.kernels());
        files.set(1, second.manifest().kernels().get(1));
        Restore mixed = new Restore(
                first.folder(), new Manifest(manifest.id(), manifest.started(), manifest.metadata(), files));

        assertThatThrownBy(() -> Market.audit(plan(seed).restoring(mixed).start()))
                .isInstanceOf(SimulationFailure.class);
        assertThatThrownBy(() -> Restore.open(first.folder()).check(List.of(1), _ -> {}))
                .isInstanceOf(BackupException.class);
    }

    @Test
    void aLeaderThatDiesAtAnyStepLeavesTheBackupRight() {
        for (int step = 1; step <= 24; step++) {
            World world = plan(1).start();
            new Market(world);
            SimulatedNode victim = world.leaderOf(4);
            int[] remaining = {step};
            Path path = folder.resolve("step-" + step);
            Waiter waiter = reply -> {
                if (--remaining[0] == 0) {
                    victim.crash();
                }
                return world.await(reply);
            };
            Backup.take(world.operator("east"), waiter, path, step, world.now(), (_, _, _) -> {});
            assertThat(victim.isUp()).isFalse();
            Market.audit(plan(1).restoring(Restore.open(path)).start());
        }
    }

    @Test
    void aKernelThatFindsNoNewLeaderFailsTheBackupAndLeavesNoFiles() {
        World world = World.plan().regions("east").replicas(1).start();
        Backup.Progress killer = (_, _, _) -> world.node("east-2").crash();

        assertThatThrownBy(() -> Backup.take(world.operator("east"), world::await, folder, 1, world.now(), killer))
                .hasMessage("no backup was made: kernel 2 has no leader; see `vatline status`");
        assertThat(folder).isEmptyDirectory();
    }

    /** Its successor does not stamp packets, and it does not know that it has one. */
    @Test
    void aLeaderThatIsCutOffFromItsFollowersCannotConfirm() {
        World world = World.plan().regions("east").start();
        SimulatedNode leader = world.leaderOf(1);
        world.settle();
        AdminLine line = world.operator("east").open(Host.addressOf(leader.name()));
        Function<Step, AdminReply> ask = step -> world.await(line.ask(new AdminRequest.Copy(1, 7, step)));
        world.network()
                .partition(
                        List.of(leader.host()),
                        world.nodes().stream()
                                .filter(node -> !node.equals(leader))
                                .map(SimulatedNode::host)
                                .toList());

        assertThat(ask.apply(Step.PREPARE)).isInstanceOf(AdminReply.Done.class);
        assertThat(ask.apply(Step.CUT)).isInstanceOf(AdminReply.Done.class);
        assertThat(ask.apply(Step.READ)).isInstanceOf(AdminReply.Refused.class);
        assertThat(ask.apply(Step.CONFIRM)).isEqualTo(new AdminReply.Refused("its leader has changed or stopped"));
    }

    /** A program outside sees each deposit in one kernel, and then makes the same in another, through another session. */
    @Test
    void aBackupHasNoActWithoutItsCauseOutside() {
        World world = World.plan().regions("east").start();
        Client hearing = sessionOn(world, 0);
        Client acting = sessionOn(world, 1);
        Account cause = account(hearing, "cause");
        Account effect = account(acting, "effect");
        relay(hearing, cause, effect);
        AdminClient operator = world.operator("east");
        world.network()
                .setDelay(world.network().host("operator-0"), world.leaderOf(1).host(), Duration.ofMillis(200));

        Restore backup = Backups.take(world, operator, folder, (_, _, _) -> {});

        Client restored = World.plan().regions("east").restoring(backup).start().client("east");
        assertThat(restored.await(restored.lookup("effect", Account.class).balance()))
                .isPositive()
                .isLessThanOrEqualTo(
                        restored.await(restored.lookup("cause", Account.class).balance()));
    }

    @Test
    void anAnswerThatWasSealedBeforeACutDoesNotWaitForIt() {
        World world = World.plan().nodesPerRegion(1).spreadReplicas().start();
        Client client = sessionOn(world, 0);
        Account account = account(client, "ann");
        AdminLine line =
                world.operator("east").open(Host.addressOf(world.leaderOf(0).name()));
        Function<Step, AdminReply> ask = step -> world.await(line.ask(new AdminRequest.Copy(0, 7, step)));
        assertThat(ask.apply(Step.PREPARE_MARKING)).isInstanceOf(AdminReply.Done.class);
        world.settle();

        CompletableFuture<?> before = client.future(account.deposit(1));
        world.run(Duration.ofMillis(20));
        assertThat(ask.apply(Step.CUT)).isInstanceOf(AdminReply.Done.class);
        assertThat(before).isNotDone();
        CompletableFuture<?> after = client.future(account.deposit(1));
        world.run(Duration.ofSeconds(1));

        assertThat(before).isDone();
        assertThat(after).isNotDone();
        assertThat(ask.apply(Step.CONFIRM)).isInstanceOf(AdminReply.Done.class);
        assertThat(after).isDone();
    }

    @Test
    void aConfirmationThatIsAskedForAgainWhileItIsUnderWayIsGivenToBoth() {
        World world = World.plan().spreadReplicas().start();
        Address leader = Host.addressOf(world.leaderOf(1).name());
        AdminLine first = world.operator("east").open(leader);
        AdminLine second = world.operator("east").open(leader);
        world.await(first.ask(new AdminRequest.Copy(1, 7, Step.PREPARE))).expect(AdminReply.Done.class);
        world.await(second.ask(new AdminRequest.Copy(1, 7, Step.CUT))).expect(AdminReply.Done.class);

        var asked = first.ask(new AdminRequest.Copy(1, 7, Step.CONFIRM));
        var askedAgain = second.ask(new AdminRequest.Copy(1, 7, Step.CONFIRM));

        assertThat(world.await(asked)).isInstanceOf(AdminReply.Done.class);
        assertThat(world.await(askedAgain)).isInstanceOf(AdminReply.Done.class);
    }

    @Test
    void clientsGoOnIfTheBackupStopsInItsCut() {
        World world = World.plan().regions("east").start();
        Client client = sessionOn(world, 1);
        Account account = account(client, "ann");
        AdminLine line =
                world.operator("east").open(Host.addressOf(world.leaderOf(1).name()));
        Function<Step, AdminReply> ask = step -> world.await(line.ask(new AdminRequest.Copy(1, 7, step)));
        assertThat(ask.apply(Step.PREPARE_HOLDING)).isInstanceOf(AdminReply.Done.class);
        assertThat(ask.apply(Step.CUT)).isInstanceOf(AdminReply.Done.class);

        assertThat(client.await(account.balance(), Duration.ofSeconds(4))).isZero();
        assertThat(ask.apply(Step.CONFIRM)).isInstanceOf(AdminReply.Refused.class);
    }

    /** In a large cluster, some leader changes during any long copy. */
    @Test
    void aBackupNeedsNoMapOnceItsCutIsMade() {
        World world = World.plan().regions("east").replicas(1).start();
        Backup.Progress loss = (done, kernels, _) -> {
            if (done == kernels) {
                world.node("east-0").crash();
            }
        };

        assertThat(Backup.take(world.operator("east"), world::await, folder, 1, world.now(), loss)
                        .rows())
                .isPositive();
    }

    @Test
    void aBackupEndsThoughSomeLeaderChangesDuringEveryAttempt() {
        World world = World.plan().regions("east").start();
        Backup.Progress churn = (done, kernels, _) -> {
            if (done < kernels) {
                SimulatedNode leader = world.leaderOf(2);
                leader.crash();
                leader.restart();
                world.run(Duration.ofSeconds(1));
            }
        };

        assertThatCode(() -> Backup.take(world.operator("east"), world::await, folder, 1, world.now(), churn))
                .doesNotThrowAnyException();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aBackupEndsThoughAKernelsOnlyReplicaRestartsFromALaterCheckpoint() {
        World world = World.plan()
                .regions("east")
                .replicas(1)
                .logTuning(LogTuning.TINY)
                .start();
        new Market(world);
        Backup.Progress churn = (done, _, _) -> {
            if (done == 0) {
                world.run(Duration.ofSeconds(1));
                world.node("east-2").crash();
                world.node("east-2").restart();
                world.run(Duration.ofSeconds(1));
            }
        };

        assertThatCode(() -> Backup.take(world.operator("east"), world::await, folder, 1, world.now(), churn))
                .doesNotThrowAnyException();
    }

    @Test
    void aClusterThatHasNotBeenRaisedIsBackedUpToo() {
        World world = plan(1).clusterVersion(Versions.V5).start();
        new Market(world);

        Market.audit(plan(1).restoring(Backups.take(world, folder)).start());
    }

    private static Client sessionOn(World world, int kernel) {
        return world.clientProcess("on-" + kernel, "east", options -> options.onKernel(kernel))
                .client();
    }

    private static Account account(Client client, String name) {
        return client.await(client.create(
                name, Account.class, Blueprint.of(Ledger.class, 0L).onKernel(client.kernel())));
    }

    private static void relay(Client hearing, Account cause, Account effect) {
        var _ = hearing.future(cause.deposit(1)).thenRun(() -> {
            var _ = effect.deposit(1);
            relay(hearing, cause, effect);
        });
    }

    /** With even delays, the request to cut would always outrun the packets of kernels that have cut. */
    private static Restore takeUnevenly(World world, AdminClient operator, Path path) {
        SplittableRandom random = world.random();
        for (SimulatedNode node : world.nodes()) {
            world.network()
                    .setDelay(world.network().host("operator-0"), node.host(), Duration.ofMillis(random.nextInt(150)));
        }
        return Backups.take(world, operator, path, (_, _, _) -> {});
    }

    private static Plan plan(long seed) {
        Plan plan = World.plan().seed(seed).logTuning(seed % 3 == 0 ? LogTuning.DEFAULT : LogTuning.TINY);
        return switch ((int) (seed % 4)) {
            case 0 -> plan.nodesPerRegion(1).replicas(1);
            case 1 -> plan.regions("east", "west");
            case 2 -> plan.nodesPerRegion(1).spreadReplicas();
            default -> plan.regions("east").nodesPerRegion(4).kernelsPerNode(2);
        };
    }
}
