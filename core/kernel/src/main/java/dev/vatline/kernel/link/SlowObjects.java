package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The objects, here or in other kernels, whose calls end up in a long queue: their own vat's inbox, a crowded link, or that of
 * another such object. This is how a backlog reaches the {@linkplain SlowedSenders timers} that feed it through other vats.
 *
 * <p>It only paces, so nothing is stored or sent again. What is forgotten is learned from the next call.
 */
final class SlowObjects {
    /** A slowed sender calls again after one wait, and must find the object still listed. */
    private static final long SPARE_MILLIS = 2_000;

    private static final long REVIEW_MILLIS = 500;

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

        /** The kernels that have called it, and those of them that have not been told since. */
        private final BitSet callers = new BitSet(0);

        private final BitSet untold = new BitSet(0);

        private boolean hasLapsed(long nowMillis) {
            return nowMillis - foundMillis >= 2 * waitMillis + SPARE_MILLIS;
        }
    }

    /** Oldest word first. */
    private final SequencedMap<Long, Slow> byObject = new LinkedHashMap<>();

    private final ObjIntConsumer<Notice> tell;
    private long reviewedMillis;

    SlowObjects(ObjIntConsumer<Notice> tell) {
        this.tell = tell;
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
            slow = renew(object, waitMillis, nowMillis);
            slow.queue = queue;
        }
        tell(object, slow, slow.untold);
    }

    void hear(Notice notice, long nowMillis) {
        renew(notice.object, notice.waitMillis, nowMillis).queue = null;
    }

    /** A queue can go much sooner than it seemed, as when a slow machine recovers. Callers that wait make no call to learn that. */
    void review(long nowMillis) {
        if (byObject.isEmpty() || nowMillis - reviewedMillis < REVIEW_MILLIS) {
            return;
        }
        reviewedMillis = nowMillis;
        byObject.values().removeIf(slow -> slow.hasLapsed(nowMillis));
        byObject.forEach((object, slow) -> {
            long leftMillis = slow.waitMillis - (nowMillis - slow.foundMillis);
            long waitMillis = slow.queue == null || leftMillis < REVIEW_MILLIS ? leftMillis : slow.queue.getAsLong();
            if (leftMillis > 0 && waitMillis < leftMillis / 2) {
                slow.waitMillis = waitMillis;
                slow.foundMillis = nowMillis;
                tell(object, slow, slow.callers);
            }
        });
    }

    private Slow renew(long object, long waitMillis, long nowMillis) {
        Slow slow = Objects.requireNonNullElseGet(byObject.get(object), Slow::new);
        slow.waitMillis = Math.min(waitMillis, SlowedSenders.LONGEST_HOLD_MILLIS);
        slow.foundMillis = nowMillis;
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
