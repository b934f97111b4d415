package dev.vatline.kernel.vat;

import dev.vatline.kernel.flow.Progress;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Says how long the callers of a vat that has been busy should wait between their turns. That is a part of the time that its inbox
 * will take: half in a kernel that has plenty to do, and less as that runs short. So callers with overdue timers are let go by
 * degrees, and the kernel neither idles nor is flooded again. Nothing is stored.
 */
final class LongInboxes {
    /** With this much work in the kernel, the part is a quarter. */
    private static final long PLENTY = 1_024;

    /** An inbox is forgotten when it has made nobody wait for this long. */
    private static final long CALM_MILLIS = 5_000;

    private static final long READING_MILLIS = 1_000;

    /** Only the mail of the last period or two counts. A job that was queued long ago is no reason to slow its vat's callers. */
    private static final long ARRIVING_MILLIS = 300_000;

    private record Watch(Progress read, Progress arrived, long sinceMillis, long untilMillis) {}

    private final RunnableMail runnableMail;

    /** Oldest first. */
    private final SequencedMap<Long, Watch> byVat = new LinkedHashMap<>();

    LongInboxes(RunnableMail runnableMail) {
        this.runnableMail = runnableMail;
    }

    boolean isEmpty() {
        return byVat.isEmpty();
    }

    /** Follows a call's arrival, and returns whether the vat is watched. */
    boolean watch(Vat vat, boolean isBusy, long nowMillis) {
        while (!isEmpty() && nowMillis >= byVat.firstEntry().getValue().untilMillis) {
            byVat.pollFirstEntry();
        }
        Watch watch = byVat.get(vat.id);
        if (watch == null && isBusy) {
            Progress read = new Progress(READING_MILLIS, vat.inbox.head(), nowMillis);
            Progress arrived = new Progress(ARRIVING_MILLIS, vat.inbox.tail(), nowMillis);
            byVat.put(vat.id, new Watch(read, arrived, nowMillis, nowMillis + CALM_MILLIS));
        } else if (watch != null && (isBusy || runnableMail.work() > PLENTY / 4)) {
            long untilMillis = nowMillis + waitMillis(vat, nowMillis) + CALM_MILLIS;
            byVat.putLast(vat.id, new Watch(watch.read, watch.arrived, watch.sinceMillis, untilMillis));
        }
        return watch != null;
    }

    /** It is zero for a vat that reads nothing, as one that is paused, or that has gone. So it is in a backlog's first second, which is all that a brief stall leaves. */
    long waitMillis(@Nullable Vat vat, long nowMillis) {
        Watch watch = vat == null ? null : byVat.get(vat.id);
        if (vat == null || watch == null || nowMillis - watch.sinceMillis < READING_MILLIS) {
            return 0;
        }
        long mail = Math.min(vat.inbox.length(), watch.arrived.lately(vat.inbox.tail(), nowMillis));
        long work = runnableMail.work();
        return watch.read.millisFor(mail, vat.inbox.head(), nowMillis) * work / (2 * (work + PLENTY));
    }

    void remove(long vat) {
        byVat.remove(vat);
    }
}
