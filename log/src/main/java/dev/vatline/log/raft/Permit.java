package dev.vatline.log.raft;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;

/**
 * The keepers' decision on which voter may be elected by a {@link Reserve}. They decide once for each reserve, so a permit
 * stays true however late it arrives.
 *
 * @param holder a voter, or {@link Raft#NOBODY} if the reserve is cancelled
 */
public record Permit(Reserve reserve, int holder) {
    public static Permit decode(Decoder in) {
        return new Permit(Reserve.decode(in), in.count() - 1);
    }

    public Encoder encode(Encoder out) {
        return reserve.encode(out).number(holder + 1L);
    }
}
