package dev.vatline.kernel.frame;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Frames that format 2 may have left in an outbox or at a gate. */
class FormerFramesTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anUndoneCallIsListedOrDroppedAsItsFlagSaid(boolean isListed) {
        byte[] row = new Encoder().name(700).name(900).number(5).finish();
        byte[] stored =
                new Encoder().tag(11).name(700).bytes(row).flag(isListed).finish();

        var undone = (MoveFrame.Undone) Decoder.whole(stored, MoveFrame::readFields);

        assertThat(undone.vat()).isEqualTo(700);
        assertThat(undone.call()).isEqualTo(900);
        assertThat(undone.row()).isEqualTo(isListed ? row : null);
    }
}
