package dev.vatline.kernel.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.MemoryRows;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A vat that has nothing but rows, as an ended one has while its topics' subscribers read on. */
class EstimatedRowsTest {
    private static final long VAT = Names.of(0, Names.FIRST_SERIAL, Names.Kind.RECORD);
    private static final int ROWS = 200;

    private final MemoryRows rows = new MemoryRows();
    private final Store store = new Store(0, rows, 100, 1 << 14, 1 << 17);

    @Test
    void rowsThatOutlastTheLastSampledOneLeaveNoCounterBehind() {
        for (int index = 0; index < ROWS; index++) {
            change(index, null, Value.EMPTY);
        }
        assertThat(store.savedSizes.of(VAT).isEstimate()).isTrue();

        for (int index = 0; index < ROWS; index++) {
            change(index, Value.EMPTY, null);
        }
        List<SavedSizes.Totals> left = new ArrayList<>();
        SavedSizes.forEach(rows, (_, totals) -> left.add(totals));
        assertThat(left).isEmpty();
    }

    private void change(int index, @Nullable Value old, @Nullable Value row) {
        byte[] key = Key.toBytes(Space.OBJECT_ROWS, VAT, index);
        if (store.savedSizes.needsOldRow(VAT, key)) {
            store.savedSizes.objectRowChanged(VAT, key, old, row);
        } else {
            store.savedSizes.objectRowChangedUnread(VAT);
        }
        store.flush();
    }
}
