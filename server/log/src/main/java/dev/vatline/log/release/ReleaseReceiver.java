package dev.vatline.log.release;

import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Message.Release;
import dev.vatline.log.raft.Message.RoutedRelease;
import dev.vatline.log.raft.Peers;
import dev.vatline.log.raft.Persistence;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/**
 * A follower's side: keeps packets until it has synced their batch. The leader had synced it already, and the two are a
 * majority, so it has then committed. Or else it had committed before the leader sent the packets. Where a majority
 * takes more, the packets follow a {@link Route}, and only its last follower releases them.
 *
 * <p>The leader's copy may be gone by then. Lee syncs a batch, sends it, and restarts on an old disk. Fay answers Lee's
 * rejoin check, and only then reads the batch. Lee could now help elect a replica that lacks it. So Fay gives each leader a
 * <em>token</em>, takes it back when she answers that member's check, and releases only what quotes the present one.
 */
public final class ReleaseReceiver {
    /** Past this, packets are dropped. The leader releases them too when a follower is that far behind. */
    private static final long MOST_WAITING_BYTES = 8 << 20;

    private static final int MESSAGE_OVERHEAD_BYTES = 128;

    private record Waiting(RoutedRelease routed, long bytes) {}

    private final Persistence disk;
    private final Peers peers;
    private final RandomGenerator random;
    private final BiConsumer<Integer, byte[]> outlet;
    private final Map<Integer, Long> tokens = new HashMap<>();
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private long waitingBytes;

    /** @param outlet takes each packet that may leave, with the leader that made it */
    public ReleaseReceiver(Persistence disk, Peers peers, RandomGenerator random, BiConsumer<Integer, byte[]> outlet) {
        this.disk = disk;
        this.peers = peers;
        this.random = random;
        this.outlet = outlet;
    }

    public long tokenFor(int leader) {
        return tokens.computeIfAbsent(leader, _ -> random.nextLong());
    }

    /** Says that a member has restarted, and may have forgotten what it synced. */
    public void distrust(int member) {
        tokens.remove(member);
    }

    public void receive(int leader, Release release) {
        receive(new RoutedRelease(leader, List.of(), release));
    }

    public void receive(RoutedRelease routed) {
        long bytes = MESSAGE_OVERHEAD_BYTES;
        for (byte[] packet : routed.release().packets()) {
            bytes += packet.length;
        }
        if (waitingBytes < MOST_WAITING_BYTES) {
            waiting.add(new Waiting(routed, bytes));
            waitingBytes += bytes;
        }
    }

    /** Releases the packets whose batches are now synced here. */
    public void advance() {
        while (!waiting.isEmpty()) {
            RoutedRelease next = waiting.element().routed;
            LogPosition batch = next.release().batch();
            boolean isValid = isOfThisTerm(batch) && isTrusted(next);
            if (isValid && !isSynced(batch)) {
                return;
            }
            waitingBytes -= waiting.remove().bytes;
            if (isValid && isLastStop(next)) {
                next.release().packets().forEach(packet -> outlet.accept(next.leader(), packet));
            } else if (isValid) {
                peers.send(next.onward().getFirst().member(), next.next());
            }
        }
    }

    private static boolean isLastStop(RoutedRelease routed) {
        return routed.onward().isEmpty();
    }

    private boolean isTrusted(RoutedRelease routed) {
        return routed.release().token() == tokenFor(routed.leader());
    }

    /** Copies prove a commit only in the leader's own term. In a later one, this replica may have voted without the batch. */
    private boolean isOfThisTerm(LogPosition batch) {
        return batch.term() == disk.hardState().term();
    }

    /** The log is the present leader's from any entry of that leader's term backward. */
    private boolean isSynced(LogPosition batch) {
        return batch.index() <= disk.syncedIndex()
                && disk.log()
                                .position(Math.max(
                                        batch.index(), disk.log().base().index()))
                                .term()
                        == batch.term();
    }
}
