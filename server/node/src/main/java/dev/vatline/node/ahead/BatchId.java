package dev.vatline.node.ahead;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;

/** Names a batch. Each term numbers its batches from one. */
public record BatchId(int kernel, long term, long number) {
    void write(Encoder out) {
        out.number(kernel).number(term).number(number);
    }

    static BatchId read(Decoder in) {
        return new BatchId(in.count(), in.amount(), in.amount());
    }
}
