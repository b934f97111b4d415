package dev.vatline.kernel.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Decoder;
import dev.vatline.kernel.rig.MemoryRows;
import org.junit.jupiter.api.Test;

class EvictedKeysTest {
    private final MemoryRows rows = new MemoryRows();
    private final Store store = new Store(3, rows, 100, 16 << 10, 1);
    private final Table<Long> table = store.table(Space.TICKETS, (value, out) -> out.number(value), Decoder::number);

    @Test
    void aTableThatHasOutgrownItsCacheSeldomAsksForAnAbsentRow() {
        for (long key = 0; key < 200; key++) {
            table.add(key, 0, key);
        }
        store.flush();
        long reads = rows.reads();
        for (long key = 200; key < 1200; key++) {
            assertThat(table.peek(key, 0)).isNull();
        }

        assertThat(rows.reads() - reads).isLessThan(100);
        for (long key = 0; key < 200; key++) {
            assertThat(table.peek(key, 0)).isEqualTo(key);
        }
    }
}
