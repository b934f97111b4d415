package dev.vatline.audit.versions;

import dev.vatline.api.Durable;
import dev.vatline.api.Migration;
import dev.vatline.api.Promise;
import dev.vatline.api.SavedAs;

/** Keeps its count as strokes, a form that the first version cannot read. */
@SavedAs(FirstCounter.SAVED_NAME)
public final class MigratedCounter extends Durable<Void> implements Counter {
    record Before(int count) {}

    private String strokes = "";

    @Migration(from = 1)
    void convert(Before old) {
        strokes += "|".repeat(old.count());
    }

    @Override
    public Promise<Integer> next() {
        strokes += "|";
        return Promise.of(strokes.length());
    }
}
