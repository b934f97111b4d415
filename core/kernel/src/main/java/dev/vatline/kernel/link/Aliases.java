package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The kernel numbers that stand for other kernels. Format 3 could merge a kernel into an heir. A name contains its maker's
 * number and may be held outside the cluster, so such a number means the heir for good. No new alias is ever made.
 */
public final class Aliases {

    /** Which frames to the merged kernel count as lost. Stored by position. */
    private enum Doubt {
        NONE,
        OF_ABANDONED_SENDERS,
        ALL
    }

    private record Row(int heir, Doubt doubt) {
        void write(Encoder out) {
            out.number(heir).choice(doubt);
        }

        static Row read(Decoder in) {
            return new Row(in.count(), in.choice(Doubt.values()));
        }
    }

    private final int self;
    private final Abandonments abandonments;
    private final Table<Row> rows;

    /** By kernel, up to the highest alias. So it is empty in most clusters. */
    private int[] meanings = {};

    public Aliases(Store store, Abandonments abandonments) {
        this.abandonments = abandonments;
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

    /** Takes an alias from the map. A kernel that was made after the merge knows no more than that of what was lost. */
    public void add(int kernel, int heir, boolean hasStranded) {
        if (rows.peek(kernel, 0) == null) {
            Doubt ofLosses = abandonments.isEmpty() ? Doubt.NONE : Doubt.OF_ABANDONED_SENDERS;
            rows.put(kernel, 0, new Row(heir, hasStranded ? Doubt.ALL : ofLosses));
            index();
        }
    }

    /** What a fence into an alias comes to. All its frames passed long ago, so that is nothing unless one was lost. */
    public long translate(int alias, long[] fence) {
        Doubt doubt = Objects.requireNonNull(rows.peek(alias, 0)).doubt;
        boolean mayBeLost = Arrays.stream(fence).anyMatch(position -> switch (doubt) {
            case NONE -> false;
            case OF_ABANDONED_SENDERS ->
                abandonments.has(Position.sender(position)) || abandonments.isStranded(alias, position);
            case ALL -> true;
        });
        return mayBeLost ? Position.lost(abandonments.kernels().findFirst().orElseThrow()) : Position.NONE;
    }

    private void index() {
        List<Key> keys = rows.allKeys();
        meanings = IntStream.range(0, keys.isEmpty() ? 0 : (int) keys.getLast().major() + 1)
                .map(this::lastHeir)
                .toArray();
    }

    private int lastHeir(int kernel) {
        Row row = rows.peek(kernel, 0);
        return row == null ? kernel : lastHeir(row.heir);
    }
}
