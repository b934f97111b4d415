package dev.vatline.log.raft;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;

/**
 * What a replica must remember besides its entries.
 *
 * @param vote whom it voted for in this term, or -1
 * @param isImpaired whether it started from an empty or damaged disk and has not caught up since
 */
public record HardState(int term, int vote, boolean isImpaired) {
    public static final HardState BLANK = new HardState(0, -1, true);

    private static final int UNHEARD_TERMS = 100_000;
    private static final int TERMS_APART = 100;

    public static HardState decode(Decoder in) {
        return new HardState(in.count(), in.count() - 1, in.flag());
    }

    public Encoder encode(Encoder out) {
        return out.number(term).number(vote + 1L).flag(isImpaired);
    }

    /**
     * Skips the terms that absent members may have led unheard. If one of them returned, its entries could not be told from
     * others of the same term and index. Term zero stays, since it shows that a group is new.
     */
    public HardState afterOverride(int member) {
        return term == 0 ? this : new HardState(termAfterOverride(term, member), -1, isImpaired);
    }

    /** Each member skips to a term of its own, in case it is only cut off from another that is overridden too. */
    public static int termAfterOverride(int term, int member) {
        return term == 0 ? 0 : term + UNHEARD_TERMS + member * TERMS_APART;
    }

    /** Whether only an override can have come between two terms. */
    public static boolean isOverrideBetween(int earlier, int later) {
        return later - earlier > UNHEARD_TERMS / 2;
    }

    public HardState impaired(boolean impaired) {
        return new HardState(term, vote, impaired);
    }
}
