package dev.vatline.wire;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;

/** The 128 bits of a {@linkplain Act.Label label} or a {@linkplain Act.Kin kin}. They must be evenly spread, as a hash's are. */
public record LabelId(long high, long low) {
    /** Its key in an index. */
    public long slot() {
        return high >>> 1;
    }

    public void write(Encoder out) {
        out.number(high).number(low);
    }

    public static LabelId read(Decoder in) {
        return new LabelId(in.number(), in.number());
    }
}
