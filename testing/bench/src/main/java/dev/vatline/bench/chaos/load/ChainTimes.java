package dev.vatline.bench.chaos.load;

import java.util.ArrayList;
import java.util.List;

/** How far over its floor each chain was, from its scheduled start. Any thread may use it. */
public final class ChainTimes {
    static final class Chain {
        private final long scheduledNanos;
        private final long floorNanos;
        private boolean ended;
        private long endNanos;

        private Chain(long scheduledNanos, long floorNanos) {
            this.scheduledNanos = scheduledNanos;
            this.floorNanos = floorNanos;
        }
    }

    private final long delayNanos;
    private final List<Chain> chains = new ArrayList<>();

    ChainTimes(double delayMillis) {
        this.delayNanos = Math.round(delayMillis * 1e6);
    }

    /** The worst of the chains that were under way between two times. One that has not ended counts until now. */
    public synchronized double worstOverFloorMillis(long fromNanos, long toNanos) {
        long nowNanos = System.nanoTime();
        long worstNanos = 0;
        for (Chain chain : chains) {
            long endNanos = chain.ended ? chain.endNanos : nowNanos;
            if (chain.scheduledNanos - toNanos < 0 && endNanos - fromNanos > 0) {
                worstNanos = Math.max(worstNanos, endNanos - chain.scheduledNanos - chain.floorNanos);
            }
        }
        return Math.round(worstNanos / 1e5) / 10.0;
    }

    /** Whether every chain that was scheduled before this time has ended. */
    public synchronized boolean haveEnded(long beforeNanos) {
        return chains.stream().allMatch(chain -> chain.ended || chain.scheduledNanos - beforeNanos >= 0);
    }

    synchronized Chain started(long scheduledNanos, String callerRegion, List<Network.Branch> path) {
        int crossings = path.getLast().region().equals(callerRegion) ? 0 : 1;
        String from = callerRegion;
        for (Network.Branch branch : path) {
            crossings += branch.region().equals(from) ? 0 : 1;
            from = branch.region();
        }
        var chain = new Chain(scheduledNanos, crossings * delayNanos);
        chains.add(chain);
        return chain;
    }

    synchronized void ended(Chain chain, long nowNanos) {
        chain.ended = true;
        chain.endNanos = nowNanos;
    }
}
