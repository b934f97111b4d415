package dev.vatline.kernel.rig;

import dev.vatline.oracle.Event;
import dev.vatline.oracle.Step;
import java.util.ArrayList;
import java.util.List;

/** The history of one run. */
final class Journal {
    final List<Step> steps = new ArrayList<>();
    private long numbers;

    long fresh() {
        return ++numbers;
    }

    void add(String vat, long timeMillis, List<Event> events) {
        if (!events.isEmpty()) {
            steps.add(new Step(vat, timeMillis, List.copyOf(events)));
        }
    }
}
