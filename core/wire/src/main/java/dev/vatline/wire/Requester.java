package dev.vatline.wire;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * The client's request that a call or a step stems from. Only a session's kernel makes one, and no client's packet has a place for it.
 * It is saved from cluster version 6 on.
 *
 * @param isDirect false once a program has made a call of its own
 */
public record Requester(String holder, @Nullable String key, boolean isDirect) {
    private static final int HAS_KEY = 1;
    private static final int IS_DIRECT = 2;

    public Requester withKey(String other) {
        return new Requester(holder, other, isDirect);
    }

    public Requester indirect() {
        return isDirect ? new Requester(holder, key, false) : this;
    }

    /** About how much room it takes. */
    public int length() {
        return holder.length() + (key == null ? 0 : key.length());
    }

    public void write(Encoder out) {
        out.tag((key == null ? 0 : HAS_KEY) | (isDirect ? IS_DIRECT : 0)).text(holder);
        if (key != null) {
            out.text(key);
        }
    }

    public static Requester read(Decoder in) {
        int parts = in.below(2 * IS_DIRECT);
        return new Requester(in.text(), (parts & HAS_KEY) == 0 ? null : in.text(), (parts & IS_DIRECT) != 0);
    }
}
