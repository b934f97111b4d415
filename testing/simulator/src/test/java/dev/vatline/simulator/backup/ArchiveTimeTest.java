package dev.vatline.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.ArchiveReport;
import dev.vatline.node.archive.ArchiveNames.Cut;
import dev.vatline.node.archive.Archiver;
import dev.vatline.simulator.SimulatedArchive;
import dev.vatline.simulator.World;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No machine's clock names, orders, ages or deletes a cut. */
class ArchiveTimeTest {
    private static final Duration SECOND = Duration.ofSeconds(1);
    private static final Duration MONTH = Duration.ofDays(30);
    private static final Archiver.Schedule KEEPS_A_WEEK =
            new Archiver.Schedule(SECOND, Duration.ofSeconds(10), Duration.ofDays(7), 16 << 10);

    private final World world = World.plan().regions("east").start();
    private final AdminClient operator = world.operator("east");
    private final SimulatedArchive archive = new SimulatedArchive(world);
    private final Archiver archiver = archive.archiver(operator, KEEPS_A_WEEK);

    @TempDir
    Path folder;

    @Test
    void nodesWhoseClocksAreWrongMoveNoCut() {
        Instant begun = world.now();
        world.node("east-0").setClockError(MONTH);
        archive.follow(archiver, Duration.ofSeconds(5));

        assertThat(archive.cuts())
                .hasSizeGreaterThan(3)
                .allSatisfy(cut ->
                        assertThat(cut.time()).isBetween(begun, world.now().plus(SECOND)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"-PT1H", "-PT1M", "P30D"})
    void aLeapOfTheNodesClocksMovesNoCut(Duration leap) {
        assertThatCutsHaveTrueTimes();
        setNodesClocks(leap);
        assertThatCutsHaveTrueTimes();
        setNodesClocks(Duration.ZERO);
        assertThatCutsHaveTrueTimes();
    }

    @Test
    void theArchiversDateMovesNoCut() {
        archive.setClockError(MONTH);
        assertThatCutsHaveTrueTimes();
        archive.setClockError(MONTH.negated());
        assertThatCutsHaveTrueTimes();
    }

    @Test
    void cutsFollowClocksThatAreSetRight() {
        world.nodes().forEach(node -> node.setClockError(Duration.ofHours(-1)));
        world.run(Duration.ofSeconds(30));
        archive.follow(archiver, Duration.ofSeconds(3));
        assertThat(archive.cuts().getLast().time()).isBefore(world.now().minus(Duration.ofMinutes(59)));

        setNodesClocks(Duration.ZERO);

        assertThatCutsHaveTrueTimes();
    }

    @Test
    void aLeapOfAllTheClocksDeletesNoCut() {
        archive.follow(archiver, Duration.ofSeconds(3));
        List<Cut> before = archive.cuts();

        setClocks(MONTH);

        assertThat(archive.cuts().getLast().time()).isAfter(world.now().plus(MONTH.minusDays(1)));
        assertThat(archive.cuts()).containsAll(before);
        assertThat(archive.unpack(before.getFirst(), folder).allKernels()).hasSize(3);
    }

    @Test
    void aLeapOfAllTheClocksDeletesNoCutThoughLittleIsKept() {
        var keepsAMinute = new Archiver.Schedule(SECOND, Duration.ofSeconds(10), Duration.ofMinutes(1), 16 << 10);
        try (Archiver brief = archive.archiver(operator, keepsAMinute)) {
            archive.follow(brief, Duration.ofSeconds(3));
            List<Cut> before = archive.cuts();

            archive.setClockError(MONTH);
            world.nodes().forEach(node -> node.setClockError(MONTH));
            archive.follow(brief, Duration.ofSeconds(30));

            assertThat(archive.cuts()).containsAll(before);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"-PT1H", "P30D"})
    void aTimeWithinALeapOfAllTheClocksIsRefused(Duration leap) {
        archive.follow(archiver, Duration.ofSeconds(3));
        Instant within = world.now().plusSeconds(25);
        setClocks(leap);
        setClocks(Duration.ZERO);

        assertThatThrownBy(() -> archive.lastCut(within)).hasMessageContaining("is in doubt");
        assertThat(archive.cuts()).allMatch(cut -> archive.lastCut(cut.time()).equals(cut));
        assertThat(archive.lastCut(Instant.MAX)).isEqualTo(archive.cuts().getLast());
    }

    @Test
    void timesOutsideALeapOfAllTheClocksSelectTheirCuts() {
        archive.follow(archiver, Duration.ofSeconds(30));
        Cut early = archive.cuts().get(1);
        setClocks(Duration.ofSeconds(-15));
        setClocks(Duration.ZERO);
        Cut late = archive.cuts().getLast();

        assertThat(archive.lastCut(early.time().plusMillis(100))).isEqualTo(early);
        assertThat(archive.lastCut(late.time().plusMillis(100))).isEqualTo(late);
    }

    @Test
    void twoArchiversThatGiveTheirCutsOneTimeHideNoLeap() {
        archive.follow(archiver, Duration.ofSeconds(3));
        setClocks(Duration.ofHours(-1));
        try (Archiver other = archive.archiver(operator, KEEPS_A_WEEK)) {
            archive.follow(other, Duration.ofSeconds(3));
            world.run(Duration.ofSeconds(2));
            archive.setBeforeCall(call -> {
                if (call.startsWith("put cuts/")) {
                    archive.setBeforeCall(_ -> {});
                    var _ = other.step();
                }
            });
            var _ = archiver.step();
        }
        List<Cut> cuts = archive.cuts().reversed();
        assertThat(cuts.get(0).time()).isEqualTo(cuts.get(1).time());

        assertThatThrownBy(() -> archive.lastCut(cuts.getFirst().time().plus(SECOND)))
                .hasMessageContainingAll("is in doubt", "a millisecond apart");
    }

    @Test
    void aCutThatWasNamedLateIsInDoubtThoughItsNeighboursAreGone() {
        archive.follow(archiver, Duration.ofSeconds(3));
        setClocks(Duration.ofHours(-1));
        Cut last = archive.cuts().getLast();
        List<String> names = archive.list("cuts");
        archive.delete(names.subList(1, names.size() - 1));

        assertThatThrownBy(() -> archive.lastCut(last.time().plus(SECOND))).hasMessageContaining("is in doubt");
        assertThat(archive.lastCut(last.time())).isEqualTo(last);
    }

    @Test
    void damagedCutsFromAfterALeapBlockNoEarlierTime() {
        archive.follow(archiver, Duration.ofSeconds(30));
        Cut early = archive.cuts().get(1);
        setClocks(Duration.ofSeconds(-15));
        List<Cut> cuts = archive.cuts();
        List<String> names = archive.list("cuts");
        List<Integer> late = IntStream.range(1, cuts.size())
                .filter(i ->
                        cuts.get(i - 1).time().plusMillis(1).equals(cuts.get(i).time()))
                .boxed()
                .toList();
        archive.objects.put(names.get(late.getFirst()), new byte[1]);
        archive.objects.put(names.get(late.getLast()), new byte[1]);

        assertThat(archive.lastCut(early.time().plusMillis(100))).isEqualTo(early);
        assertThatThrownBy(
                        () -> archive.lastCut(cuts.get(late.getFirst()).time().minusMillis(100)))
                .hasMessageContaining("is in doubt");

        late.forEach(i -> archive.objects.put(names.get(i), new byte[1]));

        assertThatThrownBy(() -> archive.lastCut(early.time().plusMillis(100)))
                .hasMessageContainingAll("is in doubt", early.time().toString());
        assertThat(archive.lastCut(early.time())).isEqualTo(early);
    }

    @Test
    void theLatestCutIsTheLastOneMadeThoughTheClocksWereSetBack() {
        setClocks(Duration.ofHours(1));
        archiver.close();
        world.nodes().forEach(node -> node.setClockError(Duration.ZERO));
        world.run(Duration.ofSeconds(30));
        List<Cut> before = archive.cuts();

        try (Archiver next = archive.archiver(operator, KEEPS_A_WEEK)) {
            archive.follow(next, Duration.ofSeconds(3));
        }

        assertThat(archive.cuts()).startsWith(before.toArray(Cut[]::new)).hasSizeGreaterThan(before.size());
        assertThat(reports()).allMatch(report -> report.ageMillis() > 0 && report.ageMillis() < 3_000);
    }

    @Test
    void aNodeWhoseClockIsBehindHidesNoGap() {
        archive.follow(archiver, SECOND);
        world.node("east-0").setClockError(Duration.ofMinutes(-4));
        world.skip(Duration.ofMinutes(6));
        world.settle();

        assertThat(reports()).hasSize(3).allMatch(report -> report.ageMillis() > ArchiveReport.GAP.toMillis());
    }

    @Test
    void theTimeOfAnUnpackedCutSelectsThatCut() {
        archive.follow(archiver, Duration.ofSeconds(3));
        Cut last = archive.cuts().getLast();

        Instant printed = archive.unpack(last, folder).manifest().started();

        assertThat(archive.lastCut(printed)).isEqualTo(last);
    }

    /** Returns once the cluster has followed them, and the archive has been pruned by that time. */
    private void setClocks(Duration error) {
        archive.setClockError(error);
        setNodesClocks(error);
    }

    private void assertThatCutsHaveTrueTimes() {
        Instant begun = world.now();
        archive.follow(archiver, Duration.ofSeconds(3));

        assertThat(archive.cuts().getLast().time()).isBetween(begun, world.now().plus(SECOND));
    }

    private void setNodesClocks(Duration error) {
        world.nodes().forEach(node -> node.setClockError(error));
        archive.follow(archiver, Duration.ofSeconds(30));
    }

    private List<ArchiveReport> reports() {
        return world.await(operator.ask(new AdminRequest.Status())).expect(AdminReply.Reports.class).nodes().stream()
                .flatMap(node -> node.archive().stream())
                .toList();
    }
}
