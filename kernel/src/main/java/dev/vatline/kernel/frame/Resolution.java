package dev.vatline.kernel.frame;

import dev.vatline.kernel.bytes.Decoder;
import dev.vatline.kernel.bytes.Encoder;
import dev.vatline.kernel.turn.Names;

/** What a place is resolved to. */
public sealed interface Resolution permits Answer, Resolution.Onward {
    /**
     * Another unresolved promise.
     *
     * @param hold the position of the frame that added one to its count, for the place that will forward to it
     */
    record Onward(long promise, int home, long hold) implements Resolution {}

    default void write(Encoder out) {
        switch (this) {
            case Answer answer -> answer.writeFields(out.flag(true));
            case Onward onward ->
                out.flag(false).name(onward.promise).number(onward.home).name(onward.hold);
        }
    }

    static Resolution read(Decoder in) {
        return in.flag() ? Answer.readFields(in) : new Onward(in.name(), in.below(Names.MAX_KERNELS), in.name());
    }
}
