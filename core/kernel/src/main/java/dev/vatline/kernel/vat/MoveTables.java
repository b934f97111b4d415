package dev.vatline.kernel.vat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Rows;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The moves that this kernel is the source or the target of, and what they mean for the rest of it. */
public final class MoveTables {
    /** The moves in one direction, by vat, the oldest first. There are a few thousand at most, and each seal looks at all, so they stay in memory. */
    public static final class ByVat<V> implements Iterable<V> {
        public final Table<V> table;
        private final Map<Long, V> moves = new LinkedHashMap<>();

        private ByVat(Store store, Space space, BiConsumer<V, Encoder> writer, Function<Decoder, V> reader) {
            table = store.table(space, writer, reader).neverEvicting();
            for (Key key : table.allKeys()) {
                moves.put(key.major(), Objects.requireNonNull(table.peek(key.major(), 0)));
            }
        }

        public void add(long vat, V move) {
            moves.put(vat, move);
            table.add(vat, 0, move);
        }

        public void remove(long vat) {
            moves.remove(vat);
            table.remove(vat, 0);
        }

        public boolean has(long vat) {
            return table.peek(vat, 0) != null;
        }

        public V edit(long vat) {
            return Objects.requireNonNull(table.edit(vat, 0));
        }

        /** To read, while moves may be added and removed. */
        public List<V> all() {
            return new ArrayList<>(moves.values());
        }

        /** To read. */
        @Override
        public Iterator<V> iterator() {
            return moves.values().iterator();
        }
    }

    public final ByVat<MoveOut> leaving;
    public final ByVat<MoveIn> arriving;

    public MoveTables(Store store) {
        leaving = new ByVat<>(store, Space.LEAVING_VATS, MoveOut::write, MoveOut::read);
        arriving = new ByVat<>(store, Space.ARRIVING_VATS, MoveIn::write, MoveIn::read);
    }

    /** Whether a kernel's rows include a copy of a vat, or lack some of what waits for one. They then cannot be counted. */
    public static boolean hasVatInTwoKernels(Rows rows) {
        List<Boolean> found = new ArrayList<>();
        Space.ARRIVING_VATS.forEach(rows, (_, in) -> found.add(MoveIn.read(in).isCopy()));
        Space.LEAVING_VATS.forEach(rows, (_, in) -> {
            MoveOut move = MoveOut.read(in);
            found.add(move.phase == MoveOut.Phase.STOPPED || move.phase == MoveOut.Phase.CLEARING);
        });
        return found.contains(true);
    }

    public boolean isEmpty() {
        return leaving.table.size() == 0 && arriving.table.size() == 0;
    }

    /** Whether changes to a vat's rows must go to its target. */
    public boolean isBeingCopied(long vat) {
        MoveOut move = leaving.table.peek(vat, 0);
        return move != null && move.isBeingCopied();
    }

    public boolean isStopped(long vat) {
        MoveOut move = leaving.table.peek(vat, 0);
        return move != null && move.phase == MoveOut.Phase.STOPPED;
    }

    public boolean isAwaited(long vat) {
        MoveIn move = arriving.table.peek(vat, 0);
        return move != null && move.phase == MoveIn.Phase.RECEIVING;
    }

    /** Whether a vat's rows here are only a copy, which nothing may act on. */
    boolean isCopy(long vat) {
        MoveOut out = leaving.table.peek(vat, 0);
        MoveIn in = arriving.table.peek(vat, 0);
        return (out != null && out.isCut()) || (in != null && in.isCopy());
    }
}
