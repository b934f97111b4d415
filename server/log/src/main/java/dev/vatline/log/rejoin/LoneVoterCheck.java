package dev.vatline.log.rejoin;

import org.jspecify.annotations.Nullable;

/**
 * A lone voter passes the gate on the word of its node's map, which is as old as its disk. A newer map may name members
 * that have the group's real history. Then it must go back to the gate and ask them, before it ends their move or feeds them.
 */
public final class LoneVoterCheck {
    private final int self;

    /** The gate that it passed alone, for as long as that is in doubt. */
    private @Nullable RejoinCheck passed;

    private boolean wasConfirmed;

    public LoneVoterCheck(int self) {
        this.self = self;
    }

    public void passed(RejoinCheck gate) {
        passed = gate.isLone() ? gate : null;
        wasConfirmed = false;
    }

    /** Takes note of the node's latest wishes, and returns whether the replica must pass the gate again. */
    public boolean isChallengedBy(DesiredMembers wishes) {
        if (passed == null) {
            return false;
        }
        if (passed.knowsOf(wishes.members()) && passed.knowsOf(wishes.leaving())) {
            wasConfirmed |= wishes.areRecent();
            return false;
        }
        // A current map named nobody else, so in a move away from here the others are newcomers. But if another is
        // leaving too, then this replica missed a move to that one, and whoever confirmed its map was as far behind.
        boolean isOrdinaryMove = wasConfirmed && !wishes.members().contains(self) && passed.knowsOf(wishes.leaving());
        passed = null;
        return !isOrdinaryMove;
    }
}
