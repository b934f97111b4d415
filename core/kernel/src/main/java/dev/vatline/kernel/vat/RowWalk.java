package dev.vatline.kernel.vat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;

/** How far a walk through some spaces of a vat's rows has got. See {@code VatRows.walk}. */
public final class RowWalk {
    public static final byte[] NO_KEY = {};

    /** An index into the list of spaces. */
    public int space;

    /** The object, entry or other row of the vat's that is next, or whose rows are being visited. */
    public long parent;

    /** The last of that parent's rows to have been visited. */
    public byte[] lastKey = NO_KEY;

    void write(Encoder out) {
        out.number(space).number(parent).bytes(lastKey);
    }

    static RowWalk read(Decoder in) {
        RowWalk walk = new RowWalk();
        walk.space = in.count();
        walk.parent = in.number();
        walk.lastKey = in.bytes();
        return walk;
    }
}
