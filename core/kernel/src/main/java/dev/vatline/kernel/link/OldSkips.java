package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain Skips skips} of this kernel's links, in either direction, from before the latest few. They are kept for ever, since
 * another kernel can hold a fence for any time. They stay on disk, and only a position that is as old is looked up here.
 */
final class OldSkips {
    /** Each end of a link has this many of its latest skips in memory. */
    static final int IN_MEMORY = 8;

    private final Table<Long> rows;

    OldSkips(Store store) {
        rows = store.table(Space.OLD_SKIPS, (first, out) -> out.number(first), Decoder::amount);
    }

    /** Takes a skip as its first position and its last. */
    void add(int receiver, long first, long last) {
        rows.put(link(Position.sender(last), receiver), Position.sequence(last), Position.sequence(first));
    }

    /** The link's first skip that ends at a position or later, as its first position and its last. */
    @Nullable
    Key ceiling(int receiver, long position) {
        int sender = Position.sender(position);
        long link = link(sender, receiver);
        long[] lasts = rows.minors(link, Position.sequence(position), 1);
        if (lasts.length == 0) {
            return null;
        }
        long first = Objects.requireNonNull(rows.peek(link, lasts[0]));
        return new Key(Position.of(sender, first), Position.of(sender, lasts[0]));
    }

    /** Reads the skips of all links into a kernel from its rows, each as its first position and its last. */
    static void forEachInto(int receiver, Rows rows, Consumer<Key> action) {
        Space.OLD_SKIPS.forEach(rows, (key, in) -> {
            int sender = (int) (key.major() / Names.MAX_KERNELS);
            if (key.major() == link(sender, receiver)) {
                action.accept(new Key(Position.of(sender, in.amount()), Position.of(sender, key.minor())));
            }
        });
    }

    private static long link(int sender, int receiver) {
        return (long) sender * Names.MAX_KERNELS + receiver;
    }
}
