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
 *
 * <p>Answers go before new work: those to the calls that this kernel has lately sent use up no grant. They reach their vats' inboxes
 * ahead of those vats' next work, which stops an overload at its source.
 *
 * <p>Frames often follow those of another link. A link that runs ahead of the others only moves its backlog to the gate,
 * where it costs far more, so it misses some of its turns.
 */
public final class Grants {
    /** 6 MiB, which is enough for 70 MiB a second between regions. More would wait in a socket, ahead of other flows. */
    public static final int MOST_LINK_CHUNKS = 48;

    /** Both ends forget a grant that has not been used for this long. */
    public static final long LAPSE_MILLIS = 1_000;

    /** An estimate of how many parked frames can follow each one that is ready to leave the gate. */
    public static final int FRAMES_PER_RELEASE = 512;

    private static final int MOST_BUDGET_CHUNKS = 128;
    private static final int MOST_ALLOWANCE_CHUNKS = 8;

    /** What each piece of work takes from the budget, whether it waits here or is a frame on its way. */
    private static final long WORK_BYTES = 3 << 10;

    /**
     * A long queue makes each piece of work cost more, so the budget is small. If a kernel runs short of work while links
     * wait for grants, its round trips are long. It then stretches the budget by this factor at each review, up to a limit.
     */
    private static final double STRETCH_STEP = 1.1;

    private static final double MOST_STRETCH = 10;
    private static final long REVIEW_MILLIS = 100;

    /** Past this much, a vat's mail counts for less, so that one slow vat does not quickly use up the grants for all the others. */
    private static final long FULLY_COUNTED_MAIL = 256;

    private static final long FURTHER_MAIL_PER_WORK = 3;

    /** Only the mail that a vat will read within this time counts, beside what counts fully. */
    private static final long SOON_MILLIS = 250;

    /** A link misses a turn for every so many frames by which its queue at the gate exceeds the shortest, up to a limit. */
    private static final int PARKED_PER_MISSED_TURN = 128;

    private static final int MOST_MISSED_TURNS = 15;

    /** However far behind this kernel is, it makes one least grant this often. */
    private static final long LEAST_GRANT_MILLIS = 16;

    /** A call frees this many answers from the budget. It is over one, so that a backlog of answers shrinks. */
    private static final int ANSWERS_PER_CALL = 2;

    /** One link's part. */
    public static final class Share {
        private final int peer;
        private final LongSupplier parkedFrames;
        private long windowBytes;

        /** What is left of the window that the peer was last told. */
        private long toldBytes;

        private long wantedBytes;
        private long countedBytes;
        private long countedWork;
        private long usedMillis;
        private int missedTurns;
        private boolean isInLine;

        /** What each byte of its window takes from the budget, going by its last frames. */
        private long weight = 1;

        private Share(int peer, LongSupplier parkedFrames, long windowBytes) {
            this.peer = peer;
            this.parkedFrames = parkedFrames;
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
    private long countedWork;
    private long freeAnswers;
    private long grantedMillis;
    private long reviewedMillis;
    private double stretch = 1;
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

    /**
     * How much of an inbox counts, if its vat has read {@code readMail} in the last {@code millis}. A link is one sequence, so
     * a backlog that waited there for a slow vat would hold up its neighbours' calls. It waits in that vat's inbox instead.
     */
    public static long countedMail(long mail, long readMail, long millis) {
        return Math.min(mail, FULLY_COUNTED_MAIL + readMail * SOON_MILLIS / Math.max(1, millis));
    }

    /** How much waiting work one vat's mail counts as. */
    public static long workOf(long mail) {
        return Math.min(mail, FULLY_COUNTED_MAIL + (mail - FULLY_COUNTED_MAIL) / FURTHER_MAIL_PER_WORK);
    }

    /** What a link may have on its way with no grant. Until its peer says, a sender assumes that the peer's allowance equals its own. */
    public long allowanceBytes() {
        return Math.clamp(
                budgetBytes / 2 / Math.max(1, links), 2 * leastGrantBytes, MOST_ALLOWANCE_CHUNKS * chunkBytes);
    }

    /** How far past its window a link may go for its light flows. Later grants pay that back first. */
    public long overdraftBytes(boolean isBesideHeavyFlows) {
        return allowanceBytes() + (isBesideHeavyFlows ? mostGrantBytes : 0);
    }

    public Share open(int peer, LongSupplier parkedFrames) {
        links++;
        return new Share(peer, parkedFrames, allowanceBytes());
    }

    /** Notes calls that this kernel has sent, and whose answers it awaits. Those can come on any link. */
    public void expectAnswers(long calls) {
        freeAnswers = Math.min(freeAnswers + ANSWERS_PER_CALL * calls, ANSWERS_PER_CALL * budgetBytes / WORK_BYTES);
    }

    /** Whether an answer that has come uses up no grant. */
    public boolean takesFreeAnswer() {
        boolean isFree = freeAnswers > 0;
        freeAnswers -= isFree ? 1 : 0;
        return isFree;
    }

    /** Notes a packet that used {@code bytes} for {@code frames}, from a sender that has {@code wantedBytes} on its way or waiting. */
    public void used(Share share, long bytes, long frames, long wantedBytes, long nowMillis) {
        share.weight = bytes == 0 ? share.weight : Math.max(1, frames * WORK_BYTES / bytes);
        share.wantedBytes = wantedBytes;
        share.toldBytes -= bytes;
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
            topUp(share, Math.min(freeWork() / share.weight, freeMemory()), nowMillis);
        }
        share.toldBytes = share.windowBytes;
        return share.windowBytes;
    }

    /** When {@link #grant} next has something to give, or Long.MAX_VALUE. */
    public long dueMillis(long nowMillis) {
        return line.isEmpty()
                ? Long.MAX_VALUE
                : Math.min(freeWork(), freeMemory()) >= leastGrantBytes
                        ? nowMillis
                        : grantedMillis + LEAST_GRANT_MILLIS;
    }

    /** Tops up the links that are running low, in turn, and names each peer that should hear of it. */
    public void grant(long nowMillis, IntConsumer announce) {
        lapse(nowMillis);
        reviewStretch(nowMillis);
        if (line.isEmpty()) {
            return;
        }
        boolean isOwed = nowMillis - grantedMillis >= LEAST_GRANT_MILLIS || nowMillis < grantedMillis;
        long freeWork = Math.max(freeWork(), isOwed ? leastGrantBytes : 0);
        long freeMemory = Math.max(freeMemory(), isOwed ? leastGrantBytes : 0);
        long fewestParked = Math.min(freeWork, freeMemory) < leastGrantBytes ? 0 : fewestParked();
        while (!line.isEmpty() && Math.min(freeWork, freeMemory) >= leastGrantBytes) {
            Share share = nextInLine(fewestParked);
            long mostBytes = Math.clamp(Math.min(freeWork / share.weight, freeMemory), leastGrantBytes, mostGrantBytes);
            long bytes = topUp(share, mostBytes, nowMillis);
            freeWork -= share.weight * bytes;
            freeMemory -= bytes;
            grantedMillis = nowMillis;
            share.isInLine = share.windowBytes < targetBytes(share);
            if (share.isInLine) {
                line.add(share);
            }
            if (isNews(share)) {
                announce.accept(share.peer);
            }
        }
    }

    /** A packet costs far more than a frame. So a grant that adds little to what the peer has left waits for other traffic. */
    private boolean isNews(Share share) {
        long leftBytes = Math.max(0, share.toldBytes);
        return share.windowBytes - leftBytes > Math.min(leftBytes / 4, mostGrantBytes - 1);
    }

    private long fewestParked() {
        return line.stream()
                .mapToLong(share -> share.parkedFrames.getAsLong())
                .min()
                .orElse(0);
    }

    private Share nextInLine(long fewestParked) {
        while (true) {
            Share share = line.remove();
            long aheadFrames = share.parkedFrames.getAsLong() - fewestParked;
            if (share.missedTurns >= Math.min(aheadFrames / PARKED_PER_MISSED_TURN, MOST_MISSED_TURNS)) {
                share.missedTurns = 0;
                return share;
            }
            share.missedTurns++;
            line.add(share);
        }
    }

    /** Twice what is under way, so that a stream which is growing asks before it has to wait. */
    private long targetBytes(Share share) {
        return Math.max(allowanceBytes(), 2 * Math.min(share.wantedBytes, MOST_LINK_CHUNKS * chunkBytes / 2));
    }

    /** What is left of the budget, in bytes that are weighted by the work that they bring. */
    private long freeWork() {
        return (long) (stretch * (double) budgetBytes) - waitingBytes() - countedWork;
    }

    /** And in plain bytes. */
    private long freeMemory() {
        return budgetBytes - countedBytes;
    }

    private long waitingBytes() {
        return waitingWork.getAsLong() * WORK_BYTES;
    }

    private void reviewStretch(long nowMillis) {
        long reviews = Math.abs(nowMillis - reviewedMillis) / REVIEW_MILLIS;
        if (reviews == 0) {
            return;
        }
        reviewedMillis = nowMillis;
        if (line.isEmpty() || waitingBytes() > budgetBytes) {
            stretch = Math.max(1, stretch / StrictMath.pow(STRETCH_STEP, (double) reviews));
        } else if (waitingBytes() < budgetBytes / 8) {
            stretch = Math.min(stretch * STRETCH_STEP, MOST_STRETCH);
        }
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
        }
        count(share, targetBytes(share) > allowanceBytes() ? Math.max(0, windowBytes) : 0);
        if (share.countedBytes > 0) {
            counted.add(share);
        }
    }

    private void count(Share share, long bytes) {
        countedBytes += bytes - share.countedBytes;
        countedWork += share.weight * bytes - share.countedWork;
        share.countedBytes = bytes;
        share.countedWork = share.weight * bytes;
    }

    private void lapse(long nowMillis) {
        for (Iterator<Share> shares = counted.iterator(); shares.hasNext(); ) {
            Share share = shares.next();
            if (nowMillis - share.usedMillis < LAPSE_MILLIS) {
                return;
            }
            shares.remove();
            count(share, 0);
            share.wantedBytes = 0;
            share.toldBytes = 0;
            share.windowBytes = Math.min(share.windowBytes, allowanceBytes());
        }
    }
}
