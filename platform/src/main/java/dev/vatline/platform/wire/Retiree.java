package dev.vatline.platform.wire;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;

/**
 * A kernel that is being retired, or has been. Its number then stands for its heir.
 *
 * @param isCounted whether it still counts toward its region's kernels, so that no new one is made in its place
 * @param hasStranded whether frames were stranded in it that some reference may still follow
 */
public record Retiree(int kernel, int heir, Stage stage, boolean isCounted, boolean hasStranded) {
    /** Stored by position. */
    public enum Stage {
        /** Its vats are moving out. Only this stage can be cancelled. */
        EMPTYING,
        /** It is giving its sessions, its promises and its part of the directory to its heir. */
        MERGING,
        /** Its heir serves its clients, and it passes on what other kernels still send to it. */
        MERGED,
        /** It has no replicas any more. */
        RETIRED;

        public Stage next() {
            return switch (this) {
                case EMPTYING -> MERGING;
                case MERGING -> MERGED;
                case MERGED, RETIRED -> RETIRED;
            };
        }
    }

    public static Retiree starting(int kernel, int heir) {
        return new Retiree(kernel, heir, Stage.EMPTYING, true, false);
    }

    public Retiree at(Stage next, boolean isAnyStranded) {
        return new Retiree(kernel, heir, next, isCounted, isAnyStranded);
    }

    public Retiree uncounted() {
        return new Retiree(kernel, heir, stage, false, hasStranded);
    }

    /** Whether it and its heir now depend on each other. One kernel at a time can be in that state. */
    public boolean isMerging() {
        return stage == Stage.MERGING || stage == Stage.MERGED;
    }

    void write(Encoder out) {
        out.number(kernel).number(heir).choice(stage).flag(isCounted).flag(hasStranded);
    }

    static Retiree read(Decoder in) {
        return new Retiree(in.count(), in.count(), in.choice(Stage.values()), in.flag(), in.flag());
    }
}
