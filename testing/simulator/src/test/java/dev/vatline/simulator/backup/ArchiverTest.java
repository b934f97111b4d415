package dev.vatline.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.log.LogTail;
import dev.vatline.log.LogTuning;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminLine;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.archive.ArchiveNames.Cut;
import dev.vatline.node.archive.Archiver;
import dev.vatline.node.backup.BackupException;
import dev.vatline.node.backup.Manifest;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedArchive;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.SimulatedSalvage;
import dev.vatline.simulator.World;
import dev.vatline.simulator.bank.Account;
import dev.vatline.simulator.bank.Ledger;
import dev.vatline.simulator.network.Host;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an archive keeps, what it refuses, and what it costs the cluster when its store fails. */
class ArchiverTest {
    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final Duration DAY = Duration.ofDays(1);
    private static final Archiver.Schedule EVERY_SECOND = new Archiver.Schedule(SECOND, DAY, DAY, 16 << 10);
    private static final int RETAINED_BYTES = 1 << 20;

    private final World world = plan().start();
    private final SimulatedArchive archive = new SimulatedArchive(world);
    private final AdminClient operator = world.operator("east");
    private final Archiver archiver = archive.archiver(operator, EVERY_SECOND);

    @TempDir
    Path folder;

    @Test
    void aCutHasWhatWasConfirmedBeforeItAndNothingLater() {
        Client client = world.client("east");
        Account ann = client.await(client.create("ann", Account.class, Blueprint.of(Ledger.class, 0L)));
        List<Instant> times = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            client.await(ann.deposit(1));
            archive.follow(archiver, Duration.ofMillis(1500));
            times.add(world.now());
            world.run(Duration.ofMillis(2));
        }

        for (int i = 0; i < times.size(); i++) {
            Client restored = restore(archive.lastCut(times.get(i))).client("east");
            assertThat(restored.await(restored.lookup("ann", Account.class).balance()))
                    .isEqualTo(i + 1);
        }
        assertThat(archive.cuts())
                .extracting(Cut::full)
                .containsOnly(archive.cuts().getFirst().full());
        assertThatThrownBy(() -> archive.lastCut(Instant.EPOCH)).hasMessageContaining("Its first is of");
    }

    @Test
    void anUnpackedCutHasTheRowsOfTheIdleCluster() {
        Client client = world.client("east");
        archive.follow(archiver, SECOND);
        Account ann = client.create(
                "ann", Account.class, Blueprint.of(Ledger.class, 900L).onKernel(0));
        Account bob = client.create(
                "bob", Account.class, Blueprint.of(Ledger.class, 0L).onKernel(1));
        for (int i = 0; i < 300; i++) {
            client.await(ann.pay(bob, 1));
        }
        world.settle();
        archive.follow(archiver, Duration.ofSeconds(2));

        Manifest unpacked =
                archive.unpack(archive.cuts().getLast(), folder.resolve("cut")).manifest();

        assertThat(archive.failures).isEmpty();
        assertThat(unpacked.kernels())
                .isEqualTo(
                        Backups.take(world, folder.resolve("whole")).manifest().kernels());
    }

    /** The payer dies with the lost batch, so nothing runs again and writes over the void one. */
    @Test
    void aBatchThatRanAheadAndWasMadeVoidIsInNoCut() {
        World spread = runningAhead().start();
        SimulatedArchive store = new SimulatedArchive(spread);
        Archiver follower = store.archiver(spread.operator("east"), EVERY_SECOND);
        SimulatedClient payer = spread.clientProcess("payer", "west", options -> options.onKernel(3));
        Client client = payer.client();
        Account ann = client.create(
                "ann", Account.class, Blueprint.of(Ledger.class, 900L).onKernel(3));
        Account bob = client.create(
                "bob", Account.class, Blueprint.of(Ledger.class, 0L).onKernel(4));
        client.await(ann.pay(bob, 1));
        store.follow(follower, Duration.ofSeconds(3));
        List<Host> elsewhere = spread.hosts().stream()
                .filter(host -> !host.region().equals("west"))
                .toList();

        var cut = spread.network().block(List.of(spread.leaderOf(3).host()), elsewhere);
        var _ = ann.pay(bob, 1);
        spread.run(Duration.ofMillis(100));
        payer.crash();
        spread.run(Duration.ofSeconds(2));
        cut.mend();
        store.follow(follower, Duration.ofSeconds(5));

        Cut last = store.cuts().getLast();
        assertThat(last.time()).isAfter(spread.now().minusSeconds(2));
        assertThat(last.full()).isEqualTo(store.cuts().getFirst().full());
        Client restored =
                runningAhead().restoring(store.unpack(last, folder)).start().client("east");
        assertThat(restored.await(restored.lookup("bob", Account.class).balance()))
                .isEqualTo(1);
    }

    @Test
    void aLeaderThatReplaysPastAnOldFullCopyRefusesNoBackup() {
        archive.follow(archiver, Duration.ofSeconds(3));
        SimulatedNode leader = world.leaderOf(1);
        leader.pause();
        world.run(SECOND);
        leader.resume();
        world.runUntil(() -> leader.drivers().isEmpty());
        world.runUntil(() -> !leader.drivers().isEmpty());

        assertThat(Backups.take(world, folder).manifest().kernels()).hasSize(3);
    }

    @Test
    void aChangeOfLeaderAndANewKernelLeaveNoGap() {
        archive.follow(archiver, SECOND);
        world.startNode("east-3", "east");
        assertThat(world.await(operator.ask(
                        new AdminRequest.Amend(new MetadataChange.Add("east-3", "east", Host.addressOf("east-3"))))))
                .isInstanceOf(AdminReply.Done.class);
        archive.follow(archiver, Duration.ofSeconds(30));
        new Market(world);
        world.leaderOf(1).crash();
        archive.follow(archiver, Duration.ofSeconds(5));

        Cut last = archive.cuts().getLast();
        assertThat(last.time()).isAfter(world.now().minusSeconds(2));
        assertThat(last.full()).isEqualTo(archive.cuts().getFirst().full());
        World restored = restore(last);
        assertThat(restored.kernelIds()).hasSize(4);
        Market.audit(restored);
    }

    @Test
    void cutsGoOnWhenAllTheNodesThatTheArchiverWasGivenHaveDied() {
        World spread = World.plan().nodesPerRegion(1).spreadReplicas().start();
        SimulatedArchive saved = new SimulatedArchive(spread);
        Archiver follower = saved.archiver(spread.operator("east"), EVERY_SECOND);
        saved.follow(follower, SECOND);

        spread.nodesIn("east").forEach(SimulatedNode::crash);
        saved.follow(follower, Duration.ofSeconds(20));

        assertThat(saved.cuts().getLast().time()).isAfter(spread.now().minusSeconds(10));
    }

    @Test
    void aStoreThatDoesNotListWhatItHasGetsNoCut() {
        archive.hideFromListings();

        archive.follow(archiver, Duration.ofSeconds(3));

        assertThat(archive.storedCuts()).isZero();
        assertThat(archive.failures).isNotEmpty().allMatch(failure -> failure.contains("does not list it"));
    }

    @Test
    void aKernelThatIsRetiredLeavesNoGap() {
        new Market(world);
        archive.follow(archiver, SECOND);
        world.await(operator.ask(new AdminRequest.Amend(new MetadataChange.Retire(List.of(2), ""))))
                .expect(AdminReply.Done.class);
        for (int i = 0; i < 90 && !world.map().isRetired(2); i++) {
            archive.follow(archiver, SECOND);
        }
        archive.follow(archiver, Duration.ofSeconds(3));

        assertThat(archive.cuts())
                .extracting(Cut::log)
                .containsOnly(archive.cuts().getFirst().log());
        assertThat(world.map().isRetired(2)).isTrue();
        Market.audit(restore(archive.cuts().getLast()));
    }

    @Test
    void cutsGoOnWithoutTheKernelsThatAreAbandoned() {
        World two = plan().regions("east", "west").start();
        Client client = two.client("east");
        Account ann = client.await(client.create(
                "ann", Account.class, Blueprint.of(Ledger.class, 0L).onKernel(0)));
        SimulatedArchive saved = new SimulatedArchive(two);
        try (Archiver follower = saved.archiver(two.operator("east"), EVERY_SECOND)) {
            saved.follow(follower, SECOND);
            two.nodesIn("west").forEach(SimulatedNode::destroy);
            saved.follow(follower, Duration.ofSeconds(15));
            SimulatedSalvage salvage = new SimulatedSalvage(two, "east");
            salvage.abandon("west").expect(AdminReply.Done.class);
            salvage.start().run(false);
            client.await(ann.deposit(7));
            saved.follow(follower, Duration.ofSeconds(3));
        }

        assertThat(saved.cuts())
                .extracting(Cut::log)
                .containsOnly(saved.cuts().getFirst().log());
        Restore backup = saved.unpack(saved.cuts().getLast(), folder);
        assertThat(backup.allKernels()).containsExactly(0, 1, 2);
        Client restored = plan().restoring(backup).start().client("east");
        assertThat(restored.await(restored.lookup("ann", Account.class).balance()))
                .isEqualTo(7);
    }

    @Test
    void twoArchiversShareOneArchive() {
        new Market(world);
        var pruning = new Archiver.Schedule(SECOND, Duration.ofSeconds(2), Duration.ofSeconds(2), 16 << 10);
        try (Archiver first = archive.archiver(operator, pruning);
                Archiver second = archive.archiver(operator, pruning)) {
            for (int i = 0; i < 20; i++) {
                archive.follow(i % 2 == 0 ? first : second, Duration.ofMillis(300));
            }
        }

        assertThat(archive.cuts().stream().map(Cut::log).distinct()).hasSize(2);
        archive.cuts().forEach(cut -> Market.audit(restore(cut)));
    }

    @Test
    void anArchiverWhoseCopyAnotherHasPrunedMakesANewOne() {
        archive.follow(archiver, SECOND);
        try (Archiver other = archive.archiver(operator, new Archiver.Schedule(SECOND, SECOND, SECOND, 16 << 10))) {
            archive.follow(other, Duration.ofSeconds(5));
        }
        Instant returned = world.now();

        archive.follow(archiver, Duration.ofSeconds(3));

        assertThat(archive.cuts().getLast().time()).isAfter(returned);
        archive.cuts().forEach(this::restore);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "full/", "log/"})
    void aStoreThatHasBeenEmptiedGetsANewFullCopyAndNoUselessCut(String lost) {
        new Market(world);
        archive.follow(archiver, Duration.ofSeconds(2));
        archive.objects.keySet().removeIf(name -> name.startsWith(lost) || name.startsWith("cuts/"));

        archive.follow(archiver, Duration.ofSeconds(3));

        assertThat(archive.failures).anyMatch(failure -> failure.contains("is no longer in the archive"));
        assertThat(archive.cuts()).isNotEmpty().allSatisfy(cut -> Market.audit(restore(cut)));
    }

    @Test
    void anotherClustersCutIsRefusedThoughAllThatItNeedsWasCopiedIn() {
        archive.follow(archiver, SECOND);
        World restored = restore(archive.cuts().getLast());
        SimulatedArchive foreign = new SimulatedArchive(restored);
        try (Archiver second = foreign.archiver(restored.operator("east"), EVERY_SECOND)) {
            foreign.follow(second, SECOND);
        }
        foreign.objects.forEach(archive.objects::putIfAbsent);

        assertThatThrownBy(() -> archive.unpack(foreign.cuts().getLast(), folder.resolve("foreign")))
                .isInstanceOf(BackupException.class)
                .hasMessageContainingAll("cuts/", "is of another cluster");
    }

    @Test
    void aDiskThatIsNearlyFullKeepsNoLogForTheArchiver() {
        world.nodes().forEach(node -> node.disk().shareVolume(100L << 30, 95L << 30));
        new Market(world);
        world.run(Duration.ofSeconds(12));
        archive.follow(archiver, SECOND);
        archive.setFailingShare(1);
        archive.follow(archiver, Duration.ofSeconds(5));

        assertThat(reports().nodes().stream().flatMap(node -> node.replicas().stream()))
                .allMatch(replica -> replica.logBytes() < RETAINED_BYTES / 16);
    }

    @Test
    void aStoreThatIsDownBrieflyCostsOnlyThoseCuts() {
        new Market(world);
        archive.follow(archiver, SECOND);
        archive.setFailingShare(1);
        archive.follow(archiver, Duration.ofSeconds(2));
        archive.setFailingShare(0);
        archive.follow(archiver, Duration.ofSeconds(2));

        assertThat(archive.cuts())
                .hasSizeGreaterThan(1)
                .extracting(Cut::log)
                .containsOnly(archive.cuts().getFirst().log());
        Market.audit(restore(archive.cuts().getLast()));
    }

    @Test
    void aStoreThatStaysDownCostsAGapAndFillsNoDisk() {
        new Market(world);
        archive.follow(archiver, SECOND);
        archive.setFailingShare(1);
        archive.follow(archiver, Duration.ofSeconds(40));

        assertThat(reports().nodes().stream().flatMap(node -> node.replicas().stream()))
                .allMatch(replica -> replica.logBytes() < RETAINED_BYTES + (64 << 10));
        archive.setFailingShare(0);
        archive.follow(archiver, Duration.ofSeconds(5));
        assertThat(archive.failures).contains("the log has a gap, so a new full copy is needed");
        assertThat(archive.cuts().getLast().log())
                .isNotEqualTo(archive.cuts().getFirst().log());
        Market.audit(restore(archive.cuts().getFirst()));
        Market.audit(restore(archive.cuts().getLast()));
    }

    @Test
    void statusShowsAGapAfterRestartsUntilACutIsStoredOrTheArchiveIsForgotten() {
        assertThat(waitingWork()).noneMatch(line -> line.contains("archive"));
        archive.setFailingShare(1);
        archive.follow(archiver, SECOND);
        assertThat(waitingWork()).anyMatch(line -> line.contains("no cut has been stored yet"));
        archive.setFailingShare(0);
        archive.follow(archiver, Duration.ofSeconds(2));
        assertThat(waitingWork()).noneMatch(line -> line.contains("archive"));

        world.losePower();
        world.heal();
        world.skip(Duration.ofMinutes(6));
        world.settle();
        assertThat(waitingWork()).anyMatch(line -> line.matches("the archive has a gap: .* 6 minutes ago.*"));

        for (SimulatedNode node : world.nodes()) {
            world.await(operator.open(Host.addressOf(node.name())).ask(new AdminRequest.Archived(Optional.empty())));
        }
        assertThat(waitingWork()).noneMatch(line -> line.contains("archive"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"log/", "full/", "cuts/"})
    void aMissingDamagedOrForeignObjectIsRefusedByName(String kind) throws GeneralSecurityException {
        new Market(world);
        archive.follow(archiver, Duration.ofSeconds(2));
        Cut cut = archive.cuts().getLast();
        String name = kind.equals("cuts/") ? archive.objects.floorKey("cuts0") : archive.objects.ceilingKey(kind);
        byte[] sound = Objects.requireNonNull(archive.objects.remove(name));
        assertRefused(cut, name, "is missing");

        archive.objects.put(name, Arrays.copyOf(sound, sound.length - 1));
        assertRefused(cut, name, "cannot be decrypted");

        archive.objects.put(name, archive.objects.lastEntry().getValue());
        assertRefused(cut, name, "cannot be decrypted");

        if (!kind.equals("cuts/")) {
            byte[] context = name.getBytes(StandardCharsets.UTF_8);
            byte[] longer = Arrays.copyOf(SimulatedArchive.open(sound, context), sound.length);
            archive.objects.put(name, SimulatedArchive.seal(longer, context));
            assertRefused(cut, name, "");
        }
        archive.objects.put(name, sound);
        Market.audit(restore(cut));
    }

    @Test
    void retentionKeepsEveryCutSinceTheHorizonAndDeletesTheRest() {
        new Market(world);
        Duration keep = Duration.ofSeconds(4);
        archive.objects.put("log/notes.txt", new byte[1]);
        try (Archiver pruning =
                archive.archiver(operator, new Archiver.Schedule(SECOND, Duration.ofSeconds(3), keep, 16 << 10))) {
            archive.follow(pruning, Duration.ofSeconds(16));
        }

        List<Cut> cuts = archive.cuts();
        assertThat(cuts.getFirst().time())
                .isBetween(world.now().minusSeconds(9), world.now().minus(keep));
        assertThat(archive.list("full").stream()
                        .map(name -> name.split("/", -1)[1])
                        .distinct())
                .containsAll(cuts.stream().map(Cut::full).toList())
                .startsWith(cuts.getFirst().full());
        assertThat(archive.list("log").getFirst())
                .endsWith("0" + cuts.getFirst().firstSegment());
        assertThat(archive.objects).containsKey("log/notes.txt");
        cuts.forEach(cut -> Market.audit(restore(cut)));
    }

    @Test
    void anotherClustersArchiveIsRefusedAlsoByOneThatWasRestoredFromIt() {
        archive.follow(archiver, SECOND);
        World restored = restore(archive.cuts().getLast());
        SimulatedArchive same = new SimulatedArchive(restored);
        same.objects.putAll(archive.objects);

        try (Archiver second = same.archiver(restored.operator("east"), EVERY_SECOND)) {
            assertThatThrownBy(second::step).hasMessageContaining("Give it a new archive");
        }
        assertThat(same.objects.keySet()).isEqualTo(archive.objects.keySet());
    }

    @Test
    void aClusterAtVersionFiveIsRefused() {
        World old = plan().clusterVersion(Versions.V5).start();

        try (Archiver early = new SimulatedArchive(old).archiver(old.operator("east"), EVERY_SECOND)) {
            assertThatThrownBy(early::step).hasMessageContaining("needs cluster version 6");
        }
    }

    @Test
    void cutsGoOnWhileABackupIsRead() {
        new Market(world);
        archive.follow(archiver, SECOND);
        int before = archive.cuts().size();

        Restore backup =
                Backups.take(world, operator, folder.resolve("whole"), (_, _, _) -> archive.follow(archiver, SECOND));

        assertThat(archive.failures).isEmpty();
        assertThat(archive.cuts()).hasSizeGreaterThan(before + 3);
        Market.audit(plan().restoring(backup).start());
        Market.audit(restore(archive.cuts().getLast()));
    }

    @Test
    void aLogThatDiffersWhereTheArchiverLeftItIsRefused() {
        new Market(world);
        AdminLine line = operator.open(Host.addressOf(world.leaderOf(1).name()));
        Function<LogTail.Place, AdminReply> read =
                place -> world.await(line.ask(new AdminRequest.ReadLog(1, 7, place, true)));
        world.await(line.ask(new AdminRequest.ReadLog(1, 7, LogTail.Place.ORIGIN, false)));
        long whole = Backups.take(world, folder).manifest().id();
        LogTail.Place at = world.await(line.ask(new AdminRequest.FindMark(1, whole)))
                .expect(AdminReply.Logged.class)
                .page()
                .next();

        assertThat(read.apply(at)).isInstanceOf(AdminReply.Logged.class);
        assertThat(Stream.of(
                        new LogTail.Place(at.index(), at.term() + 1, at.anchor(), at.checksum(), 0),
                        new LogTail.Place(at.index(), at.term(), at.anchor(), at.checksum() + 1, 0),
                        new LogTail.Place(at.index(), at.term(), at.anchor(), at.checksum(), 3),
                        new LogTail.Place(Long.MAX_VALUE, at.term(), at.anchor(), at.checksum(), 0)))
                .allMatch(other -> read.apply(other) instanceof AdminReply.Refused);
    }

    private void assertRefused(Cut cut, String name, String cause) {
        assertThatThrownBy(() -> archive.unpack(cut, folder))
                .isInstanceOf(BackupException.class)
                .hasMessageContainingAll(name, cause);
        assertThat(folder).isEmptyDirectory();
    }

    private World restore(Cut cut) {
        return plan().restoring(
                        archive.unpack(cut, folder.resolve("at-" + cut.time().toEpochMilli())))
                .start();
    }

    private AdminReply.Reports reports() {
        return world.await(operator.ask(new AdminRequest.Status())).expect(AdminReply.Reports.class);
    }

    private List<String> waitingWork() {
        return new Health(reports()).waitingWork();
    }

    private static Plan runningAhead() {
        return World.plan()
                .spreadReplicas()
                .tuning(Tuning.DEFAULT.withRunningAhead(true).withoutDiversions());
    }

    private static Plan plan() {
        return World.plan().regions("east").logTuning(LogTuning.TINY.retaining(RETAINED_BYTES));
    }
}
