package dev.vatline.log.raft;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;

/**
 * One of three voters that has lost its vote. It counts toward no commit, so both of the others have them all. One of them may
 * still be elected with its vote, under a {@link Permit}, and then gives that vote back.
 *
 * @param since the entry that took its vote
 * @param register names the keepers' list of permits at that time. Keepers that may have lost a permit begin a new list, and
 *     decide nothing about the reserves of an earlier one.
 */
public record Reserve(int member, LogPosition since, long register) {
    public static Reserve decode(Decoder in) {
        return new Reserve(in.count(), LogPosition.decode(in), in.number());
    }

    public Encoder encode(Encoder out) {
        return since.encode(out.number(member)).number(register);
    }

    public Permit permitFor(int voter) {
        return new Permit(this, voter);
    }

    public Permit cancellation() {
        return permitFor(Raft.NOBODY);
    }
}
