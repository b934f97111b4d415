package dev.vatline.node.admin;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What has become of the packets between one replica's kernel and its neighbours, since the replica was opened.
 *
 * @param counts one for each {@link Outcome} that its release knows
 */
public record EarlyPacketCounts(List<Long> counts) {
    /** Sent by position. All but the first are reasons for which a packet waited for a commit. */
    public enum Outcome {
        SENT,
        /** The leader had not yet saved that it runs ahead. */
        STARTING,
        MAP_AT_RISK,
        PACKET_LOSS,
        /** Its head start would have been over half of a commit's time. */
        SLOW_REPLICA,
        FOLLOWER_BEHIND,
        LATE_BATCH,
        STRAINED,
        /** The sender's batch was too large to undo. */
        TOO_LARGE,
        /** The receiver had such a batch, or was changing to version 6. This is counted at the receiver. */
        REFUSED,
        /** The sender calls many neighbours, and the packet was not in the middle of a chain. */
        BUSY_REGION,
        /** The sender's work already depended on too many kernels. */
        MANY_CAUSES
    }

    public static EarlyPacketCounts from(Map<Outcome, Long> counts) {
        return new EarlyPacketCounts(Stream.of(Outcome.values())
                .map(outcome -> counts.getOrDefault(outcome, 0L))
                .toList());
    }

    public long of(Outcome outcome) {
        int position = List.of(Outcome.values()).indexOf(outcome);
        return position < counts.size() ? counts.get(position) : 0;
    }
}
