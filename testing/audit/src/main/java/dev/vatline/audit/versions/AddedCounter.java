package dev.vatline.audit.versions;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;

/** A class that only the second version has. Its objects must outlive a rollback. */
public final class AddedCounter extends Durable<Void> implements Counter {
    private int count;

    @Override
    public Promise<Integer> next() {
        return Promise.of(++count);
    }
}
