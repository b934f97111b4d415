package dev.vatline.simulator.consensus;

import dev.vatline.log.raft.Message;
import dev.vatline.node.ahead.BatchId;
import dev.vatline.node.ahead.Briefing;
import dev.vatline.node.peer.PeerMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks, from packets, that no batch is called final if it is ever called dead, or if one that it needs is. This catches a
 * mistake that no program happened to depend on.
 */
public final class FinalityCheck {
    private record Reign(int kernel, long term) {
        static Reign of(BatchId batch) {
            return new Reign(batch.kernel(), batch.term());
        }
    }

    /** A batch that was sent early needs itself. */
    private record Dependence(BatchId batch, BatchId need) {}

    private final Map<Reign, Long> finalThrough = new HashMap<>();
    private final Map<Reign, Long> lastPossible = new HashMap<>();
    private final List<Dependence> undecided = new ArrayList<>();
    private final List<Dependence> relied = new ArrayList<>();

    public void sent(PeerMessage.LinkPacket early) {
        BatchId batch = new BatchId(early.from(), early.term(), early.earlyBatch());
        undecided.add(new Dependence(batch, batch));
    }

    public void sent(PeerMessage.Notice notice) {
        Reign reign = new Reign(notice.from(), notice.term());
        if (notice.lastPossible() < lastPossible.getOrDefault(reign, Long.MAX_VALUE)) {
            lastPossible.put(reign, notice.lastPossible());
            relied.forEach(this::requireAlive);
        }
        noteFinal(reign, notice.finalThrough());
    }

    public void sent(int kernel, Message.Release release) {
        for (byte[] packet : release.packets()) {
            if (Briefing.decode(packet) instanceof Briefing.Stored stored) {
                BatchId batch = new BatchId(kernel, stored.term(), stored.number());
                stored.needs().forEach(need -> undecided.add(new Dependence(batch, need)));
                noteFinal(Reign.of(batch), stored.finalThrough());
            }
        }
    }

    private void noteFinal(Reign reign, long number) {
        finalThrough.merge(reign, number, Math::max);
        undecided.removeIf(each -> {
            boolean isFinal = each.batch.number() <= finalThrough.getOrDefault(Reign.of(each.batch), 0L);
            if (isFinal) {
                requireAlive(each);
                relied.add(each);
            }
            return isFinal;
        });
    }

    private void requireAlive(Dependence dependence) {
        if (dependence.need.number() > lastPossible.getOrDefault(Reign.of(dependence.need), Long.MAX_VALUE)) {
            throw new AssertionError(
                    "%s is called final, and %s is called dead".formatted(dependence.batch, dependence.need));
        }
    }
}
