package dev.vatline.simulator.random;

import static java.lang.constant.ConstantDescs.CD_byte;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.oracle.Ablation;
import dev.vatline.oracle.program.Temperament;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Random programs on whole clusters, under every fault. */
class RandomRunsTest {
    private static final int SEEDS = 300;
    private static final int LOSING_SEEDS = 20;
    private static final int SPREAD_LOSING_SEEDS = 12;

    /** Runs a seed inside a copy of the project. */
    public static final class Symptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            return run(seed).symptom();
        }
    }

    /** The same for a long timed run. */
    public static final class TimedSymptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            return RandomRun.of(Setting.of(10 * seed, OptionalInt.empty()).withPace(50, 100))
                    .symptom();
        }
    }

    /** The same for a run with a restore, and no fault. */
    public static final class RestoredSymptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            return RandomRun.of(new Setting(
                            seed, 1, 2, 1, 4, 0, Set.of(), Set.of(Chore.BACK_UP), Temperament.of(seed), false))
                    .symptom();
        }
    }

    @Test
    void everyPromiseHolds() {
        Tally tally = Tally.of(1, SEEDS, Runtime.getRuntime().availableProcessors(), RandomRunsTest::run, _ -> {});
        assertThat(tally.examples()).isEmpty();
        assertThat(tally.runs()).isEqualTo(SEEDS);
        assertThat(tally.deliveries()).isGreaterThan(50L * SEEDS);
        assertThat(tally.faults()).isGreaterThan(5L * SEEDS);
        assertThat(tally.restores()).isPositive();
    }

    @Test
    void everyPromiseHoldsThroughLossesAmongMoves() {
        Tally tally = Tally.of(
                1,
                LOSING_SEEDS,
                Runtime.getRuntime().availableProcessors(),
                seed -> RandomRun.of(Setting.abandoning(seed)),
                _ -> {});
        assertThat(tally.examples()).isEmpty();
        assertThat(tally.deliveries()).isGreaterThan(100L * LOSING_SEEDS);
    }

    @Test
    void aPacketThatEndsManyRelaysStaysWithinAStepsBudget() {
        assertThat(RandomRun.of(Setting.abandoning(7_400_279)).failed()).isFalse();
    }

    @Test
    void everyPromiseHoldsThroughLossesOfKernelsThatRunAhead() {
        Tally tally = Tally.of(
                1,
                SPREAD_LOSING_SEEDS,
                Runtime.getRuntime().availableProcessors(),
                seed -> RandomRun.of(Setting.abandoningSpread(seed)),
                _ -> {});

        assertThat(tally.examples()).isEmpty();
        assertThat(tally.deliveries()).isGreaterThan(100L * SPREAD_LOSING_SEEDS);
    }

    @Test
    void aSecondGroupIsOverriddenWhileTheFirstOnesLostNodeIsBeingRemoved() {
        assertThat(RandomRun.of(Setting.abandoningSpread(81_000_137)).failed()).isFalse();
    }

    @Test
    void everyPromiseHoldsThroughSleepsAndClocksThatAreSteppedInTurn() {
        Tally tally = Tally.of(
                1,
                16,
                Runtime.getRuntime().availableProcessors(),
                seed -> RandomRun.of(Setting.disturbingClocks(seed)),
                _ -> {});
        assertThat(tally.examples()).isEmpty();
    }

    @Test
    void everyPromiseHoldsThroughSleepsOfUpToFourNodesOfNine() {
        assertAllPass(8, seed -> Setting.disturbingClocks(seed, 9));
    }

    /** These programs outlast the doubt that the client's calls cast on the time. */
    @Test
    void noCallBetweenVatsWaitsForTheTimeToBeConfirmed() {
        assertAllPass(10, seed -> Setting.of(10 * seed, OptionalInt.empty()).withPace(50, 100));
    }

    @Test
    void aBusyKernelMayGatherItsBatch() {
        assertThat(RandomRun.of(Setting.of(230, OptionalInt.empty()).withPace(50, 100))
                        .failure())
                .isNull();
    }

    @Test
    void aKernelThatAlwaysGathersForTheLongestTimeIsCaught() throws ReflectiveOperationException {
        String gathering = "dev.vatline.kernel.flow.Gathering";
        Ablation slow = new Ablation(
                gathering,
                "usualNanos",
                code -> code.aload(0)
                        .getfield(ClassDesc.of(gathering), "busyNanos", CD_long)
                        .lconst_0()
                        .lcmp()
                        .i2l()
                        .loadConstant(2_000_000L)
                        .lmul()
                        .lreturn());

        assertThat(LongStream.rangeClosed(1, 60)
                        .mapToObj(slow.copyOf(TimedSymptom.class))
                        .anyMatch(it -> it.startsWith("PUNCTUALITY")))
                .isTrue();
    }

    @Test
    void aRestoredClusterThatIsSureOfWhatNeverRanIsCaught() throws ReflectiveOperationException {
        Ablation sure = new Ablation(
                "dev.vatline.wire.Outcome$Failure",
                "afterARestore",
                code -> code.aload(0).areturn());

        assertThat(LongStream.rangeClosed(1, SEEDS)
                        .mapToObj(sure.copyOf(RestoredSymptom.class))
                        .anyMatch(it -> it.endsWith("not [UNKNOWN]")))
                .isTrue();
    }

    @Test
    void everyPromiseHoldsWhileTheClustersVersionIsRaised() {
        assertAllPass(
                30, seed -> Setting.of(seed, OptionalInt.empty()).withMoves().withChore(Chore.RAISE));
    }

    @Test
    void everyPromiseHoldsOnOneNode() {
        assertAllPass(40, seed -> Setting.of(seed, OptionalInt.of(1)));
    }

    @Test
    void aClientThatMissesTheDrainOfTheOnlyNodeFindsItsHeir() {
        assertThat(RandomRun.of(Setting.of(330, OptionalInt.of(1))).failure()).isNull();
    }

    @Test
    void aRunIsNotJudgedWhileAClientReconnects() {
        assertThat(run(31_092_068).failed()).isFalse();
    }

    @Test
    void aSurveyDoesNotWaitForACloseThatEndedAtABrokenCycle() {
        assertThat(run(42_008_327).failed()).isFalse();
    }

    @Test
    void aSeedReproducesItsRunExactly() {
        LongStream.rangeClosed(1, 8)
                .parallel()
                .forEach(seed -> assertThat(run(seed)).isEqualTo(run(seed)));
    }

    @Test
    void aSeedReproducesEveryPacketOfARunWithServicesTopicsAndAnOperatorsDecisions() {
        Setting setting =
                Setting.of(68_100_012, OptionalInt.empty()).withEvents().withServices();

        assertThat(RandomRun.of(setting).fingerprints())
                .isNotEmpty()
                .isEqualTo(RandomRun.of(setting).fingerprints());
    }

    @Test
    void aNodeThatSendsBeforeItCommitsIsCaught() throws ReflectiveOperationException {
        ClassDesc leading = ClassDesc.of("dev.vatline.log.Leading");
        ClassDesc runnable = ClassDesc.of(Runnable.class.getName());
        ClassDesc doesNothing = ClassDesc.of(Thread.class.getName());
        MethodTypeDesc append = MethodTypeDesc.of(CD_void, CD_byte.arrayType(), CD_int, runnable);
        Ablation hasty = new Ablation(
                "dev.vatline.log.Leading",
                "append",
                code -> code.aload(0)
                        .aload(1)
                        .iload(2)
                        .new_(doesNothing)
                        .dup()
                        .invokespecial(doesNothing, INIT_NAME, MTD_void)
                        .invokevirtual(leading, Ablation.ORIGINAL, append)
                        .aload(3)
                        .invokeinterface(runnable, "run", MTD_void)
                        .return_());
        LongFunction<String> symptom = hasty.copyOf(Symptom.class);
        assertThat(LongStream.rangeClosed(1, 10 * SEEDS)
                        .filter(RandomRunsTest::isPlain)
                        .mapToObj(symptom)
                        .anyMatch(it -> it.startsWith("EXACTLY_ONCE")))
                .isTrue();
    }

    /** That fault mostly stops a kernel for good. A large cluster, or an operator, then waits for it at great cost. */
    private static boolean isPlain(long seed) {
        Setting setting = Setting.of(seed, OptionalInt.empty());
        return setting.chores().isEmpty() && setting.regions() * setting.nodesPerRegion() <= 3;
    }

    private static void assertAllPass(int seeds, LongFunction<Setting> setting) {
        int threads = Runtime.getRuntime().availableProcessors();
        assertThat(Tally.of(1, seeds, threads, seed -> RandomRun.of(setting.apply(seed)), _ -> {})
                        .examples())
                .isEmpty();
    }

    private static Verdict run(long seed) {
        return RandomRun.of(Setting.of(seed, OptionalInt.empty()));
    }
}
