package dev.vatline.kernel;

import dev.vatline.kernel.turn.Lag;
import dev.vatline.kernel.turn.Unanswered;
import java.util.List;
import java.util.Optional;

/**
 * What a kernel tells an operator of its vats' work.
 *
 * @param busiest the few vats and sessions that have lately taken the most time, and the few with the most calls
 * @param inboxes the few longest
 * @param unanswered the few that most need attention
 * @param movesVats whether a vat is leaving or arriving, or has just left
 * @param lags of its topics' subscribers. It is absent if there are none, as from release 0.5.0.
 * @param longestWait among its links. It is absent if no frame waits, as from release 0.6.0.
 * @param microsPerSecond the time that all its vats and sessions have lately taken. It is absent from release 0.6.0.
 */
public record Workload(
        int kernel,
        List<VatLoad> busiest,
        List<Inbox> inboxes,
        List<Unanswered> unanswered,
        boolean movesVats,
        Optional<List<Lag>> lags,
        Optional<LinkWait> longestWait,
        Optional<Long> microsPerSecond) {
    /** The share of one core that its vats take. Release 0.6.0 tells only of the busiest. */
    public double cores() {
        return microsPerSecond
                .map(micros -> micros / 1e6)
                .orElseGet(() -> busiest.stream().mapToDouble(VatLoad::cores).sum());
    }

    /**
     * How far a link is behind.
     *
     * @param millis how long its oldest frame has waited, on the link or at the receiver's gate
     * @param crowdedMillis how long it has been slowing its senders, which keeps that wait short
     */
    public record LinkWait(int receiver, long millis, long crowdedMillis) {
        public long longerMillis() {
            return Math.max(millis, crowdedMillis);
        }
    }

    /** What waits is mail that the vat has not read, steps that are ready to run, and calls for its parked or slowed objects. */
    public record Inbox(VatLoad load, long waiting) {
        private static final int FAR_SECONDS = 5;
        private static final int FAR_MESSAGES = 100;

        /** Whether it is long, and would take seconds at the vat's recent pace. */
        public boolean isFarBehind() {
            return waiting >= Math.max(FAR_MESSAGES, FAR_SECONDS * load.callsPerSecond());
        }
    }
}
