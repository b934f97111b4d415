package dev.vatline.kernel.stream;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The kernel numbers that stand for other kernels. Format 3 could merge a kernel into an heir. A name contains its maker's
 * number and may be held outside the cluster, so such a number means the heir for good. No new alias is ever made.
 */
public final class Aliases {
    private static final int MERGED = 2;
    private static final int UNLINKED = 4;

    /** Which frames to the merged kernel count as lost. Stored by position. */
    enum Doubt {
        NONE,
        OF_ABANDONED_SENDERS,
        ALL
    }

    private record Row(int heir, int stage, Doubt doubt) {
        void write(Encoder out) {
            out.number(heir).number(stage).choice(doubt).name(Position.NONE);
        }

        static Row read(Decoder in) {
            Row row = new Row(in.count(), in.count(), in.choice(Doubt.values()));
            var _ = in.name();
            return row.stage == MERGED ? new Row(row.heir, MERGED, Doubt.ALL) : row;
        }
    }

    private final int self;
    private final Table<Row> rows;

    /** By kernel, up to the highest alias. So it is empty in most clusters. */
    private int[] meanings = {};

    public Aliases(Store store) {
        self = store.kernel();
        rows = store.table(Space.ALIASES, Row::write, Row::read);
        index();
    }

    public boolean isEmpty() {
        return meanings.length == 0;
    }

    /** The kernel that a number stands for, which is usually the kernel of that number. */
    public int of(int kernel) {
        return kernel < meanings.length && kernel >= 0 ? meanings[kernel] : kernel;
    }

    /** How many other numbers stand for this kernel. It has the host of each. */
    public long countHere() {
        return IntStream.range(0, meanings.length)
                .filter(kernel -> kernel != self && meanings[kernel] == self)
                .count();
    }

    /** Returns false if it was known. */
    boolean add(int kernel, int heir, Doubt doubt) {
        Row known = rows.peek(kernel, 0);
        if (known != null && known.stage == UNLINKED) {
            return false;
        }
        rows.put(kernel, 0, new Row(heir, UNLINKED, known == null ? doubt : known.doubt));
        index();
        return true;
    }

    Doubt doubt(int kernel) {
        return Objects.requireNonNull(rows.peek(kernel, 0)).doubt;
    }

    private void index() {
        List<Key> keys = rows.allKeys();
        meanings = IntStream.range(0, keys.isEmpty() ? 0 : (int) keys.getLast().major() + 1)
                .map(this::lastHeir)
                .toArray();
    }

    private int lastHeir(int kernel) {
        Row row = rows.peek(kernel, 0);
        return row == null || row.stage < MERGED ? kernel : lastHeir(row.heir);
    }
}
