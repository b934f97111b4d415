package dev.vatline.node;

import dev.vatline.kernel.Settings;
import dev.vatline.node.peer.Crowding;

/**
 * What an operator can tune in a node.
 *
 * @param checkInMillis how often a node tells the keepers that it is alive, and asks for a newer charter
 * @param deadAfterMillis how long a node must be absent before its replicas are rebuilt elsewhere
 * @param warmNodes a cluster of at most this many nodes opens its connections before they are needed
 * @param secondCopies whether packets between regions may go twice, to hide a lost one
 * @param maxClients how many clients may be connected to this node at once
 * @param crowd when a node has its neighbours gather its packets. Only tests change it.
 * @param balances whether it reports its load, so that work can be moved off it
 * @param diverts whether it goes round a cut through a third region. Only tests change it.
 * @param runsAhead whether spread kernels send to their neighbours before a commit that crosses regions. That saves a round
 *     trip between regions on each hop within one. It is off because a kernel whose leader fails together with the map must
 *     then wait for the map, and because it slows hops between regions. Turn it on if most hops stay within a region. See
 *     journal/running-ahead-and-the-map.md.
 */
public record Tuning(
        Settings kernel,
        long checkInMillis,
        long deadAfterMillis,
        int warmNodes,
        boolean secondCopies,
        int maxClients,
        Crowding.Threshold crowd,
        boolean balances,
        boolean diverts,
        boolean runsAhead) {
    public static final Tuning DEFAULT = new Tuning(Settings.DEFAULT, 3_000, 60_000, 32, true, 10_000);

    private static final int HEAP_BYTES_PER_CLIENT = 48 << 10;

    public Tuning(
            Settings kernel,
            long checkInMillis,
            long deadAfterMillis,
            int warmNodes,
            boolean secondCopies,
            int maxClients) {
        this(
                kernel,
                checkInMillis,
                deadAfterMillis,
                warmNodes,
                secondCopies,
                maxClients,
                Crowding.Threshold.DEFAULT,
                true,
                true,
                false);
    }

    public Tuning with(Crowding.Threshold threshold) {
        return new Tuning(
                kernel,
                checkInMillis,
                deadAfterMillis,
                warmNodes,
                secondCopies,
                maxClients,
                threshold,
                balances,
                diverts,
                runsAhead);
    }

    public Tuning with(Settings settings) {
        return new Tuning(
                settings,
                checkInMillis,
                deadAfterMillis,
                warmNodes,
                secondCopies,
                maxClients,
                crowd,
                balances,
                diverts,
                runsAhead);
    }

    public Tuning withDeadAfterMillis(long millis) {
        return new Tuning(
                kernel,
                checkInMillis,
                millis,
                warmNodes,
                secondCopies,
                maxClients,
                crowd,
                balances,
                diverts,
                runsAhead);
    }

    public Tuning withBalancing(boolean isOn) {
        return new Tuning(
                kernel,
                checkInMillis,
                deadAfterMillis,
                warmNodes,
                secondCopies,
                maxClients,
                crowd,
                isOn,
                diverts,
                runsAhead);
    }

    public Tuning withRunningAhead(boolean isOn) {
        return new Tuning(
                kernel,
                checkInMillis,
                deadAfterMillis,
                warmNodes,
                secondCopies,
                maxClients,
                crowd,
                balances,
                diverts,
                isOn);
    }

    public Tuning withoutDiversions() {
        return new Tuning(
                kernel,
                checkInMillis,
                deadAfterMillis,
                warmNodes,
                secondCopies,
                maxClients,
                crowd,
                balances,
                false,
                runsAhead);
    }

    /** With the limits on memory that fit this heap. */
    Tuning forHeap(long heapBytes, int kernels) {
        return new Tuning(
                kernel.with(kernel.caps().forHeap(heapBytes, kernels)),
                checkInMillis,
                deadAfterMillis,
                warmNodes,
                secondCopies,
                (int) Math.min(maxClients, heapBytes / HEAP_BYTES_PER_CLIENT),
                crowd,
                balances,
                diverts,
                runsAhead);
    }
}
