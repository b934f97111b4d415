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
     */
    record Onward(long promise, int home, long hold) implements Resolution {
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
            case Onward onward -> onward.writeFields(out.flag(false));
        }
    }

    static Resolution read(Decoder in) {
        return in.flag() ? Answer.readFields(in) : Onward.readFields(in);
    }
}
