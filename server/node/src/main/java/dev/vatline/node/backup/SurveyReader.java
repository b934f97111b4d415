package dev.vatline.node.backup;

import dev.vatline.kernel.Surveyor;
import dev.vatline.kernel.examine.PagedList;
import dev.vatline.kernel.order.Repair;
import dev.vatline.kernel.order.Survey;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.peer.Records;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Gives a {@link Snapshot} to a {@link Surveyor}. It has the rows of only a few kernels at a time. Those and the survey overflow to temporary files. */
final class SurveyReader implements Snapshot.Reader<Survey.Findings> {

    /** Ends a survey that has met a move, or frames that are being drained. A later one may succeed. */
    static final class InTransit extends RuntimeException {
        private static final long serialVersionUID = 1;

        InTransit(String message) {
            super(message);
        }
    }

    static final long HEAP_BYTES = 2 << 20;
    private static final long HEAP_BYTES_PER_KERNEL = 1 << 20;

    private final SurveyPages pages = new SurveyPages(HEAP_BYTES);
    private final Surveyor surveyor;
    private final boolean renews;
    private final Map<Integer, PagedRows> unfinished = new HashMap<>();

    SurveyReader(Set<Integer> abandoned, boolean renews, SurveyPages forFindings) {
        surveyor = new Surveyor(
                abandoned,
                pages,
                () -> new PagedList<>(
                        forFindings,
                        (repair, out) -> Records.write(Repair.class, repair, out),
                        in -> Records.read(Repair.class, in)));
        this.renews = renews;
    }

    @Override
    public void add(int kernel, AdminReply.Part part) {
        part.rows().stream()
                .filter(row -> Survey.needs(row.key()[0]))
                .forEach(row -> rows(kernel).insert(row.key(), row.value()));
    }

    @Override
    public void finish(int kernel) {
        Optional<String> obstacle = Surveyor.obstacle(kernel, rows(kernel));
        if (obstacle.isPresent()) {
            throw new InTransit(obstacle.get());
        }
        if (!surveyor.read(kernel, rows(kernel))) {
            throw new BackupException("kernel " + kernel + " has not abandoned the same kernels as the others");
        }
        rows(kernel).close();
        unfinished.remove(kernel);
    }

    @Override
    public Survey.Findings finish() {
        return surveyor.finish(renews);
    }

    @Override
    public void close() {
        unfinished.values().forEach(PagedRows::close);
        pages.close();
    }

    private PagedRows rows(int kernel) {
        return unfinished.computeIfAbsent(kernel, _ -> new PagedRows(new SurveyPages(HEAP_BYTES_PER_KERNEL)));
    }
}
