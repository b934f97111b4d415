package dev.vatline.bench.calls;

import dev.vatline.api.Promise;

interface CallerSteps {
    /** The time is zero unless this call is a sample. */
    void answered(Promise<Long> count, int key, long sentNanos);
}
