package dev.vatline.kernel.store;

import dev.vatline.kernel.store.SizeRows.Counts;
import java.util.Arrays;

/**
 * Lets the saved steps of a vat's few busy objects share one hold on each. An object's count would otherwise change, and its row
 * be written, with every step that is saved or run. These counters are stored with the vat's {@link SavedSizes}, which change then too.
 */
public final class StepCounts {
    private static final int MOST_OBJECTS = 3;

    private final SizeRows counters;

    public StepCounts(Store store) {
        counters = store.savedSizes.counters;
    }

    /** Whether another step of an object may be counted here. */
    public boolean hasRoom(long vat, long object) {
        Counts counts = SavedSizes.isListed(vat) ? counters.peek(vat) : null;
        return counts != null && indexOf(counts.steps, object) < 2 * MOST_OBJECTS;
    }

    /** Returns how many the object then has. */
    public long add(long vat, long object, int change) {
        Counts counts = counters.editUsual(vat);
        int index = indexOf(counts.steps, object);
        if (index == counts.steps.length) {
            counters.edit(vat).steps = Arrays.copyOf(counts.steps, index + 2);
            counts.steps[index] = object;
        }
        long[] steps = counts.steps;
        long count = steps[index + 1] + change;
        steps[index + 1] = count;
        if (count == 0) {
            System.arraycopy(steps, steps.length - 2, steps, index, 2);
            counters.edit(vat).steps = Arrays.copyOf(steps, steps.length - 2);
        }
        return count;
    }

    private static int indexOf(long[] steps, long object) {
        int index = 0;
        while (index < steps.length && steps[index] != object) {
            index += 2;
        }
        return index;
    }
}
