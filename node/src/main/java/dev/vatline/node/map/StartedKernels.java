package dev.vatline.node.map;

import dev.vatline.base.Rows;
import java.util.BitSet;
import java.util.List;

/** The kernels that have ever served, in a row of the keepers' group. None of them may be founded again. */
final class StartedKernels {
    private static final byte[] ROW = {3};

    private final Rows rows;
    private final BitSet kernels;

    StartedKernels(Rows rows) {
        this.rows = rows;
        byte[] saved = rows.get(ROW);
        kernels = saved == null ? new BitSet() : BitSet.valueOf(saved);
    }

    /** Returns whether any is new, and so needs a commit. */
    boolean add(List<Integer> started) {
        if (started.stream().allMatch(kernels::get)) {
            return false;
        }
        started.forEach(kernels::set);
        rows.put(ROW, encode());
        return true;
    }

    byte[] encode() {
        return kernels.toByteArray();
    }
}
