package dev.vatline.kernel.stream;

import java.util.List;

/**
 * After an override, each link skips the positions that the lost commits may have used. A fence could otherwise name a new frame,
 * and be satisfied by a lost one. A skip is stored, sent and acknowledged as a {@link Bundle} with no frames. It stays one
 * of the receiver's {@link Gaps} for good, so its positions never pass. See journal/bugs/a-lost-frame-satisfied-a-new-fence.md.
 */
final class Skips {
    static final int POSITIONS = 1 << 30;

    private Skips() {}

    static Bundle from(long firstSequence) {
        return new Bundle(firstSequence, POSITIONS, new byte[1], List.of());
    }

    /** How many real frames there are in whole bundles that span so many positions. */
    static long framesAmong(long positions) {
        return positions % POSITIONS;
    }
}
