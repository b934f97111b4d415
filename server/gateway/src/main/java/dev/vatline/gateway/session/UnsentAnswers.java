package dev.vatline.gateway.session;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The memory of the answers to POSTs that a node has made, and their callers have not read. A session that holds some first
 * leaves its further results in the cluster. But a window of those is already on its way, so past the limit they are refused.
 */
public final class UnsentAnswers {
    /** An answer up to this size is never refused, and a session that holds no more is never made to wait. */
    private static final int SMALL_BYTES = 128 << 10;

    /** How long a caller has to read an answer, before it gives way to one of any size. */
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** One session's count. Its loop owns it. */
    final class Account {
        private final String holder;
        private long heldBytes;

        Account(String holder) {
            this.holder = holder;
        }

        void add(long bytes) {
            heldBytes += bytes;
            totalBytes.addAndGet(bytes);
        }

        boolean shouldHoldBack() {
            return heldBytes > SMALL_BYTES && totalBytes.get() > limitBytes / 4;
        }

        /**
         * Callers that do not read cannot keep another session from having one answer at a time, unless that is huge, or
         * the spare room is full of fresh answers that are not much larger, and whose holders have no more than this one would.
         */
        boolean hasRoomFor(long bytes) {
            long spareBytes = heldBytes <= SMALL_BYTES && bytes <= limitBytes / 4 ? limitBytes / 2 : 0;
            return bytes <= SMALL_BYTES
                    || totalBytes.get() + bytes <= limitBytes + spareBytes
                    || (spareBytes > 0 && makeRoom(holder, bytes, limitBytes + spareBytes));
        }
    }

    /**
     * The outcomes that one batch has while its other calls go on. They have a share of their own, since a session that was
     * held back for them would never hear of those calls. Its loop owns it.
     */
    final class Gathered {
        private long heldBytes;

        /** Whether the batch may go on waiting. */
        boolean add(long bytes) {
            heldBytes += bytes;
            return gatheredBytes.addAndGet(bytes) <= limitBytes / 4 || heldBytes <= SMALL_BYTES;
        }

        void release() {
            gatheredBytes.addAndGet(-heldBytes);
            heldBytes = 0;
        }
    }

    private record Unread(long number, String holder, long bytes, long sinceNanos, Runnable close) {}

    private final long limitBytes;
    private final AtomicLong totalBytes = new AtomicLong();
    private final AtomicLong gatheredBytes = new AtomicLong();
    private final LongSupplier clock;

    /** The large answers, oldest first. This object's lock guards these three. */
    private final Set<Unread> unread = new LinkedHashSet<>();

    private long closingBytes;
    private long lastNumber;

    public UnsentAnswers(long limitBytes, LongSupplier clock) {
        this.limitBytes = limitBytes;
        this.clock = clock;
    }

    /**
     * Lets a counted answer give way to others. The result must be run once it has left, or never will.
     *
     * @param close ends its connection, from any thread, and must not wait for that
     */
    Runnable mayGiveWay(String holder, long bytes, Runnable close) {
        if (bytes <= SMALL_BYTES) {
            return () -> {};
        }
        synchronized (this) {
            var answer = new Unread(++lastNumber, holder, bytes, clock.getAsLong(), close);
            unread.add(answer);
            return () -> forget(answer);
        }
    }

    private synchronized void forget(Unread answer) {
        if (!unread.remove(answer)) {
            closingBytes -= answer.bytes;
        }
    }

    /**
     * Fresh answers of like sizes do not close each other, or a steady overload would let none finish. But one gives way to another
     * holder's if its own holder is left with at least as much as that one, which can therefore not go back and forth.
     */
    private synchronized boolean makeRoom(String holder, long bytes, long mostBytes) {
        long lackingBytes = totalBytes.get() - closingBytes + bytes - mostBytes;
        long nowNanos = clock.getAsLong();
        List<Unread> chosen = new ArrayList<>();
        Map<String, Long> byHolder = new HashMap<>();
        unread.forEach(answer -> byHolder.merge(answer.holder, answer.bytes, Long::sum));
        long wantedBytes = byHolder.getOrDefault(holder, 0L) + bytes;
        for (Unread answer : unread) {
            long leftBytes = byHolder.getOrDefault(answer.holder, 0L) - answer.bytes;
            if (lackingBytes > 0
                    && (answer.bytes >= 2 * bytes
                            || nowNanos - answer.sinceNanos >= GRACE_NANOS
                            || leftBytes >= wantedBytes)) {
                byHolder.put(answer.holder, leftBytes);
                chosen.add(answer);
                lackingBytes -= answer.bytes;
            }
        }
        if (lackingBytes > 0) {
            return false;
        }
        for (Unread answer : chosen) {
            unread.remove(answer);
            closingBytes += answer.bytes;
            answer.close.run();
        }
        return true;
    }
}
