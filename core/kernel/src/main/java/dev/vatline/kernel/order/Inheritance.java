package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.frame.Past;

/**
 * Other vats' calls on a promise, which a holder must follow because its copies did.
 *
 * @param ownCalls how many calls the holder had sent when the last of these copies came. Any later one is behind them all.
 * @param isAheadOfWatch whether they all came with the entry's first copy, so that the answer to its watch follows them
 */
record Inheritance(Past past, long ownCalls, boolean isAheadOfWatch) {
    void write(Encoder out) {
        past.write(out);
        out.number(ownCalls).flag(isAheadOfWatch);
    }

    static Inheritance read(Decoder in) {
        return new Inheritance(Past.read(in), in.number(), in.flag());
    }
}
