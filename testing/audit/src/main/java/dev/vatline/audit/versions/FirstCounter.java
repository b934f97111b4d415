package dev.vatline.audit.versions;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;

/** Keeps its count as a number, which the second version converts. */
public final class FirstCounter extends Durable<Void> implements Counter {
    static final String SAVED_NAME = "dev.vatline.audit.versions.FirstCounter";

    private int count;

    @Override
    public Promise<Integer> next() {
        return Promise.of(++count);
    }
}
