package dev.vatline.node.ahead;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.util.List;

/**
 * What a leader has a follower act on once a batch is stored. Any of these may be lost. Each says how far the leader's term
 * is final, so a later one makes up for that.
 */
public sealed interface Briefing {
    long term();

    long finalThrough();

    /** A packet to release once the batch with the {@code awaited} number is final. */
    record Delegated(long term, long finalThrough, long awaited, byte[] packet) implements Briefing {}

    /**
     * A batch is stored. It is final once the one before it is, and its needs are.
     *
     * @param receivers the kernels that it sent to early
     */
    record Stored(long term, long finalThrough, long number, List<BatchId> needs, List<Integer> receivers)
            implements Briefing {}

    default byte[] encode() {
        return switch (this) {
            case Delegated delegated ->
                start(0).number(delegated.awaited).bytes(delegated.packet).finish();
            case Stored stored ->
                start(1).number(stored.number)
                        .list(stored.needs, BatchId::write)
                        .list(stored.receivers, (kernel, out) -> out.number(kernel))
                        .finish();
        };
    }

    static Briefing decode(byte[] bytes) {
        return Decoder.whole(
                bytes,
                in -> in.below(2) == 0
                        ? new Delegated(in.amount(), in.amount(), in.amount(), in.bytes())
                        : new Stored(
                                in.amount(),
                                in.amount(),
                                in.amount(),
                                in.list(BatchId::read),
                                in.list(Decoder::count)));
    }

    private Encoder start(int kind) {
        return new Encoder().number(kind).number(term()).number(finalThrough());
    }
}
