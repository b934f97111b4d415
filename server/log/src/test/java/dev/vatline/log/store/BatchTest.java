package dev.vatline.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class BatchTest {
    @Test
    void keysOfAnyLengthAndSpaceAreReadAsTheyWereWritten() {
        SplittableRandom random = new SplittableRandom(1);
        Batch batch = new Batch(100);
        List<byte[]> keys = new ArrayList<>();
        for (int count = 0; count < 5000; count++) {
            byte[] pair = pair(
                    random.nextInt(2),
                    random.nextLong() >> random.nextInt(64),
                    random.nextLong() >> random.nextInt(64));
            keys.add(random.nextInt(4) == 0 ? Arrays.copyOf(pair, random.nextInt(1, 40)) : pair);
            batch.add(keys.getLast(), random.nextBoolean() ? null : pair, false);
        }
        assertThat(Batch.read(batch.finish())).map(Cell::key).containsExactlyElementsOf(keys);
    }

    @Test
    void cellsThatAreUsedAgainKeepNothingOfTheirLastWrite() {
        SplittableRandom random = new SplittableRandom(2);
        Batch batch = new Batch(100);
        for (int count = 0; count < 5000; count++) {
            byte[] pair = pair(1, random.nextInt(4), random.nextInt(1000));
            byte[] key = random.nextInt(4) == 0 ? Arrays.copyOf(pair, random.nextInt(1, 600)) : pair;
            Cell write = new Cell(key, random.nextBoolean() ? null : pair, random.nextBoolean());
            write.isPatch = random.nextInt(4) == 0;
            batch.add(write);
        }
        List<byte[]> parts = batch.finish();

        Batch.Reader oneByOne = new Batch.Reader(parts);
        Cell[] cells = new Cell[7];
        for (Batch.Reader inGroups = new Batch.Reader(parts); inGroups.hasNext(); ) {
            for (Cell cell : Arrays.copyOf(cells, inGroups.next(cells))) {
                assertThat(partsOf(cell)).isEqualTo(partsOf(oneByOne.next()));
            }
        }
        assertThat(oneByOne.hasNext()).isFalse();
    }

    @Test
    void aKeyThatDiffersFromTheLastInAFewLowBitsTakesAFewBytes() {
        Batch batch = new Batch(100);
        long name = 7L << 48 | 1L << 30;
        batch.add(pair(1, name, name), null, false);
        long before = batch.bytes();
        batch.add(pair(1, name + 1000, name + 2000), null, false);

        assertThat(batch.bytes() - before).isEqualTo(6);
    }

    private static List<Object> partsOf(Cell cell) {
        return List.of(
                Arrays.toString(cell.key()), Arrays.toString(cell.value()), cell.keyHash(), cell.isFresh, cell.isPatch);
    }

    private static byte[] pair(int space, long first, long second) {
        return ByteBuffer.allocate(17)
                .put((byte) space)
                .putLong(first)
                .putLong(second)
                .array();
    }
}
