package dev.vatline.kernel.frame;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import org.jspecify.annotations.Nullable;

/**
 * The calls on a promise that a copy of it follows, named by the last of them. Each of the others is ahead of that one on
 * the old path, so whoever follows it follows them all.
 *
 * @param caller the vat that sent it, or {@link Names#NONE} if several vats may have
 * @param last null if no one call is known to be the last
 */
public record Past(long caller, Call.@Nullable Tag last) {
    /** More than one takes. */
    static final int BYTES = 32;

    public static final Past SEVERAL = new Past(Names.NONE, null);

    /** Whether it is known to have all of another's calls. */
    public boolean includes(Past other) {
        return last != null
                && other.last != null
                && last.ticket() == other.last.ticket()
                && last.calls() >= other.last.calls();
    }

    public Past and(Past other) {
        if (includes(other)) {
            return this;
        }
        return other.includes(this) ? other : new Past(caller == other.caller ? caller : Names.NONE, null);
    }

    public void write(Encoder out) {
        out.name(caller).optional(last, Call.Tag::write);
    }

    public static Past read(Decoder in) {
        return new Past(in.name(), in.optional(Call.Tag::read));
    }
}
