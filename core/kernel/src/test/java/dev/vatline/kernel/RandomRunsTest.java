package dev.vatline.kernel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.vatline.kernel.rig.Plan;
import dev.vatline.kernel.rig.RandomRun;
import dev.vatline.oracle.Event;
import dev.vatline.oracle.Punctuality;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random programs on bare kernels. The seeds come in batches, so that mutation testing can stop at the first failure. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RandomRunsTest {
    static final int SEEDS = Integer.getInteger("vatline.seeds", 2000);
    private static final int BATCH = 50;

    static IntStream batches() {
        return IntStream.range(0, SEEDS / BATCH);
    }

    @ParameterizedTest
    @MethodSource("batches")
    void everyPromiseHoldsInBadWeather(int batch) {
        LongStream.range(0, BATCH).parallel().forEach(seed -> passed(Plan.of(seed + (long) batch * BATCH)));
    }

    @Test
    void everyPromiseHoldsWhileTurnsAreParkedRetriedAndFailed() {
        long parked = LongStream.range(0, SEEDS / 4)
                .parallel()
                .mapToObj(seed -> passed(Plan.of(seed).withBugs()))
                .flatMap(run -> run.history().stream())
                .filter(step -> step.events().stream().anyMatch(Event.Parked.class::isInstance))
                .count();
        assertThat(parked).isGreaterThan(SEEDS);
    }

    @Test
    void everyPromiseHoldsWhileVatsMove() {
        LongStream.range(0, SEEDS / 8)
                .parallel()
                .forEach(seed -> passed(Plan.of(seed).withMoves()));
    }

    @Test
    void everyPromiseHoldsWhileVatsMoveTogether() {
        LongStream.range(0, SEEDS / 20)
                .parallel()
                .mapToObj(seed -> Plan.of(seed).withHerds())
                .forEach(plan -> passed(plan, RandomRun.atNewestVersion(plan)));
    }

    /** The runs with small caps leave most answers at their homes. */
    @Test
    void everyPromiseHoldsAtTheNewestVersion() {
        LongStream.range(0, SEEDS / 2)
                .parallel()
                .mapToObj(seed -> seed % 7 == 0
                        ? Plan.of(seed).withMoves()
                        : seed % 7 == 1 ? Plan.of(seed).inFineWeather() : Plan.of(seed))
                .forEach(plan -> passed(plan, RandomRun.atNewestVersion(plan)));
    }

    @Test
    void everyPromiseHoldsWhileWorkWaitsForMemory() {
        LongStream.range(0, SEEDS / 8)
                .parallel()
                .mapToObj(seed -> Plan.of(seed).withScarceHeap())
                .forEach(plan -> passed(plan, RandomRun.atNewestVersion(plan)));
    }

    @Test
    void everyPromiseHoldsWhileVatsWaitForTheDisk() {
        LongStream.range(0, SEEDS / 4)
                .parallel()
                .mapToObj(seed -> Plan.of(seed).withSlowDisk())
                .forEach(plan ->
                        passed(plan, plan.seed() % 2 == 0 ? RandomRun.atNewestVersion(plan) : RandomRun.of(plan, 2)));
    }

    @Test
    void anUndoneCallDoesNotKeepThePlaceThatKeepsIt() {
        passed(Plan.of(1417), RandomRun.atNewestVersion(Plan.of(1417)));
    }

    @Test
    void aConvoyDoesNotHaltInAPlaceThatACycleHasBroken() {
        passed(Plan.of(8_401_875));
    }

    @Test
    void noCallOrResolutionTakesAHiddenRoundTrip() {
        List<Punctuality.Report> reports = LongStream.range(0, SEEDS / 4)
                .parallel()
                .mapToObj(seed -> passed(Plan.of(seed).inFineWeather()).punctuality())
                .toList();
        long onTheirPath =
                reports.stream().mapToLong(Punctuality.Report::onTheirPath).sum();
        long behindAnother =
                reports.stream().mapToLong(Punctuality.Report::behindAnother).sum();
        long slower =
                reports.stream().mapToLong(Punctuality.Report::inTheSlowerCase).sum();
        assertThat(behindAnother).isBetween(1L, onTheirPath / 20);
        assertThat(slower).isBetween(1L, onTheirPath / 20);
        assertThat(reports.stream().mapToLong(Punctuality.Report::wakings).sum())
                .isPositive();
    }

    /** With no cache, every step after a commit starts from the stored rows, as it would after a crash. */
    @Test
    void aKernelThatRereadsItsRowsDoesWhatOneThatRemembersThemDoes() {
        LongStream.range(0, SEEDS / 20)
                .parallel()
                .mapToObj(Plan::of)
                .forEach(plan -> assertThat(RandomRun.of(plan, 0).history())
                        .as(plan.toString())
                        .isEqualTo(RandomRun.of(plan, 100_000).history()));
    }

    @Test
    void aKernelThatRereadsItsRowsAndNotesDoesWhatOneThatRemembersThemDoesAtTheNewestVersion() {
        LongStream.range(0, SEEDS / 20)
                .parallel()
                .mapToObj(Plan::of)
                .forEach(plan -> assertThat(RandomRun.atNewestVersion(plan, 0).history())
                        .as(plan.toString())
                        .isEqualTo(RandomRun.atNewestVersion(plan, 100_000).history()));
    }

    /** Any run may pass with a slow leak of entries that all go in the end. A long one shows whether they pile up. */
    @Test
    void tablesFollowWhatIsLiveAndNotWhatHasHappened() {
        LongStream.range(0, SEEDS / 400)
                .parallel()
                .mapToObj(seed -> Plan.of(seed).inFineWeather())
                .forEach(plan -> passed(plan.with(plan.temperament().withPace(200, 100))));
    }

    private static RandomRun passed(Plan plan) {
        return passed(plan, RandomRun.of(plan));
    }

    private static RandomRun passed(Plan plan, RandomRun run) {
        if (run.failure().isPresent()) {
            fail("Seed %d fails. Survey shrinks it and tells the whole story.%n%s", plan.seed(), run);
        }
        return run;
    }
}
