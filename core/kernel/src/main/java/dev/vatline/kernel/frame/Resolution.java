package dev.vatline.kernel.frame;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;

/** What a place is resolved to. */
public sealed interface Resolution permits Answer, Resolution.Onward {
    /**
     * Another unresolved promise.
     *
     * @param hold the position of the frame that added one to its count, for the place that will forward to it
     * @param fence what that place's frames must follow. Only the one that gives the count back must follow {@code hold}.
     * @param isYounger whether it is known to have been made after the promise that is resolved to it
     */
    record Onward(long promise, int home, long hold, long[] fence, boolean isYounger) implements Resolution {
        private static final int ANSWER_TAG = 1;
        private static final int YOUNGER = 2;
        private static final int WITH_FENCE = 4;

        /** One whose hold is its fence. */
        public Onward(long promise, int home, long hold) {
            this(promise, home, hold, new long[] {hold}, false);
        }

        public Onward asYounger() {
            return new Onward(promise, home, hold, fence, true);
        }

        public void writeFields(Encoder out) {
            out.name(promise).number(home).name(hold);
        }

        public static Onward readFields(Decoder in) {
            return new Onward(in.name(), in.below(Names.MAX_KERNELS), in.name());
        }
    }

    default void write(Encoder out) {
        switch (this) {
            case Answer answer -> answer.writeFields(out.tag(Onward.ANSWER_TAG));
            case Onward onward -> {
                boolean hasFence = onward.fence.length != 1 || onward.fence[0] != onward.hold;
                onward.writeFields(
                        out.tag((onward.isYounger ? Onward.YOUNGER : 0) | (hasFence ? Onward.WITH_FENCE : 0)));
                if (hasFence) {
                    out.names(onward.fence);
                }
            }
        }
    }

    static Resolution read(Decoder in) {
        int tag = in.tag();
        if (tag == Onward.ANSWER_TAG) {
            return Answer.readFields(in);
        }
        if ((tag & ~(Onward.YOUNGER | Onward.WITH_FENCE)) != 0) {
            throw Decoder.unknown("resolution", tag);
        }
        Onward plain = Onward.readFields(in);
        long[] fence = (tag & Onward.WITH_FENCE) != 0 ? in.names() : plain.fence;
        return new Onward(plain.promise, plain.home, plain.hold, fence, (tag & Onward.YOUNGER) != 0);
    }
}
