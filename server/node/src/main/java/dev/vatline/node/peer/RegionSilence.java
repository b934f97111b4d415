package dev.vatline.node.peer;

import dev.vatline.kernel.flow.PeerPolicy;

/**
 * Tells a region that is cut off from a node that has gone. Replacing every silent connection to such a region would
 * cost each of its nodes hundreds of handshakes at the heal, just when its backlog arrives. So they are kept for TCP to
 * resume, and only one at a time is replaced, in case they never will.
 */
final class RegionSilence {
    /** What was on its way when the region fell silent may arrive for this long. */
    private static final long IN_FLIGHT_MILLIS = 1_000;

    /** Less than a voter's silence must last before it is absent. */
    private static final long LATELY_MILLIS = 1_500;

    private long heardMillis = Long.MIN_VALUE;
    private long cutMillis = Long.MIN_VALUE;
    private long replacedMillis = Long.MIN_VALUE;

    void heard(long nowMillis) {
        heardMillis = nowMillis;
    }

    boolean isHeard(long nowMillis) {
        return heardMillis > nowMillis - LATELY_MILLIS;
    }

    /** Notes a connection to the region that has owed an answer since {@code sinceMillis}. */
    void unanswered(long sinceMillis, long nowMillis) {
        long silentFromMillis = sinceMillis + IN_FLIGHT_MILLIS;
        if (heardMillis < silentFromMillis && silentFromMillis < nowMillis) {
            cutMillis = nowMillis;
        }
    }

    /** Whether the region is silent, or has been heard again so lately that its connections may still be resuming. */
    boolean isCutOff(long nowMillis) {
        return cutMillis > nowMillis - PeerPolicy.RESUMING_MILLIS;
    }

    /** Whether a connection that TCP cannot get through may be replaced now. If so, it must be. */
    boolean allowsReplacement(long nowMillis) {
        if (isCutOff(nowMillis) && replacedMillis > nowMillis - PeerPolicy.UNREACHABLE_MILLIS) {
            return false;
        }
        replacedMillis = nowMillis;
        return true;
    }
}
