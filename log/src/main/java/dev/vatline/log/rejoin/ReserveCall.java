package dev.vatline.log.rejoin;

import dev.vatline.log.raft.Members;
import dev.vatline.log.raft.Peers;
import dev.vatline.log.raft.Permit;

/**
 * Lets one of two voters go on with the reserve, when the other is absent. It first has the keepers record a {@link Permit}, since
 * it might forget that it did so, and a gate that knew nothing of it would not wait for the reserve.
 */
public final class ReserveCall {
    private static final int ASKING_TICKS = 3;

    private final int self;
    private final Peers peers;
    private final RollCall rollCall;
    private Permit latest = Permit.NONE;
    private int ticks;

    public ReserveCall(int self, Peers peers, RollCall rollCall) {
        this.self = self;
        this.peers = peers;
        this.rollCall = rollCall;
    }

    /** While there is no leader. A permit makes reboots wait for the reserve, so none is taken until it can be used. */
    public void tick(Members members) {
        if (members.reserve() != null && awaitsPermit(members) && ticks++ % ASKING_TICKS == 0) {
            peers.askKeepers(members.reserve().permitFor(self), permit -> latest = latest.orLater(permit));
        }
    }

    public boolean awaitsPermit(Members members) {
        return rollCall.needsReserve(members) && !isPermitted(members);
    }

    boolean isPermitted(Members members) {
        return members.reserve() != null && latest.equals(members.reserve().permitFor(self));
    }
}
