package dev.vatline.kernel.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a sender makes of a list of stuck frames that has more targets than it can name. */
class StuckListTest {
    private static final int TARGETS = 10_000;
    private static final long PASSED = 70;

    @ParameterizedTest
    @EnumSource(names = {"OBJECT", "PROMISE"})
    void noStuckFrameIsTakenToHavePassedAndNearlyAllOthersAre(Names.Kind kind) {
        StuckFrames listed = new StuckFrames(PASSED);
        IntStream.rangeClosed(1, TARGETS).forEach(i -> listed.add(PASSED + 2L * i - 1, Names.of(1, 2L * i - 1, kind)));
        listed.through = PASSED + 2L * TARGETS;
        Encoder out = new Encoder();
        listed.write(out);
        StuckFrames heard = Decoder.whole(out.finish(), StuckFrames::read);

        int[] waiting = IntStream.rangeClosed(1, 2 * TARGETS)
                .filter(i -> !heard.hasPassed(Names.of(1, i, kind), PASSED + i))
                .toArray();
        assertThat(IntStream.of(waiting).filter(i -> i % 2 == 1)).hasSize(TARGETS);
        assertThat(waiting.length - TARGETS).isLessThan(TARGETS / 50);
    }

    @Test
    void nearlyAllOthersHavePassedBesideVeryManyStuckTargets() {
        int targets = 15 * TARGETS;
        StuckFrames listed = new StuckFrames(PASSED);
        IntStream.rangeClosed(1, targets)
                .forEach(i -> listed.add(PASSED + 2L * i - 1, Names.of(1, 2L * i - 1, Names.Kind.OBJECT)));
        listed.through = PASSED + 2L * targets;

        Encoder out = new Encoder();
        listed.write(out);
        StuckFrames heard = Decoder.whole(out.finish(), StuckFrames::read);

        assertThat(IntStream.rangeClosed(1, targets))
                .noneMatch(i -> heard.hasPassed(Names.of(1, 2L * i - 1, Names.Kind.OBJECT), PASSED + 2L * i - 1));
        long heldBack = IntStream.rangeClosed(1, targets)
                .filter(i -> !heard.hasPassed(Names.of(1, 2L * i, Names.Kind.OBJECT), PASSED + 2L * i))
                .count();

        assertThat(heldBack).isLessThan(targets / 50);
    }
}
