package dev.vatline.node.ahead;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.util.List;
import java.util.Optional;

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
     * A batch is stored. It is final once the one before it is, and either its needs are final or its causes are stored.
     *
     * @param causes those that no earlier batch had. A leader at version 5 does not say.
     * @param receivers the kernels that it sent to early
     */
    record Stored(
            long term,
            long finalThrough,
            long number,
            List<BatchId> needs,
            Optional<List<BatchId>> causes,
            List<Integer> receivers)
            implements Briefing {}

    default byte[] encode() {
        return switch (this) {
            case Delegated delegated ->
                start(0).number(delegated.awaited).bytes(delegated.packet).finish();
            case Stored stored -> {
                Encoder out = start(stored.causes.isEmpty() ? 1 : 2)
                        .number(stored.number)
                        .list(stored.needs, BatchId::write);
                stored.causes.ifPresent(causes -> out.list(causes, BatchId::write));
                yield out.list(stored.receivers, (kernel, to) -> to.number(kernel))
                        .finish();
            }
        };
    }

    static Briefing decode(byte[] bytes) {
        return Decoder.whole(bytes, in -> {
            int kind = in.below(3);
            return kind == 0
                    ? new Delegated(in.amount(), in.amount(), in.amount(), in.bytes())
                    : new Stored(
                            in.amount(),
                            in.amount(),
                            in.amount(),
                            in.list(BatchId::read),
                            kind == 1 ? Optional.empty() : Optional.of(in.list(BatchId::read)),
                            in.list(Decoder::count));
        });
    }

    private Encoder start(int kind) {
        return new Encoder().number(kind).number(term()).number(finalThrough());
    }
}
