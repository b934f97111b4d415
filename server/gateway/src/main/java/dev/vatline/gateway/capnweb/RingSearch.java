package dev.vatline.gateway.capnweb;

import dev.vatline.platform.Loop;
import java.util.function.BooleanSupplier;

/** Looks now and then for calls that wait for each other, while any wait. Only a ring ends a wait, and never its length. */
final class RingSearch {
    private static final long FIRST_NANOS = 250_000_000;
    private static final long LONGEST_NANOS = 2_000_000_000;

    private final Loop loop;
    private final BooleanSupplier search;
    private boolean isScheduled;

    /** @param search returns whether any still wait */
    RingSearch(Loop loop, BooleanSupplier search) {
        this.loop = loop;
        this.search = search;
    }

    void start() {
        if (!isScheduled) {
            schedule(FIRST_NANOS);
        }
    }

    private void schedule(long nanos) {
        isScheduled = true;
        loop.schedule(nanos, () -> {
            if (search.getAsBoolean()) {
                schedule(Math.min(2 * nanos, LONGEST_NANOS));
            } else {
                isScheduled = false;
            }
        });
    }
}
