package dev.vatline.kernel.flow;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/**
 * Says how much each other kernel may send to this one. A backlog thus stays with its many senders, where it is already
 * saved, and comes in large packets as fast as it can be run.
 *
 * <p>Each link has a standing allowance, so a quiet one never waits for a grant. Larger grants, and the work that is
 * waiting here, share one budget. When that is spent, links are topped up in turn as work is done, or at a least rate
 * that depends on no program.
 */
public final class Grants {
    /** 6 MiB, which is enough for 70 MiB a second between regions. More would wait in a socket, ahead of other flows. */
    public static final int MOST_LINK_CHUNKS = 48;

    /** Both ends forget a grant that has not been used for this long. */
    public static final long LAPSE_MILLIS = 1_000;

    private static final int MOST_BUDGET_CHUNKS = 128;
    private static final int MOST_ALLOWANCE_CHUNKS = 8;

    /** What each piece of waiting work takes from the budget. */
    private static final long WORK_BYTES = 1 << 10;

    /** However far behind this kernel is, it makes one least grant this often. */
    private static final long LEAST_GRANT_MILLIS = 16;

    /** One link's part. */
    public static final class Share {
        private final int peer;
        private long windowBytes;
        private long wantedBytes;
        private long countedBytes;
        private long usedMillis;
        private boolean isInLine;

        private Share(int peer, long windowBytes) {
            this.peer = peer;
            this.windowBytes = windowBytes;
        }
    }

    private final long chunkBytes;
    private final long leastGrantBytes;
    private final long mostGrantBytes;
    private final long budgetBytes;
    private final LongSupplier waitingWork;
    private final Deque<Share> line = new ArrayDeque<>();

    /** Those that have more than the allowance, least recently used first. */
    private final Set<Share> counted = new LinkedHashSet<>();

    private long countedBytes;
    private long grantedMillis;
    private int links;

    /**
     * @param memoryBytes what may be on its way to this kernel at once
     * @param waitingWork how many turns and other tasks could run now
     */
    public Grants(long chunkBytes, long memoryBytes, LongSupplier waitingWork) {
        this.chunkBytes = chunkBytes;
        leastGrantBytes = chunkBytes / 8;
        mostGrantBytes = 2 * chunkBytes;
        budgetBytes = Math.clamp(memoryBytes, 2 * leastGrantBytes, MOST_BUDGET_CHUNKS * chunkBytes);
        this.waitingWork = waitingWork;
    }

    /** What a link may have on its way with no grant. A sender that has not heard takes its peer's to be like its own. */
    public long allowanceBytes() {
        return Math.clamp(
                budgetBytes / 2 / Math.max(1, links), 2 * leastGrantBytes, MOST_ALLOWANCE_CHUNKS * chunkBytes);
    }

    /** How far past its window a link may go for its light flows. Later grants pay that back first. */
    public long overdraftBytes(boolean isBesideHeavyFlows) {
        return allowanceBytes() + (isBesideHeavyFlows ? mostGrantBytes : 0);
    }

    public Share open(int peer) {
        links++;
        return new Share(peer, allowanceBytes());
    }

    /** Notes a packet that used {@code bytes}, from a sender that has {@code wantedBytes} on its way or waiting. */
    public void used(Share share, long bytes, long wantedBytes, long nowMillis) {
        share.wantedBytes = wantedBytes;
        long targetBytes = targetBytes(share);
        long mostOwedBytes = overdraftBytes(true) + mostGrantBytes;
        setWindow(share, Math.clamp(share.windowBytes - bytes, -mostOwedBytes, targetBytes), nowMillis);
        if (!share.isInLine && share.windowBytes < targetBytes - Math.min(targetBytes / 4, mostGrantBytes)) {
            share.isInLine = true;
            line.add(share);
        }
    }

    /** What to tell a peer that it may send, in a packet that is leaving anyway. */
    public long offer(Share share, long nowMillis) {
        if (line.isEmpty()) {
            topUp(share, freeBytes(), nowMillis);
        }
        return share.windowBytes;
    }

    /** When {@link #grant} next has something to give, or Long.MAX_VALUE. */
    public long dueMillis(long nowMillis) {
        return line.isEmpty()
                ? Long.MAX_VALUE
                : freeBytes() >= leastGrantBytes ? nowMillis : grantedMillis + LEAST_GRANT_MILLIS;
    }

    /** Tops up the links that are running low, in turn, and names each peer that should hear of it. */
    public void grant(long nowMillis, IntConsumer announce) {
        lapse(nowMillis);
        long freeBytes = line.isEmpty() ? 0 : freeBytes();
        if (nowMillis - grantedMillis >= LEAST_GRANT_MILLIS || nowMillis < grantedMillis) {
            freeBytes = Math.max(freeBytes, leastGrantBytes);
        }
        while (!line.isEmpty() && freeBytes >= leastGrantBytes) {
            Share share = line.remove();
            freeBytes -= topUp(share, Math.min(freeBytes, mostGrantBytes), nowMillis);
            grantedMillis = nowMillis;
            share.isInLine = share.windowBytes < targetBytes(share);
            if (share.isInLine) {
                line.add(share);
            }
            if (share.windowBytes > 0) {
                announce.accept(share.peer);
            }
        }
    }

    /** Twice what is under way, so that a stream which is growing asks before it has to wait. */
    private long targetBytes(Share share) {
        return Math.max(allowanceBytes(), 2 * Math.min(share.wantedBytes, MOST_LINK_CHUNKS * chunkBytes / 2));
    }

    private long freeBytes() {
        return budgetBytes - countedBytes - waitingWork.getAsLong() * WORK_BYTES;
    }

    private long topUp(Share share, long mostBytes, long nowMillis) {
        long bytes = Math.max(0, Math.min(mostBytes, targetBytes(share) - share.windowBytes));
        if (bytes > 0) {
            setWindow(share, share.windowBytes + bytes, nowMillis);
        }
        return bytes;
    }

    private void setWindow(Share share, long windowBytes, long nowMillis) {
        share.windowBytes = windowBytes;
        share.usedMillis = nowMillis;
        if (share.countedBytes > 0) {
            counted.remove(share);
            countedBytes -= share.countedBytes;
        }
        share.countedBytes = targetBytes(share) > allowanceBytes() ? Math.max(0, windowBytes) : 0;
        if (share.countedBytes > 0) {
            counted.add(share);
            countedBytes += share.countedBytes;
        }
    }

    private void lapse(long nowMillis) {
        for (Iterator<Share> shares = counted.iterator(); shares.hasNext(); ) {
            Share share = shares.next();
            if (nowMillis - share.usedMillis < LAPSE_MILLIS) {
                return;
            }
            shares.remove();
            countedBytes -= share.countedBytes;
            share.countedBytes = 0;
            share.wantedBytes = 0;
            share.windowBytes = Math.min(share.windowBytes, allowanceBytes());
        }
    }
}
