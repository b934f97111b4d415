package dev.vatline.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.rig.Plan;
import dev.vatline.kernel.rig.RandomRun;
import dev.vatline.oracle.Ablation;
import java.lang.classfile.CodeBuilder;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Takes one rule at a time out of a copy of the kernel. The seeds that the tests run must show what it was for. */
@Tag("long")
class AblationTest {
    /** Runs a seed inside the copy. */
    public static final class Symptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            return RandomRun.of(Plan.of(seed)).symptom();
        }
    }

    /** The same, for the time check. */
    public static final class SymptomInFineWeather implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            return RandomRun.of(Plan.of(seed).inFineWeather()).symptom();
        }
    }

    /** The same, with the forms of the newest cluster version. */
    public static final class SymptomAtNewestVersion implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            return RandomRun.atNewestVersion(Plan.of(seed)).symptom();
        }
    }

    @Test
    void ifANewLeaderIgnoredTheNotesOfFencesCallsWouldOvertake() throws Exception {
        assertCaught(SymptomAtNewestVersion.class, "order.FenceNotes$Mark", "giveTo", CodeBuilder::return_, "ORDER");
    }

    @Test
    void ifANotedEntryCouldLeaveMemoryCallsWouldOvertake() throws Exception {
        assertCaught(
                SymptomAtNewestVersion.class,
                "store.Table",
                "isNeeded",
                code -> code.iconst_0().ireturn(),
                "ORDER");
    }

    /** The same, while vats wait for their rows. */
    public static final class SymptomOnASlowDisk implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            return RandomRun.of(Plan.of(seed).withSlowDisk()).symptom();
        }
    }

    /** The same, while vats move together. */
    public static final class SymptomInHerds implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            return RandomRun.of(Plan.of(seed).withHerds()).symptom();
        }
    }

    @Test
    void ifNothingRanATurnAgainAfterItsWaitForTheDiskItsCallWouldBeLost() throws Exception {
        assertCaught(SymptomOnASlowDisk.class, "vat.DiskWaits", "postpone", CodeBuilder::return_, "EXACTLY_ONCE");
    }

    @Test
    void ifChangesWereNotSortedByVatMovedVatsCallsWouldOvertake() throws Exception {
        assertCaught(SymptomInHerds.class, "move.ChangedRows", "sort", CodeBuilder::return_, "ORDER");
    }

    @Test
    void withoutFencesCallsOvertake() throws Exception {
        assertCaught(
                Symptom.class,
                "link.Gate",
                "firstUnpassed",
                code -> code.lconst_0().lreturn(),
                "ORDER");
    }

    @Test
    void withoutSplicesCallsOvertake() throws Exception {
        assertCaught(
                Symptom.class,
                "order.Shortening",
                "needsSplice",
                code -> code.iconst_0().ireturn(),
                "ORDER");
    }

    @Test
    void withoutViaACallComesBeforeItsResolution() throws Exception {
        assertCaught(Symptom.class, "order.Shortening", "settleVia", CodeBuilder::return_, "RESOLUTION_FIRST");
    }

    @Test
    void withoutLingeringCallsOvertake() throws Exception {
        assertCaught(
                Symptom.class,
                "order.Retirement",
                "lingers",
                code -> code.iconst_0().ireturn(),
                "ORDER");
    }

    @Test
    void withoutDuplicateDetectionCallsRunTwice() throws Exception {
        assertCaught(
                Symptom.class, "link.Links", "isNew", code -> code.iconst_1().ireturn(), "EXACTLY_ONCE");
    }

    @Test
    void ifEverySpliceWaitedForItsCloseCallsWouldBeLate() throws Exception {
        assertCaught(
                SymptomInFineWeather.class,
                "order.Shortening",
                "knowsPredecessors",
                code -> code.iconst_0().ireturn(),
                "PUNCTUALITY");
    }

    @Test
    void ifACopyDidNotSayWhoseCallsItFollowsCallsWouldBeLate() throws Exception {
        assertCaught(
                SymptomInFineWeather.class,
                "frame.Past",
                "caller",
                code -> code.lconst_0().lreturn(),
                "PUNCTUALITY");
    }

    private static void assertCaught(
            Class<? extends LongFunction<String>> run,
            String type,
            String method,
            Consumer<CodeBuilder> body,
            String rule)
            throws ReflectiveOperationException {
        LongFunction<String> symptom = new Ablation("dev.vatline.kernel." + type, method, body).copyOf(run);
        long first = LongStream.range(0, RandomRunsTest.SEEDS / 4)
                .filter(seed -> symptom.apply(seed).startsWith(rule))
                .findFirst()
                .orElse(-1);
        System.out.printf("Without %s.%s, seed %d breaks %s%n", type, method, first, rule);
        assertThat(first).as("the first seed that breaks " + rule).isNotNegative();
    }
}
