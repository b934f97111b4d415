package dev.vatline.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

final class CellSortTest {
    private static final byte[] BYTES = {0, 1, 127, -128, -1};

    @Test
    void theOrderIsThatOfTheKeysWhereverTheyDifferAndEnd() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 500; round++) {
            int shared = random.nextInt(60);
            int stride = random.nextInt(1, 4);
            Set<Cell> cells = new TreeSet<>();
            for (int count = random.nextInt(1 << random.nextInt(9)); count > 0; count--) {
                byte[] key = new byte[shared + random.nextInt(1, 30)];
                for (int position = 0; position < key.length; position++) {
                    boolean varies = position >= shared && position % stride == 0;
                    key[position] = BYTES[varies ? random.nextInt(BYTES.length) : position % BYTES.length];
                }
                cells.add(new Cell(key));
            }
            List<Cell> shuffled = new ArrayList<>(cells);
            Collections.shuffle(shuffled, random);
            assertThat(CellSort.sorted(shuffled.size(), shuffled::get)).isEqualTo(cells.toArray(Cell[]::new));
        }
    }
}
