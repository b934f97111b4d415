package dev.vatline.node.ahead;

import dev.vatline.node.peer.PeerMessage.LinkPacket;
import dev.vatline.node.peer.Sender;
import dev.vatline.platform.Loop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Decides when a kernel takes each packet. It never takes one from a sender's new term while it still needs a batch of an
 * old one, since the two may be of different histories. And while it refuses to run ahead,  an early packet
 * waits here until it is final.
 */
final class EarlyArrivals {
    /** A packet that has waited this long is dropped, and its link sends it again. */
    private static final long PATIENCE_MILLIS = 1_000;

    private record Waiting(Sender sender, LinkPacket link, long sinceMillis) {}

    private final Loop loop;
    private final Fates fates;
    private final BooleanSupplier runsAhead;
    private final BiConsumer<Sender, LinkPacket> kernel;
    private final Map<Integer, Long> lastTerms = new HashMap<>();
    private final Map<Integer, BatchId> lastNeeds = new HashMap<>();
    private final Map<Integer, ArrayDeque<Waiting>> waiting = new LinkedHashMap<>();

    EarlyArrivals(Loop loop, Fates fates, BooleanSupplier runsAhead, BiConsumer<Sender, LinkPacket> kernel) {
        this.loop = loop;
        this.fates = fates;
        this.runsAhead = runsAhead;
        this.kernel = kernel;
    }

    static BatchId batchOf(LinkPacket link) {
        return new BatchId(link.from(), link.term(), link.earlyBatch());
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** The needs that packets wait for. */
    Stream<BatchId> awaited() {
        return waiting.keySet().stream()
                .flatMap(sender -> Stream.ofNullable(lastNeeds.get(sender)))
                .filter(need -> !fates.isFinal(need));
    }

    boolean isFinal(LinkPacket link) {
        return link.earlyBatch() == LinkPacket.FINAL || fates.isFinal(batchOf(link));
    }

    void arrive(Sender sender, LinkPacket link) {
        if (!waiting.containsKey(link.from()) && isReady(link)) {
            take(sender, link);
        } else {
            waiting.computeIfAbsent(link.from(), _ -> new ArrayDeque<>())
                    .add(new Waiting(sender, link, loop.steadyMillis()));
        }
    }

    void advance() {
        if (waiting.isEmpty()) {
            return;
        }
        long overdueMillis = loop.steadyMillis() - PATIENCE_MILLIS;
        for (ArrayDeque<Waiting> queue : List.copyOf(waiting.values())) {
            while (!queue.isEmpty() && (isReady(queue.element().link) || queue.element().sinceMillis < overdueMillis)) {
                Waiting next = queue.remove();
                if (isReady(next.link)) {
                    take(next.sender, next.link);
                }
            }
        }
        waiting.values().removeIf(ArrayDeque::isEmpty);
    }

    private boolean isReady(LinkPacket link) {
        BatchId last = lastNeeds.get(link.from());
        return (last == null || link.term() <= last.term() || fates.isFinal(last))
                && (isFinal(link) || runsAhead.getAsBoolean());
    }

    /** An early packet of an old term may be dead, and a kernel that is gone cannot say. */
    private boolean isStale(LinkPacket link) {
        return link.earlyBatch() != LinkPacket.FINAL
                && (link.term() < lastTerms.getOrDefault(link.from(), 0L)
                        || fates.isGone(link.from())
                        || fates.isDead(batchOf(link)));
    }

    private void take(Sender sender, LinkPacket link) {
        if (isStale(link)) {
            return;
        }
        lastTerms.merge(link.from(), link.term(), Math::max);
        if (!isFinal(link)) {
            BatchId batch = batchOf(link);
            BatchId last = lastNeeds.getOrDefault(link.from(), batch);
            lastNeeds.put(link.from(), batch.term() == last.term() && batch.number() < last.number() ? last : batch);
        }
        kernel.accept(sender, link);
    }
}
