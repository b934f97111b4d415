package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.util.List;

/**
 * Where a link's first new frames after a {@linkplain Doubts doubt} begin. Commits that were lost may have given their numbers
 * to other frames. So packets list the forks that the peer has yet to confirm, and it passes one only if it has had no frame
 * beyond it. Otherwise it takes no more frames, and its report shows the sender its loss.
 *
 * @param stamp the kernel's time, which tells it from a fork that was lost
 * @param after the last frame before it
 */
record Fork(long stamp, long after) {
    /** The stamp of a peer that has passed no fork. */
    static final long NONE = 0;

    /** The last frame that a peer can rightly have had, by the last fork that it has passed. */
    static long mostHad(List<Fork> forks, long passedStamp) {
        List<Fork> ahead = ahead(forks, passedStamp);
        return ahead.isEmpty() ? Long.MAX_VALUE : ahead.getFirst().after;
    }

    static List<Fork> ahead(List<Fork> forks, long passedStamp) {
        for (int index = 0; index < forks.size(); index++) {
            if (forks.get(index).stamp == passedStamp) {
                return List.copyOf(forks.subList(index + 1, forks.size()));
            }
        }
        return forks;
    }

    void write(Encoder out) {
        out.number(stamp).number(after);
    }

    static Fork read(Decoder in) {
        return new Fork(in.amount(), in.amount());
    }
}
