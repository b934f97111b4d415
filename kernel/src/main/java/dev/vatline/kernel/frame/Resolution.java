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
     * @param isYounger whether it is known to have been made after the promise that is resolved to it
     */
    record Onward(long promise, int home, long hold, boolean isYounger) implements Resolution {
        private static final int TAG = 0;
        private static final int YOUNGER_TAG = 2;

        public Onward(long promise, int home, long hold) {
            this(promise, home, hold, false);
        }

        public Onward asYounger() {
            return new Onward(promise, home, hold, true);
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
            case Answer answer -> answer.writeFields(out.flag(true));
            case Onward onward -> onward.writeFields(out.tag(onward.isYounger ? Onward.YOUNGER_TAG : Onward.TAG));
        }
    }

    static Resolution read(Decoder in) {
        return switch (in.below(Onward.YOUNGER_TAG + 1)) {
            case Onward.TAG -> Onward.readFields(in);
            case Onward.YOUNGER_TAG -> Onward.readFields(in).asYounger();
            default -> Answer.readFields(in);
        };
    }
}
