package dev.vatline.node;

import dev.vatline.kernel.Settings;
import dev.vatline.node.peer.Crowding;
import dev.vatline.node.peer.PeerRouter;

/**
 * What an operator can tune in a node.
 *
 * @param checkInMillis how often a node tells the keepers that it is alive, and asks for a newer metadata
 * @param deadAfterMillis how long a node must be absent before its replicas are rebuilt elsewhere
 * @param maxClients how many clients may be connected to this node at once
 * @param balances whether it reports its load, so that work can be moved off it
 * @param kernels how many kernels it has the cores and the heap to lead
 * @param otherRegionsConfirmTime whether a turn that uses time always waits for another region to confirm it
 * @param widensMap whether the map gets six replicas where kernels have three. Only the simulator turns it off.
 */
public record Tuning(
        Settings kernel,
        long checkInMillis,
        long deadAfterMillis,
        int maxClients,
        boolean balances,
        PeerRouter.Options peers,
        int kernels,
        boolean otherRegionsConfirmTime,
        boolean widensMap) {
    public static final Tuning DEFAULT = new Tuning(Settings.DEFAULT, 3_000, 60_000, 32, true, Integer.MAX_VALUE);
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
                maxClients,
                true,
                new PeerRouter.Options(warmNodes, secondCopies),
                1,
                false,
                true);
    }

    public Tuning with(Crowding.Threshold threshold) {
        return with(peers.with(threshold));
    }

    public Tuning with(Settings settings) {
        return new Tuning(
                settings,
                checkInMillis,
                deadAfterMillis,
                maxClients,
                balances,
                peers,
                kernels,
                otherRegionsConfirmTime,
                widensMap);
    }

    private Tuning with(PeerRouter.Options options) {
        return new Tuning(
                kernel,
                checkInMillis,
                deadAfterMillis,
                maxClients,
                balances,
                options,
                kernels,
                otherRegionsConfirmTime,
                widensMap);
    }

    public Tuning withDeadAfterMillis(long millis) {
        return new Tuning(
                kernel,
                checkInMillis,
                millis,
                maxClients,
                balances,
                peers,
                kernels,
                otherRegionsConfirmTime,
                widensMap);
    }

    public Tuning withKernels(int count) {
        return new Tuning(
                kernel,
                checkInMillis,
                deadAfterMillis,
                maxClients,
                balances,
                peers,
                count,
                otherRegionsConfirmTime,
                widensMap);
    }

    public Tuning withBalancing(boolean isOn) {
        return new Tuning(
                kernel,
                checkInMillis,
                deadAfterMillis,
                maxClients,
                isOn,
                peers,
                kernels,
                otherRegionsConfirmTime,
                widensMap);
    }

    public Tuning withOtherRegionsConfirmingTime(boolean isOn) {
        return new Tuning(
                kernel, checkInMillis, deadAfterMillis, maxClients, balances, peers, kernels, isOn, widensMap);
    }

    public Tuning withWideningMap(boolean isOn) {
        return new Tuning(
                kernel,
                checkInMillis,
                deadAfterMillis,
                maxClients,
                balances,
                peers,
                kernels,
                otherRegionsConfirmTime,
                isOn);
    }

    public Tuning withRunningAhead(boolean isOn) {
        return with(peers.withRunningAhead(isOn));
    }

    public Tuning withSyncGapMillis(long millis) {
        return with(peers.withSyncGapMillis(millis));
    }

    public Tuning withoutDiversions() {
        return with(peers.withoutDiversions());
    }

    /** With the limits on memory that fit this heap. */
    Tuning forHeap(long heapBytes) {
        Settings settings = kernel.with(kernel.caps().forHeap(heapBytes, kernels));
        int clients = (int) Math.min(maxClients, heapBytes / HEAP_BYTES_PER_CLIENT);
        return new Tuning(
                settings,
                checkInMillis,
                deadAfterMillis,
                clients,
                balances,
                peers,
                kernels,
                otherRegionsConfirmTime,
                widensMap);
    }
}
