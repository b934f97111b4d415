package dev.vatline.simulator.consensus;

import dev.vatline.log.raft.LogEntry;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Message.Append;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Finds the {@linkplain Moment moments} in one group's packets, and picks those at which a fault should come. The
 * deepest bugs take two faults, the second as the group recovers from the first. So after a fault it often holds off
 * until the next election is won, and then strikes for certain.
 */
public final class FaultAimer {
    /** If no election comes within this many moments, the fault had no effect. */
    private static final int LONGEST_WAIT = 6;

    private final RandomGenerator random;
    private final Map<Moment, List<Long>> last = new EnumMap<>(Moment.class);
    private int momentsToWait;

    public FaultAimer(RandomGenerator random) {
        this.random = random;
    }

    /** Gives a moment if the packet is the first to show it, and a fault should come now. */
    public Optional<Moment> sent(Message message, double chance) {
        return momentOf(message).filter(moment -> chance > 0 && strikes(moment, chance));
    }

    private boolean strikes(Moment moment, double chance) {
        if (momentsToWait > 0) {
            momentsToWait = moment == Moment.ELECTION_WON ? 0 : momentsToWait - 1;
            return moment == Moment.ELECTION_WON;
        }
        boolean strikes = random.nextDouble() < chance;
        momentsToWait = strikes && random.nextInt(4) > 0 ? LONGEST_WAIT : 0;
        return strikes;
    }

    private Optional<Moment> momentOf(Message message) {
        return switch (message) {
            case Message.VoteResponse(int term, boolean isPoll, boolean isGranted)
            when isGranted && !isPoll -> once(Moment.VOTE_GRANTED, term, 0);
            case Message.TakeOver takeOver -> once(Moment.HANDOVER, takeOver.term(), 0);
            case Message.SnapshotPart part -> once(Moment.SNAPSHOT_BEGUN, part.term(), part.epoch());
            case Append append -> once(Moment.ELECTION_WON, append.term(), 0).or(() -> change(append));
            default -> Optional.empty();
        };
    }

    private Optional<Moment> change(Append append) {
        return append.entries().stream()
                .filter(entry -> entry.kind() == LogEntry.Kind.MEMBERS)
                .reduce((_, later) -> later)
                .flatMap(entry -> once(Moment.MEMBERS_CHANGED, entry.term(), entry.index()));
    }

    private Optional<Moment> once(Moment moment, long term, long number) {
        List<Long> seen = last.getOrDefault(moment, List.of(0L, 0L));
        if (term < seen.getFirst() || (term == seen.getFirst() && number <= seen.getLast())) {
            return Optional.empty();
        }
        last.put(moment, List.of(term, number));
        return Optional.of(moment);
    }
}
