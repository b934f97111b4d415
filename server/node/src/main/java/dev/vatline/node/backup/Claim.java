package dev.vatline.node.backup;

import dev.vatline.node.admin.AdminLines;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Has the replicas keep a cut, and refuse others, for as long as its reader gets on. A reader whose disk or store hangs lets go, so
 * that it holds up nobody. If it comes back before the replicas have dropped the cut, it goes on.
 */
final class Claim {
    static final long RENEWAL_NANOS = 2_000_000_000L;

    /** A minute's worth. */
    private static final int MOST_IDLE_RENEWALS = 30;

    private final AtomicInteger renewalsLeft = new AtomicInteger(MOST_IDLE_RENEWALS);

    /** It ends when the lines are closed. */
    Claim(AdminLines lines, List<Source> sources) {
        List<Source> kept = List.copyOf(sources);
        // This opens the lines, without which a quick backup could not say that it has ended.
        kept.forEach(Source::keep);
        lines.repeat(RENEWAL_NANOS, () -> {
            if (renewalsLeft.getAndDecrement() > 0) {
                kept.forEach(Source::keep);
            }
        });
    }

    void noteProgress() {
        renewalsLeft.set(MOST_IDLE_RENEWALS);
    }
}
