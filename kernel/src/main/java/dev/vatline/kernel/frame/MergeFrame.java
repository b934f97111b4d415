package dev.vatline.kernel.frame;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import java.util.List;

/** The frames that only a kernel's merge into its heir causes. */
public sealed interface MergeFrame extends MoveFrame {
    /**
     * From the retiring kernel to every other, which answers with {@link Heard}.
     *
     * @param followsLoss whether a fence into the retiring kernel may name a frame that was lost
     * @param stranded the positions there that must never count as passed
     */
    record Notice(int kernel, int heir, MergeStage stage, boolean followsLoss, long[] stranded) implements MergeFrame {}

    /** Answers a notice. The kernel's frames after this sequence number were all sent with the notice in force. */
    record Heard(int kernel, long sequence) implements MergeFrame {}

    /** Rows for the heir, and the first serial number that the retiring kernel has not used. */
    record Page(int kernel, long nextSerial, List<CopiedRow> rows) implements MergeFrame {}

    /** Says that a vat or a place which the heir has been given has work to do. */
    record Ready(long subject) implements MergeFrame {}

    default void writeMergeFields(Encoder out) {
        switch (this) {
            case Notice it ->
                out.tag(0)
                        .number(it.kernel)
                        .number(it.heir)
                        .choice(it.stage)
                        .flag(it.followsLoss)
                        .names(it.stranded);
            case Heard it -> out.tag(1).number(it.kernel).number(it.sequence);
            case Page it -> out.tag(2).number(it.kernel).number(it.nextSerial).list(it.rows, CopiedRow::write);
            case Ready it -> out.tag(3).name(it.subject);
        }
    }

    static MergeFrame readMergeFields(Decoder in) {
        int tag = in.tag();
        return switch (tag) {
            case 0 ->
                new Notice(
                        in.below(Names.MAX_KERNELS),
                        in.below(Names.MAX_KERNELS),
                        in.choice(MergeStage.values()),
                        in.flag(),
                        in.names());
            case 1 -> new Heard(in.below(Names.MAX_KERNELS), in.amount());
            case 2 -> new Page(in.below(Names.MAX_KERNELS), in.amount(), in.list(CopiedRow::read));
            case 3 -> new Ready(in.name());
            default -> throw Decoder.unknown("frame of a merge", tag);
        };
    }
}
