package dev.vatline.node.backup;

import dev.vatline.base.Rows;
import dev.vatline.kernel.Surveyor;
import dev.vatline.kernel.order.Survey;
import dev.vatline.log.store.OfflineRows;
import dev.vatline.node.admin.AdminReply;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Gives a {@link Snapshot} to a {@link Surveyor}. It has the rows of only a few kernels at a time. */
final class SurveyReader implements Snapshot.Reader<Survey.Findings> {

    /** Ends a survey that has met a move. A later one may succeed. */
    static final class InTransit extends RuntimeException {
        private static final long serialVersionUID = 1;

        InTransit(int kernel) {
            super("a vat is moving to or from kernel " + kernel);
        }
    }

    private final Surveyor surveyor;
    private final boolean renews;
    private final Map<Integer, Rows> unfinished = new HashMap<>();

    SurveyReader(Set<Integer> abandoned, boolean renews) {
        surveyor = new Surveyor(abandoned);
        this.renews = renews;
    }

    @Override
    public void add(int kernel, AdminReply.Part part) {
        part.rows().stream()
                .filter(row -> Survey.needs(row.key()[0]))
                .forEach(row -> rows(kernel).put(row.key(), row.value()));
    }

    @Override
    public void finish(int kernel) {
        if (Surveyor.isInTransit(rows(kernel))) {
            throw new InTransit(kernel);
        }
        if (!surveyor.read(kernel, rows(kernel))) {
            throw new BackupException("kernel " + kernel + " has not abandoned the same kernels as the others");
        }
        unfinished.remove(kernel);
    }

    @Override
    public Survey.Findings finish() {
        return surveyor.finish(renews);
    }

    private Rows rows(int kernel) {
        return unfinished.computeIfAbsent(kernel, _ -> new OfflineRows(null));
    }
}
