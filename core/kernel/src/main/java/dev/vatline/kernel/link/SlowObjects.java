package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The objects, here or in other kernels, whose calls end up in a long queue: their own vat's inbox, a crowded link, or that of
 * another such object. This is how a backlog reaches the {@linkplain SlowedSenders timers} that feed it through other vats.
 *
 * <p>It only paces, so nothing is stored or sent again. What is forgotten is learned from the next call. Only the leader
 * that gave a word can take it back, so a word stands only while that leader answers, and renews it after a call.
 */
final class SlowObjects {
    /** A slowed sender calls again after one wait, and must find the object still listed. */
    private static final long SPARE_MILLIS = 2_000;

    private static final long REVIEW_MILLIS = 500;

    /** A slow object answers a call with a notice in this time. */
    private static final long RENEWAL_MILLIS = 2_000;

    private static final int HERE = -1;
    private static final long NEVER = Long.MAX_VALUE;

    /** Past this many, the oldest are forgotten. */
    private static final int MOST_OBJECTS = 16_384;

    /** What a kernel tells another that has called one of its objects. */
    record Notice(long object, long waitMillis) {
        void write(Encoder out) {
            out.name(object).number(waitMillis);
        }

        static Notice read(Decoder in) {
            return new Notice(in.name(), in.amount());
        }
    }

    /** The latest word on one object. */
    static final class Slow {
        long waitMillis;
        private long foundMillis;

        /** The present wait in the queue that made it slow. Null if the object is in another kernel. */
        private @Nullable LongSupplier queue;

        /** The kernel that gave the word. */
        private int teller = HERE;

        /** When the first call since the word went to its teller. */
        private long calledMillis = NEVER;

        /** The kernels that have called it, and those of them that have not been told since. */
        private final BitSet callers = new BitSet(0);

        private final BitSet untold = new BitSet(0);

        void expectRenewal(long nowMillis) {
            calledMillis = Math.min(calledMillis, nowMillis);
        }

        private boolean hasLapsed(long nowMillis) {
            return nowMillis - foundMillis >= 2 * waitMillis + SPARE_MILLIS;
        }
    }

    /** Oldest word first. */
    private final SequencedMap<Long, Slow> byObject = new LinkedHashMap<>();

    private final ObjIntConsumer<Notice> tell;
    private final IntPredicate probe;
    private long reviewedMillis;

    /** @param probe asks a kernel for a sign of life, and says whether it has been giving them */
    SlowObjects(ObjIntConsumer<Notice> tell, IntPredicate probe) {
        this.tell = tell;
        this.probe = probe;
    }

    @Nullable
    Slow find(long object, long nowMillis) {
        Slow slow = byObject.isEmpty() ? null : byObject.get(object);
        return slow == null || slow.hasLapsed(nowMillis) ? null : slow;
    }

    /** A kernel is told only when the object is next found slow. So one whose calls go nowhere slow is seldom told. */
    void noteCall(long object, int caller, long nowMillis) {
        Slow slow = find(object, nowMillis);
        if (slow != null) {
            slow.callers.set(caller);
            slow.untold.set(caller);
        }
    }

    /** Notes an object here. It can feed several queues, so a wait stands against shorter ones while more of it is left. */
    void put(long object, long waitMillis, @Nullable LongSupplier queue, long nowMillis) {
        Slow slow = find(object, nowMillis);
        if (waitMillis == 0 && (slow == null || slow.waitMillis == 0)) {
            return;
        }
        if (slow == null || waitMillis >= slow.waitMillis - (nowMillis - slow.foundMillis)) {
            slow = renew(object, waitMillis, HERE, nowMillis);
            slow.queue = queue;
        }
        tell(object, slow, slow.untold);
    }

    void hear(Notice notice, int teller, long nowMillis) {
        renew(notice.object, notice.waitMillis, teller, nowMillis).queue = null;
    }

    /** Voids the words of a kernel that may have a new leader. */
    void forgetWordsOf(int teller) {
        for (Slow slow : byObject.values()) {
            if (slow.teller == teller) {
                slow.waitMillis = 0;
            }
        }
    }

    /** A queue can go much sooner than it seemed, as when a slow machine recovers. Callers that wait make no call to learn that. */
    void review(long nowMillis) {
        if (byObject.isEmpty() || nowMillis - reviewedMillis < REVIEW_MILLIS) {
            return;
        }
        reviewedMillis = nowMillis;
        byObject.values().removeIf(slow -> slow.hasLapsed(nowMillis));
        byObject.forEach((object, slow) -> {
            if (slow.teller != HERE && slow.waitMillis > 0 && !isUpheld(slow, nowMillis)) {
                slow.waitMillis = 0;
            }
            // A caller's wait runs from its own call, so it can outlast the wait that was found.
            long waitMillis = slow.queue == null || slow.waitMillis == 0 ? slow.waitMillis : slow.queue.getAsLong();
            if (waitMillis < slow.waitMillis / 2) {
                slow.waitMillis = waitMillis;
                slow.foundMillis = nowMillis;
                tell(object, slow, slow.callers);
            }
        });
    }

    private boolean isUpheld(Slow slow, long nowMillis) {
        return slow.calledMillis > nowMillis - RENEWAL_MILLIS && probe.test(slow.teller);
    }

    private Slow renew(long object, long waitMillis, int teller, long nowMillis) {
        Slow slow = Objects.requireNonNullElseGet(byObject.get(object), Slow::new);
        slow.waitMillis = Math.min(waitMillis, SlowedSenders.LONGEST_HOLD_MILLIS);
        slow.foundMillis = nowMillis;
        slow.teller = teller;
        slow.calledMillis = NEVER;
        byObject.putLast(object, slow);
        if (byObject.size() > MOST_OBJECTS) {
            byObject.pollFirstEntry();
        }
        return slow;
    }

    private void tell(long object, Slow slow, BitSet kernels) {
        kernels.stream().forEach(kernel -> tell.accept(new Notice(object, slow.waitMillis), kernel));
        slow.untold.clear();
    }
}
