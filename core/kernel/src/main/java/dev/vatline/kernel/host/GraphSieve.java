package dev.vatline.kernel.host;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.base.RowSieve;
import dev.vatline.base.Rows;
import dev.vatline.base.Versions;
import dev.vatline.kernel.order.GraphRows;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.UnreadBlob;
import java.util.Arrays;

/**
 * Keeps from a {@link GraphScan} the rows that can be part of no cycle: those of vats that hold no reference, tables that have never
 * mentioned one, and the directory. See journal/design/searching-many-vats.md.
 *
 * <p>A missing row can only hide a cycle. An object is alive if the search has no count for it, or cannot explain all of its count, or
 * all that mentions it.
 */
public final class GraphSieve implements RowSieve {
    /** Names that are added in ascending order. Once it is full, it seems to have all higher ones. */
    private static final class Ascending {
        private static final int MOST = 1 << 20;

        private long[] names = new long[16];
        private int size;

        void add(long name) {
            if (size < MOST && (size == 0 || names[size - 1] != name)) {
                names = size == names.length ? Arrays.copyOf(names, 2 * size) : names;
                names[size++] = name;
            }
        }

        /** The lowest that is no lower than a name, or Long.MAX_VALUE. */
        long ceiling(long name) {
            int found = Arrays.binarySearch(names, 0, size, name);
            int index = found < 0 ? -found - 1 : found;
            return index < size ? names[index] : size == MOST ? name : Long.MAX_VALUE;
        }
    }

    /** The vats that have any entry. The spaces come in the order in which these are needed. */
    private final Ascending holders = new Ascending();

    /** Those of their objects whose tables may mention anything. */
    private final Ascending owners = new Ascending();

    /** A search can go on at any replica, so at version 5 all must make the parts that 0.5.0 makes. */
    private boolean isOn;

    @Override
    public byte[] firstNeeded(Rows.Row row) {
        byte[] key = row.key();
        if (key.length == 1 && key[0] == Space.HEADER.code()) {
            isOn = new Decoder(row.value()).count() >= Versions.V6;
        }
        if (!isOn || Byte.toUnsignedInt(key[0]) >= Space.CODES) {
            return key;
        }
        return switch (Space.of(key)) {
            case ENTRIES -> needsEntry(row) ? key : after(key);
            case EXPORTS -> needsExport(row) ? key : after(key);
            case STATES -> firstUnder(holders, key);
            case OBJECT_ROWS -> firstUnder(owners, key);
            case VATS, SAVED_SIZES, WHEREABOUTS, DEPARTED_OBJECTS -> new byte[] {(byte) (key[0] + 1)};
            default -> key;
        };
    }

    /** What a host holds is alive, and its weight says so if nothing explains it. */
    private boolean needsEntry(Rows.Row row) {
        long holder = majorOf(row.key());
        if (Names.isSystemVat(holder)) {
            return !GraphRows.isCounted(open(row));
        }
        holders.add(holder);
        return true;
    }

    private boolean needsExport(Rows.Row row) {
        long name = majorOf(row.key());
        if (Names.kind(name) != Names.Kind.OBJECT) {
            return true;
        }
        GraphRows.Owner owner = GraphRows.ownerOf(open(row));
        boolean mayHold = holders.ceiling(owner.vat()) == owner.vat();
        if (mayHold && owner.hasMentioningRows()) {
            owners.add(name);
        }
        return mayHold;
    }

    private static byte[] firstUnder(Ascending majors, byte[] key) {
        long major = majors.ceiling(majorOf(key));
        return major == majorOf(key) ? key : Arrays.copyOf(Key.toBytes(Space.of(key), major, 0), 1 + Long.BYTES);
    }

    private static long majorOf(byte[] key) {
        return Key.of(Arrays.copyOf(key, 1 + 2 * Long.BYTES)).major();
    }

    private static byte[] after(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    private static Decoder open(Rows.Row row) {
        return UnreadBlob.open(row.value(), _ -> new byte[0]);
    }
}
