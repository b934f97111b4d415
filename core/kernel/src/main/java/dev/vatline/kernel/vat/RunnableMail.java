package dev.vatline.kernel.vat;

import dev.vatline.kernel.flow.Grants;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The mail that each vat's last slice left it to do or that has come since, as {@link Grants} count it. This is not stored. */
final class RunnableMail {
    /** A vat's pace is taken over the present period and the one before. A period ends with a slice, after at least this long. */
    private static final long PERIOD_MILLIS = 1_000;

    /** How far a vat had read its inbox. */
    private record Progress(long head, long millis) {}

    private static final class Count {
        long work;

        /** At the start of the present period. */
        @Nullable
        Progress recent;

        /** At the start of the one before. */
        @Nullable
        Progress earlier;
    }

    private final Map<Long, Count> counts = new HashMap<>();
    private long work;

    long work() {
        return work;
    }

    Set<Long> vats() {
        return counts.keySet();
    }

    void notePosted(long vat) {
        counts.computeIfAbsent(vat, _ -> new Count()).work++;
        work++;
    }

    /** Follows a slice that left more to do. {@code movingCalls} wait for one of the vat's paced objects. */
    void noteSlice(Vat vat, long movingCalls, long nowMillis) {
        Count count = counts.computeIfAbsent(vat.id, _ -> new Count());
        if (count.recent == null || nowMillis - count.recent.millis >= PERIOD_MILLIS) {
            count.earlier = count.recent;
            count.recent = new Progress(vat.inbox.head(), nowMillis);
        }
        Progress since = count.earlier == null ? count.recent : count.earlier;
        long readMail = Math.max(0, vat.inbox.head() - since.head);
        work -= count.work;
        count.work =
                Grants.workOf(Grants.countedMail(vat.inbox.length() + movingCalls, readMail, nowMillis - since.millis));
        work += count.work;
    }

    void remove(long vat) {
        Count count = counts.isEmpty() ? null : counts.remove(vat);
        work -= count == null ? 0 : count.work;
    }
}
