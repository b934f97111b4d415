package dev.vatline.kernel.vat;

import dev.vatline.kernel.flow.Grants;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The mail that each vat's last slice left it to do or that has come since, as {@link Grants} count it. This is not stored. */
final class RunnableMail {
    /** Mail has come lately if it came in the present period or the one before. A period ends with a slice, after at least this long. */
    private static final long PERIOD_MILLIS = 1_000;

    private static final class Count {
        long work;
        boolean hasHadSlice;
        long periodMillis;

        /** The inbox's tail when the present period began. */
        long periodTail;

        /** The index of the first mail that has come lately. */
        long firstRecent;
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
        if (!count.hasHadSlice || nowMillis - count.periodMillis >= PERIOD_MILLIS) {
            count.firstRecent = count.hasHadSlice ? count.periodTail : vat.inbox.head();
            count.periodTail = vat.inbox.tail();
            count.periodMillis = nowMillis;
            count.hasHadSlice = true;
        }
        long mail = Grants.countedMail(vat.inbox.length(), vat.inbox.tail() - count.firstRecent);
        work -= count.work;
        count.work = Grants.workOf(mail + movingCalls);
        work += count.work;
    }

    void remove(long vat) {
        Count count = counts.isEmpty() ? null : counts.remove(vat);
        work -= count == null ? 0 : count.work;
    }
}
