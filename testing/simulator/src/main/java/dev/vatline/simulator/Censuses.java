package dev.vatline.simulator;

import dev.vatline.kernel.Census;
import java.lang.reflect.RecordComponent;
import java.util.List;

/** Adds up the counts of several kernels. */
final class Censuses {
    private Censuses() {}

    static Census sum(List<Census> parts) {
        RecordComponent[] counts = Census.class.getRecordComponents();
        Object[] totals = new Object[counts.length];
        try {
            for (int i = 0; i < counts.length; i++) {
                long total = 0;
                for (Census part : parts) {
                    total += (Long) counts[i].getAccessor().invoke(part);
                }
                totals[i] = total;
            }
            return (Census) Census.class.getConstructors()[0].newInstance(totals);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("a census is no longer a record of counts", e);
        }
    }
}
