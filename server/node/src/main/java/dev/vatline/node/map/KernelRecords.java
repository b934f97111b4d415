package dev.vatline.node.map;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.log.Leadership;
import dev.vatline.node.peer.Progress;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the keepers remember of each kernel, in their group's rows: that it has begun, so that it is never founded again, and
 * the last commit that its leader reported, so that it is not served from disks that have gone back in time.
 */
final class KernelRecords {
    private static final byte[] BEGUN_ROW = {3};
    private static final byte PROGRESS_ROWS = 4;

    private final Leadership leadership;
    private final boolean isNew;
    private final BitSet begun;
    private byte[] committedBegun;
    private boolean hasUncommitted;

    KernelRecords(Leadership leadership) {
        this.leadership = leadership;
        byte[] saved = leadership.rows().get(BEGUN_ROW);
        isNew = saved == null;
        committedBegun = saved == null ? new byte[0] : saved;
        begun = BitSet.valueOf(committedBegun);
    }

    /** Whether the keepers had no record when this leader began. They may have lost it, and the nodes may know better. */
    boolean isNew() {
        return isNew;
    }

    /** Takes what a node says of the kernels that it leads, and a bit for each that it knows to have begun. */
    void add(List<Progress> reports, byte[] knownBegun) {
        int before = begun.cardinality();
        begun.or(BitSet.valueOf(knownBegun));
        for (Progress report : reports) {
            begun.set(report.kernel());
            Progress last = progress(report.kernel());
            boolean isFurther = last == null || report.isFurtherThan(last);
            boolean counts = switch (report.kind()) {
                case COMMITTED, ECHOED -> isFurther;
                case BEGUN, LOST -> false;
            };
            if (counts) {
                Encoder row = new Encoder();
                report.write(row);
                leadership.rows().put(rowOf(report.kernel()), row.finish());
                hasUncommitted = true;
            }
        }
        if (begun.cardinality() > before) {
            byte[] bits = begun.toByteArray();
            leadership.rows().put(BEGUN_ROW, bits);
            leadership.commit(() -> committedBegun = bits);
        }
    }

    /** Whether a node knows of a beginning that these rows lack. It had that from the keepers, so they have lost records. */
    boolean lacksAny(byte[] knownBegun) {
        BitSet news = BitSet.valueOf(knownBegun);
        news.andNot(begun);
        return !news.isEmpty();
    }

    /** Once records are lost, any kernel may have begun though no node says so. Only an override then starts one empty. */
    void presumeBegun(int kernels) {
        BitSet all = new BitSet();
        all.set(0, kernels);
        add(List.of(), all.toByteArray());
    }

    boolean hasBegun(int kernel) {
        return begun.get(kernel);
    }

    /** Many reports share one commit. */
    void commit() {
        if (hasUncommitted) {
            hasUncommitted = false;
            leadership.commit(() -> {});
        }
    }

    /** A bit for each kernel whose beginning has committed. */
    byte[] begun() {
        return committedBegun;
    }

    @Nullable
    Progress progress(int kernel) {
        byte[] row = leadership.rows().get(rowOf(kernel));
        return row == null ? null : Decoder.whole(row, Progress::read);
    }

    private static byte[] rowOf(int kernel) {
        return new Encoder().tag(PROGRESS_ROWS).number(kernel).finish();
    }
}
