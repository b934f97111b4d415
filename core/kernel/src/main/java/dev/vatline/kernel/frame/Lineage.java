package dev.vatline.kernel.frame;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;

/**
 * Finds a call that waits for its own result, in constant space.
 *
 * <p>A result's place keeps its call's lineage. A call that goes through that place is stuck behind that call, and
 * takes over its anchor. So an anchor travels backward along the waits, and in a ring it comes back to the call that
 * it names. The anchor moves each time that the distance doubles, as in Brent's method, so it ends up inside the ring.
 *
 * @param call {@link Names#NONE} for a call whose result has no place, as nothing can wait behind that
 * @param anchor a call that this one is behind, or this one
 */
public record Lineage(long call, long anchor, long distance) {
    public static final Lineage NONE = new Lineage(Names.NONE, Names.NONE, 0);

    public static Lineage of(long call) {
        return new Lineage(call, call, 0);
    }

    /** Whether going through the result of {@code ahead} would put this call behind itself. */
    public boolean closesRing(Lineage ahead) {
        return call != Names.NONE && (call == ahead.call || call == ahead.anchor);
    }

    /** This call's lineage once it has gone through the result of {@code ahead}. */
    public Lineage behind(Lineage ahead) {
        if (call == Names.NONE || ahead.call == Names.NONE) {
            return this;
        }
        long further = ahead.distance + 1;
        return new Lineage(call, Long.bitCount(further) == 1 ? call : ahead.anchor, further);
    }

    public void write(Encoder out) {
        out.flag(call != Names.NONE);
        if (call != Names.NONE) {
            out.name(call).name(anchor).number(distance);
        }
    }

    public static Lineage read(Decoder in) {
        return in.flag() ? new Lineage(in.name(), in.name(), in.number()) : NONE;
    }
}
