package dev.vatline.runtime.vat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.runtime.Bench;
import java.util.AbstractList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No limit stops the work that a turn is not charged for, so that must grow no faster than the turn's own. */
class RowCopiesTest {
    interface Rows extends Remote {
        Promise<Long> unchargedLooks(int updates, int puts);
    }

    /** Counts how often the copies of a row are looked at while nothing is charged. */
    static final class Meter {
        private boolean isUncharged;
        private long looks;

        final RowCopies copies = new RowCopies(work -> {
            isUncharged = true;
            work.run();
            isUncharged = false;
        });

        List<Long> newCopy() {
            return new AbstractList<>() {
                @Override
                public Long get(int index) {
                    looks += isUncharged ? 1 : 0;
                    return 5L;
                }

                @Override
                public int size() {
                    return 1;
                }
            };
        }
    }

    static final class OneRow extends Durable<Void> implements Rows {
        private final Table<Long, List<Long>> lists = table();

        @Override
        public Promise<Long> unchargedLooks(int updates, int puts) {
            var table = (RowTable<?, ?>) lists;
            byte[] key = {1};
            var meter = new Meter();
            for (int i = 0; i < updates; i++) {
                List<Long> copy = meter.newCopy();
                meter.copies.got(table, key, copy);
                meter.copies.put(table, key, copy, copy);
            }
            for (int i = 0; i < puts; i++) {
                meter.copies.put(table, key, List.of(1L), null);
            }
            return Promise.of(meter.looks);
        }
    }

    @Test
    void putsAfterManyUpdatesLookAtTheEarlierCopiesOnlyAtTheTurnsExpense() {
        Bench bench = Bench.onClassPath();
        long row = bench.create(OneRow.class.getName());

        assertThat((Long) bench.ask(row, "unchargedLooks", 100, 100))
                .isPositive()
                .isEqualTo(bench.ask(row, "unchargedLooks", 100, 0));
    }
}
