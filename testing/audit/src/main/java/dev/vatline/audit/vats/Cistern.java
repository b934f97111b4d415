package dev.vatline.audit.vats;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The one kind of {@link Tank}. It records a damaged message under the negative of its number. */
public final class Cistern extends Durable<Void> implements Tank {
    private final List<Streak> received = new ArrayList<>();

    @Override
    public Promise<Long> pour(long number, byte[] contents) {
        Streak.record(received, Arrays.equals(contents, Piston.contents(number, contents.length)) ? number : -number);
        return Promise.of(number);
    }

    @Override
    public Promise<List<Streak>> read() {
        return Promise.of(received);
    }
}
