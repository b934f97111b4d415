package dev.vatline.node.backup;

import dev.vatline.base.Rows;
import dev.vatline.kernel.Surveyor;
import dev.vatline.kernel.order.Survey;
import dev.vatline.node.admin.AdminReply;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Gives a {@link Snapshot} to a {@link Surveyor}. It has the rows of only a few kernels at a time. */
final class SurveyReader implements Snapshot.Reader<Survey.Findings> {
    /** One kernel's rows. */
    record Copied(NavigableMap<byte[], byte[]> rows) implements Rows {
        Copied() {
            this(new TreeMap<>(Arrays::compareUnsigned));
        }

        @Override
        public byte @Nullable [] get(byte[] key) {
            return rows.get(key);
        }

        @Override
        public List<Row> scan(byte[] from, byte[] to, int limit, boolean descending) {
            NavigableMap<byte[], byte[]> range = rows.subMap(from, true, to, false);
            return (descending ? range.descendingMap() : range)
                    .entrySet().stream()
                            .limit(limit)
                            .map(row -> new Row(row.getKey(), row.getValue()))
                            .toList();
        }

        @Override
        public void insert(byte[] key, byte[] value) {
            put(key, value);
        }

        @Override
        public void put(byte[] key, byte[] value) {
            rows.put(key, value);
        }

        @Override
        public void delete(byte[] key) {
            rows.remove(key);
        }
    }

    /** Ends a survey that has met a move or a merge. A later one may succeed. */
    static final class InTransit extends RuntimeException {
        private static final long serialVersionUID = 1;

        InTransit(int kernel) {
            super("a vat is moving to or from kernel " + kernel + ", or that kernel is being merged into another");
        }
    }

    private final Surveyor surveyor;
    private final boolean renews;
    private final Map<Integer, Copied> unfinished = new HashMap<>();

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
        if (Surveyor.isInTransit(kernel, rows(kernel))) {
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

    private Copied rows(int kernel) {
        return unfinished.computeIfAbsent(kernel, _ -> new Copied());
    }
}
