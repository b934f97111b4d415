package dev.vatline.node.ahead;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Gathers the neighbours that a replica owes a notice. Those that a batch sent to early get one when it is stored, and another
 * if it is final only later. The second tells them of causes that they may not hear of otherwise.
 *
 * <p>A batch with many receivers shows a busy region, where news has many ways to go and writes are what costs. There only a
 * follower's first notice leaves at once, since each hop out of the region waits for those. The others ride on later packets.
 */
final class Notices {
    private static final int MANY_RECEIVERS = 3;
    private static final long PATIENCE_NANOS = 6_000_000;

    private final Fates fates;
    private final boolean isFollower;
    private final Set<Integer> urgent = new LinkedHashSet<>();
    private final Set<Integer> patient = new LinkedHashSet<>();

    Notices(Fates fates, boolean isFollower) {
        this.fates = fates;
        this.isFollower = isFollower;
    }

    void stored(long term, long number, List<Integer> receivers) {
        if (!receivers.isEmpty() && fates.tellsStored()) {
            fates.stored.add(new BatchId(fates.kernel, term, number));
            (isFollower || !isBusy(receivers) ? urgent : patient).addAll(receivers);
        }
    }

    void becameFinal(List<Integer> receivers) {
        (isBusy(receivers) ? patient : urgent).addAll(receivers);
    }

    void send(long term) {
        patient.removeAll(urgent);
        fates.announce(term, urgent, 0);
        fates.announce(term, patient, PATIENCE_NANOS);
        urgent.clear();
        patient.clear();
    }

    private boolean isBusy(List<Integer> receivers) {
        return receivers.size() >= MANY_RECEIVERS && fates.tellsStored();
    }
}
