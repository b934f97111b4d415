package dev.vatline.node.clock;

import dev.vatline.platform.Loop;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;

/** What time it is, as far as this node knows. {@link ClockComparison} sets it, and any loop may read it. */
public final class ClusterTime {
    /** Clocks that differ by no more than this agree. */
    public static final long TOLERANCE_MILLIS = 1_000;

    static final int NO_NEWS = -1;

    /** An answer that takes longer has met a fault. */
    static final long PROMPT_MILLIS = 250;

    /** With no input, a node that has slept would otherwise run its timers on a stale time for ever. */
    private static final long CONFIRMED_MILLIS = 3_000;

    /** Longer than a round trip. */
    private static final long RENEWAL_MILLIS = 1_000;

    /** Neighbours stall every few seconds, however many questions come between. Each stall that is forgotten puts the whole cluster in doubt. */
    private static final long ANSWER_HALVING_MILLIS = 30_000;

    private volatile long offsetMillis;
    private volatile boolean isAgreed;
    private volatile boolean isAlone;
    private volatile boolean lacksWitness;
    private volatile Consumer<Runnable> confirmer = _ -> {};

    /** The elapsed time at which the time was first agreed, or last stepped ahead, and the least offset since. */
    private volatile long steppedMillis;

    private long steppedOffsetMillis;

    /** The offset that this machine's clock had in the last round that was decided. */
    private volatile long comparedMillis;

    /** How many inputs have come without a time that bears this one out, and how many of those a peer's answer has followed. */
    private final AtomicLong doubts = new AtomicLong(1);

    private final AtomicLong dispelledDoubts = new AtomicLong();
    private volatile long confirmedUntilMillis;
    private volatile long answerMillis;
    private volatile long answerSinceMillis;

    /** The latest of the doubts that came with news from outside, by how many nodes have passed that on unconfirmed. */
    private final AtomicLongArray lastNews = new AtomicLongArray(ClockPeers.MOST_NEIGHBOURS);

    private final AtomicBoolean isContested = new AtomicBoolean();
    private volatile int mostSleepers = 1;

    private final boolean alwaysAsksAfar;
    private volatile boolean isSpread;
    private volatile Runnable suspecter = () -> {};

    /** @param alwaysAsksAfar whether another region must confirm the time after every input */
    public ClusterTime(Loop loop, boolean alwaysAsksAfar) {
        this.alwaysAsksAfar = alwaysAsksAfar;
        offsetMillis = wallOffsetMillis(loop);
        comparedMillis = offsetMillis;
    }

    /** Since the epoch. It steps, either way, only when a majority of clocks say so. */
    public long nowMillis(Loop loop) {
        return loop.elapsedMillis() + offsetMillis;
    }

    /** How far this machine's wall clock is ahead of the time, or behind it if negative. */
    public long wallErrorMillis(Loop loop) {
        return wallOffsetMillis(loop) - offsetMillis;
    }

    /** Whether a majority of clocks have agreed on it since this node started. */
    public boolean isAgreed() {
        return isAgreed;
    }

    /** Such as "48h ahead" or "1m30s behind". */
    public static String showError(long millis) {
        Duration error = Duration.ofSeconds(Math.round(Math.abs(millis / 1000.0)));
        return error.toString().substring("PT".length()).toLowerCase(Locale.ROOT) + (millis < 0 ? " behind" : " ahead");
    }

    /** A clock's offset is what it read when this process's elapsed time was zero. It changes only if the clock jumps or drifts. */
    static long wallOffsetMillis(Loop loop) {
        return loop.wallMillis() - loop.elapsedMillis();
    }

    /** It changes whenever the time steps. */
    public long offsetMillis() {
        return offsetMillis;
    }

    /** Whether a confirmation has been awaited for seconds. */
    public boolean lacksWitness() {
        return lacksWitness;
    }

    void setLacksWitness(boolean lacks) {
        lacksWitness = lacks;
    }

    /** Runs {@code then}, on some loop, once a peer has borne the time out after this moment. */
    void confirm(Loop loop, Runnable then) {
        long askedMillis = loop.elapsedMillis();
        long earlier = doubts.get();
        confirmer.accept(() -> {
            confirmedUntilMillis = askedMillis + CONFIRMED_MILLIS;
            long tookMillis = loop.elapsedMillis() - askedMillis;
            if (tookMillis <= PROMPT_MILLIS) {
                noteAnswer(tookMillis, askedMillis);
            }
            dispelledDoubts.accumulateAndGet(earlier, Math::max);
            then.run();
        });
    }

    private void noteAnswer(long tookMillis, long askedMillis) {
        if (tookMillis >= answerMillis || askedMillis - answerSinceMillis >= ANSWER_HALVING_MILLIS) {
            answerMillis = Math.max(tookMillis, answerMillis / 2);
            answerSinceMillis = askedMillis;
        }
    }

    /** About the longest that prompt answers have lately taken. See journal/design/remembering-stalls.md. */
    long answerMillis() {
        return answerMillis;
    }

    /** Comes before any input that may be from a later time than this node's. */
    void doubt() {
        doubts.incrementAndGet();
    }

    /** As {@link #doubt}, for input whose effects can travel on to another node that has slept too. */
    void doubtAfterNews(int hops) {
        long doubt = doubts.incrementAndGet();
        if (hops < lastNews.length()) {
            lastNews.accumulateAndGet(hops, doubt, Math::max);
        }
    }

    /**
     * The fewest nodes that any unconfirmed news has come through, or {@link #NO_NEWS}. News that has passed as many nodes as can
     * have slept needs no mark, since one of them was awake, and the next sleeper saw that from its packet. So doubt dies out.
     */
    int newsHops() {
        long dispelled = dispelledDoubts.get();
        for (int hops = 0; hops < mostSleepers - 1; hops++) {
            if (dispelled < lastNews.get(hops)) {
                return hops;
            }
        }
        return NO_NEWS;
    }

    /** Something has happened that a sleep of this whole region would explain. Under {@code spread}, another region must rule that out. */
    void suspectSleep() {
        if (isSpread) {
            // In this order, no request that could dispel the doubt is made before the suspicion is known.
            suspecter.run();
            doubt();
        }
    }

    void setSuspecter(Runnable newSuspecter) {
        suspecter = newSuspecter;
    }

    void setSpread(boolean spread) {
        isSpread = spread;
    }

    boolean alwaysAsksAfar() {
        return alwaysAsksAfar;
    }

    /** A packet has come from a later time. */
    void contest() {
        isContested.set(true);
    }

    /** Whether one has since the last call. */
    boolean takeContest() {
        return isContested.getAndSet(false);
    }

    /** See {@link ClockPeers#mostSleepers}. */
    int mostSleepers() {
        return mostSleepers;
    }

    void setMostSleepers(int most) {
        mostSleepers = most;
    }

    boolean isInDoubt(Loop loop) {
        return dispelledDoubts.get() < doubts.get() || loop.elapsedMillis() >= confirmedUntilMillis;
    }

    boolean isAboutToLapse(Loop loop) {
        return loop.elapsedMillis() >= confirmedUntilMillis - RENEWAL_MILLIS;
    }

    /** Whether it can vouch for the time. A clock that has just jumped ahead may mean that this machine has slept. */
    boolean isSure(Loop loop) {
        return isAgreed && wallOffsetMillis(loop) - Math.max(comparedMillis, offsetMillis) <= TOLERANCE_MILLIS;
    }

    void setCompared(long ownMillis) {
        comparedMillis = ownMillis;
    }

    void setConfirmer(Consumer<Runnable> newConfirmer) {
        confirmer = newConfirmer;
    }

    /** Whether the cluster has no other node. */
    boolean isAlone() {
        return isAlone;
    }

    void setAlone(boolean alone) {
        isAlone = alone;
    }

    /** For how long this node has seen the time pass without a step ahead. */
    long measuredMillis(Loop loop) {
        return isAgreed ? loop.elapsedMillis() - steppedMillis : 0;
    }

    /** Until a time is agreed, this machine's clock is the one that others must bear out. */
    void guess(long ownMillis) {
        if (!isAgreed) {
            offsetMillis = ownMillis;
        }
    }

    void set(Loop loop, long newOffsetMillis) {
        if (!isAgreed || newOffsetMillis - steppedOffsetMillis > TOLERANCE_MILLIS) {
            steppedMillis = loop.elapsedMillis();
            steppedOffsetMillis = newOffsetMillis;
        }
        steppedOffsetMillis = Math.min(steppedOffsetMillis, newOffsetMillis);
        offsetMillis = newOffsetMillis;
        isAgreed = true;
    }
}
