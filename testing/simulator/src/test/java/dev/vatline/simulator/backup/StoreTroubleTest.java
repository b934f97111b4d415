package dev.vatline.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.archive.ArchiveNames.Cut;
import dev.vatline.node.archive.Archiver;
import dev.vatline.node.archive.MissingSegments;
import dev.vatline.node.backup.BackupException;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedArchive;
import dev.vatline.simulator.SimulatedSalvage;
import dev.vatline.simulator.World;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An archiver whose store loses objects, fails, hangs or is slow. */
@Tag("long")
class StoreTroubleTest {
    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final Duration DAY = Duration.ofDays(1);

    /** Each part of a full copy makes a segment. */
    private static final Archiver.Schedule EVERY_SECOND = new Archiver.Schedule(SECOND, DAY, DAY, 1);

    private final World world = plan().start();
    private final AdminClient operator = world.operator("east");
    private final SimulatedArchive archive = new SimulatedArchive(world);
    private final Archiver archiver = archive.archiver(operator, EVERY_SECOND);

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"full", "log"})
    void aSegmentThatIsLostFromTheMiddleIsReportedUntilANewFullCopyIsMade(String chains) {
        new Market(world);
        archive.follow(archiver, Duration.ofSeconds(8));
        List<Cut> before = archive.cuts();
        assertThat(MissingSegments.under(before, archive)).isEmpty();
        String lost = archive.list(chains).get(1);
        archive.objects.remove(lost);
        AtomicBoolean wasReported = new AtomicBoolean();
        onceAt("put full/", () -> wasReported.set(knowsNoCut()));

        archive.follow(archiver, Duration.ofSeconds(3));

        assertThat(wasReported).isTrue();
        assertThat(knowsNoCut()).isFalse();
        assertThat(MissingSegments.under(archive.cuts(), archive))
                .singleElement()
                .asString()
                .startsWith(lost);
        assertThat(archive.cuts().subList(before.size(), archive.cuts().size()))
                .isNotEmpty()
                .allSatisfy(this::audit);
    }

    @Test
    void aFullCopyGoesOnAfterTheStoreHasFailedForAWhile() {
        onceAt("put full/", () -> failFor(Duration.ofSeconds(90)));

        archive.follow(archiver, SECOND);

        assertThat(archive.failures).isNotEmpty().noneMatch(failure -> failure.startsWith("no full copy"));
        archive.follow(archiver, SECOND);
        assertThat(archive.unpack(archive.cuts().getLast(), folder).allKernels())
                .hasSize(3);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aFullCopyGoesOnAfterTheStoreHasFailedForMinutes() {
        onceAt("put full/", () -> failFor(Duration.ofMinutes(3)));

        archive.follow(archiver, SECOND);

        assertThat(archive.failures).noneMatch(failure -> failure.startsWith("no full copy"));
    }

    @Test
    void aFullCopyThatWasGivenUpIsDeletedOnceTheStoreIsBack() {
        archive.setBeforeCall(call -> {
            if (call.startsWith("put full/") && call.endsWith("2")) {
                failFor(Duration.ofMinutes(3));
                throw new BackupException("the store is down");
            }
        });
        var _ = archiver.step();
        List<String> left = List.copyOf(archive.objects.subMap("full/", "full0").keySet());

        archive.follow(archiver, Duration.ofSeconds(70));

        assertThat(archive.cuts()).isNotEmpty();
        assertThat(left).isNotEmpty();
        assertThat(archive.objects.keySet()).doesNotContainAnyElementsOf(left);
    }

    @Test
    void aStoreThatAnUnfinishedCopyHasFilledIsFreedThoughNoCutIsMade() {
        archive.follow(archiver, Duration.ofSeconds(3));
        archiver.close();
        Cut last = archive.cuts().getLast();
        String begun = last.time().plus(SECOND).toString().replaceAll("[-:]|[.Z].*", "");
        String left = "full/" + begun + ".000Z-0123456789abcdef/000000000001";
        archive.objects.put(left, new byte[1]);
        archive.setBeforeCall(call -> {
            if (call.startsWith("put ") && archive.objects.containsKey(left)) {
                throw new BackupException("the store is full");
            }
        });

        try (Archiver next = archive.archiver(operator, new Archiver.Schedule(SECOND, DAY, Duration.ofMinutes(1), 1))) {
            var _ = next.step();
            archive.follow(next, Duration.ofSeconds(5));
        }

        assertThat(archive.failures).anyMatch(failure -> failure.startsWith("no full copy"));
        assertThat(archive.objects).doesNotContainKey(left);
        assertThat(archive.cuts()).contains(last).last().isNotEqualTo(last);
    }

    @Test
    void aStoreThatHangsDuringAFullCopyHoldsUpNoBackup() {
        onceAt("put full/", () -> {
            world.run(Duration.ofSeconds(70));
            Backups.take(world, folder);
        });

        archive.follow(archiver, SECOND);

        assertThat(archive.failures).noneMatch(failure -> failure.contains("no backup was made"));
        assertThat(folder.resolve("manifest")).exists();
        archive.follow(archiver, Duration.ofSeconds(3));
        assertThat(archive.cuts()).isNotEmpty();
    }

    @Test
    void theRepairsOfAnAbandonWaitForNoFullCopyAndTheCopyGoesOn() {
        new Market(world);
        AtomicBoolean hasRepaired = new AtomicBoolean();
        onceAt("put full/", () -> {
            new SimulatedSalvage(world, "east").start().run(false);
            hasRepaired.set(true);
        });

        archive.follow(archiver, Duration.ofSeconds(2));

        assertThat(hasRepaired).isTrue();
        assertThat(archive.failures).isEmpty();
        audit(archive.cuts().getLast());
    }

    @Test
    void cutsGoOnWhileASlowStoreIsPruned() {
        List<String> old = IntStream.rangeClosed(1, 3_000)
                .mapToObj(
                        number -> String.format(Locale.ROOT, "log/20000101T000000.000Z-0123456789abcdef/%012d", number))
                .toList();
        old.forEach(name -> archive.objects.put(name, new byte[1]));
        archive.setBeforeCall(_ -> world.run(Duration.ofMillis(5)));

        archive.follow(archiver, Duration.ofSeconds(25));

        assertThat(archive.objects.keySet()).doesNotContainAnyElementsOf(old);
        assertThat(archive.cuts()).hasSizeGreaterThan(20);
    }

    @Test
    void aSegmentThatCannotBeDeletedKeepsFewOthers() {
        List<String> old = IntStream.rangeClosed(1, 60)
                .mapToObj(
                        number -> String.format(Locale.ROOT, "log/20000101T000000.000Z-0123456789abcdef/%012d", number))
                .toList();
        old.forEach(name -> archive.objects.put(name, new byte[1]));
        archive.setBeforeCall(call -> {
            if (call.equals("delete " + old.getFirst())) {
                throw new BackupException("it is locked");
            }
        });

        archive.follow(archiver, Duration.ofSeconds(5));

        assertThat(archive.objects).containsKey(old.getFirst()).doesNotContainKey(old.getLast());
    }

    private void onceAt(String start, Runnable action) {
        archive.setBeforeCall(call -> {
            if (call.startsWith(start)) {
                archive.setBeforeCall(_ -> {});
                action.run();
            }
        });
    }

    private void failFor(Duration time) {
        Instant end = world.now().plus(time);
        archive.setBeforeCall(_ -> {
            if (world.now().isBefore(end)) {
                throw new BackupException("the store is down");
            }
        });
    }

    private boolean knowsNoCut() {
        return world.await(operator.ask(new AdminRequest.Status())).expect(AdminReply.Reports.class).nodes().stream()
                .allMatch(node -> node.archive().orElseThrow().cutMillis() == 0);
    }

    private void audit(Cut cut) {
        Market.audit(plan().restoring(
                        archive.unpack(cut, folder.resolve("at-" + cut.time().toEpochMilli())))
                .start());
    }

    private static Plan plan() {
        return World.plan().regions("east").logTuning(LogTuning.TINY.retaining(8 << 20));
    }
}
