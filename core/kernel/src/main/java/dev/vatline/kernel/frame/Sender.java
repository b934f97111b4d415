package dev.vatline.kernel.frame;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;

/**
 * The vat or the session that sent a call straight to an object with a {@linkplain dev.vatline.wire.Act.Kin kin}. No other call names
 * its sender, so one that came through a promise does not.
 *
 * @param followsUnnamed whether its last calls to that kin came through a promise, and may have reached another object
 */
public record Sender(long vat, boolean followsUnnamed) {
    void write(Encoder out) {
        out.name(vat).flag(followsUnnamed);
    }

    static Sender read(Decoder in) {
        return new Sender(in.name(), in.flag());
    }
}
