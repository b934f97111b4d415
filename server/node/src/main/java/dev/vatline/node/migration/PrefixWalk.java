package dev.vatline.node.migration;

import dev.vatline.base.Rows;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the rows under a prefix in pages that grow, since starting a scan on disk costs as much as many rows. */
final class PrefixWalk {
    private static final int MOST_PAGE_ROWS = 256;
    private static final int PAGE_BYTES = 256 << 10;

    private final Rows rows;
    private final byte[] prefix;
    private final Deque<Rows.Row> page = new ArrayDeque<>();
    private byte[] last;
    private int pageRows = 1;

    /** @param after a key, or empty to start at the first */
    PrefixWalk(Rows rows, byte[] prefix, byte[] after) {
        this.rows = rows;
        this.prefix = prefix;
        last = after;
    }

    boolean isAt(byte[] otherPrefix, byte[] after) {
        return Arrays.equals(prefix, otherPrefix) && Arrays.equals(last, after);
    }

    Rows.@Nullable Row next() {
        if (page.isEmpty()) {
            byte[] from = last.length == 0 ? prefix : Arrays.copyOf(last, last.length + 1);
            page.addAll(rows.scan(from, endOf(prefix), pageRows, false, PAGE_BYTES));
            pageRows = Math.min(4 * pageRows, MOST_PAGE_ROWS);
        }
        Rows.Row row = page.poll();
        if (row == null) {
            return null;
        }
        last = row.key();
        return row.value().length > 0 ? row : new Rows.Row(last, Objects.requireNonNull(rows.get(last)));
    }

    private static byte[] endOf(byte[] prefix) {
        byte[] end = prefix.clone();
        return ++end[end.length - 1] == 0 ? endOf(Arrays.copyOf(prefix, prefix.length - 1)) : end;
    }
}
