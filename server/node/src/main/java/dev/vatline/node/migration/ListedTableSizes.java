package dev.vatline.node.migration;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.store.Space;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A kernel's header ended with the sizes of however many spaces its release knew. Now it says how many. */
final class ListedTableSizes implements Migration {
    private static final int FORMAT = 4;

    /** The kernel, its next serial number, its time and its last blob. */
    private static final int COUNTERS = 4;

    @Override
    public byte @Nullable [] step(StoredGroup kernel, byte[] position) {
        byte[] key = {Space.HEADER.code()};
        Decoder in = new Decoder(Objects.requireNonNull(kernel.rows().get(key)));
        in.below(FORMAT);
        Encoder out = new Encoder().number(FORMAT);
        for (int counter = 0; counter < COUNTERS; counter++) {
            out.number(in.number());
        }
        List<Long> sizes = new ArrayList<>();
        while (in.remaining() > 0) {
            sizes.add(in.number());
        }
        kernel.rows().put(key, out.list(sizes, (size, to) -> to.number(size)).finish());
        return null;
    }
}
