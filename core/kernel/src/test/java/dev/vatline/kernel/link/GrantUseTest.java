package dev.vatline.kernel.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Part;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.wire.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One packet has a small answer, and then the first half of a large call. */
class GrantUseTest {
    private static final int HALF_BYTES = 128 << 10;

    private final Chunk small = new Chunk(1, 1, 0, 1, new Part(20, new byte[20]));
    private final Chunk half = new Chunk(2, 1, 0, 2, new Part(2 * HALF_BYTES, new byte[HALF_BYTES]));

    @Test
    void aFreeAnswerDoesNotFreeThePartOfALargeCallThatTravelsWithIt() {
        GrantUse use = packet(true);

        assertThat(use.bytes).isEqualTo(HALF_BYTES);
        assertThat(use.frames).isZero();
    }

    @Test
    void anAnswerThatIsNotFreeUsesItsCost() {
        GrantUse use = packet(false);

        assertThat(use.bytes).isEqualTo(small.cost() + HALF_BYTES);
        assertThat(use.frames).isOne();
    }

    private GrantUse packet(boolean isFree) {
        Envelope answer = new Envelope(1, Position.of(0, 1), Fence.NONE, SendQueue.SHARED);
        answer.fill(new Frame.Resolved(1, 1, new Answer(Outcome.Data.NOTHING, List.of(), new long[0])));
        GrantUse use = new GrantUse(() -> isFree);
        use.add(small, List.of(answer));
        use.add(half, List.of());
        return use;
    }
}
