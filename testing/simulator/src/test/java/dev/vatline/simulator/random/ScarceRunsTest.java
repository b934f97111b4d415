package dev.vatline.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.oracle.Ablation;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A {@link Scarcity} among the faults. */
@Tag("long")
class ScarceRunsTest {
    /** The first seed in which every node's syncs take over 1.5 s. */
    private static final long SLOW_DISKS = 6;

    /** The first eight such seeds. About half of them depend on how leaders hand over. */
    private static final List<Long> ALL_SLOW_DISKS = List.of(SLOW_DISKS, 35L, 64L, 73L, 92L, 149L, 163L, 191L);

    /** Runs a seed inside a copy of the project. */
    public static final class Symptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            Verdict verdict = RandomRun.of(Setting.spread(seed).withScarcity());
            return verdict.failed() ? verdict.toString() : "";
        }
    }

    /** Between them they have each shortage, on one node, in a region and everywhere. */
    @ParameterizedTest
    @ValueSource(longs = {1, 4, SLOW_DISKS, 7})
    void everyPromiseHoldsAndCallsGoOnWhileNodesRunShort(long seed) {
        assertThat(new Symptom().apply(seed)).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "a client's request is not sent in ten minutes", withExceptions = AssertionError.class)
    void aClientIsServedAfterFaultsWhileEveryDiskIsSlow() {
        String symptom = new Symptom().apply(149);
        if (!symptom.isEmpty() && !symptom.contains("(not sent yet)")) {
            throw new IllegalStateException("the run fails in another way: " + symptom);
        }

        assertThat(symptom).isEmpty();
    }

    @Test
    void theRunsFailIfALeaderHandsOverToADiskThatIsNoQuicker() throws ReflectiveOperationException {
        LongFunction<String> without = new Ablation(
                        "dev.vatline.log.MembershipChanger",
                        "hasQuickerDisk",
                        code -> code.iconst_1().ireturn())
                .copyOf(Symptom.class);

        Predicate<String> isStall =
                Pattern.compile("a burst makes no progress|no answer after").asPredicate();
        var seed = ALL_SLOW_DISKS.stream()
                .filter(each -> isStall.test(without.apply(each)))
                .findFirst();

        assertThat(seed).isPresent();
        assertThat(new Symptom().apply(seed.orElseThrow())).isEmpty();
    }
}
