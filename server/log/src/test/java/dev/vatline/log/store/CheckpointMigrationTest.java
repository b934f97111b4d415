package dev.vatline.log.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.Encoder;
import dev.vatline.log.LogTuning;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A checkpoint in format 2 keeps its resident rows in runs. They must all be there once it has been opened. */
final class CheckpointMigrationTest {
    private static final LogTuning SMALL_STEPS = new LogTuning(4 << 10, 1 << 20, 1 << 20, 1 << 20, 1 << 10);
    private static final int SPACE = 7;

    private final NavigableMap<byte[], byte[]> expected = new TreeMap<>(Arrays::compareUnsigned);

    @Test
    void everyRowIsKeptWhicheverWriteOfTheConversionFails() {
        int failures = 0;
        for (boolean hasFailed = true; hasFailed; failures++) {
            var disk = formatTwo();
            disk.writesUntilFailure = failures;
            try {
                load(disk);
                hasFailed = false;
            } catch (UncheckedIOException _) {
                // The next load is the restart.
            }
            disk.writesUntilFailure = -1;
            SavedRows saved = load(disk);
            assertThat(saved.hasSpace(SPACE)).isTrue();
            assertThat(disk.get(Mark.KEY)).startsWith(Mark.VERSION);
            assertThat(disk.rows.tailMap(Mark.KEY, false).keySet()).containsExactlyElementsOf(expected.keySet());
            expected.forEach((key, value) -> assertThat(
                            Objects.requireNonNull(saved.find(new Cell(key))).value())
                    .isEqualTo(value));
        }
        assertThat(failures).isGreaterThan(4);
    }

    @Test
    void aMissingBatchIsDamage() {
        var disk = formatTwo();
        disk.rows.remove(batchKey(12));
        assertThatThrownBy(() -> load(disk)).isInstanceOf(DamageException.class);
    }

    private static SavedRows load(Checkpoint disk) {
        Mark mark = CheckpointMigration.run(disk, Objects.requireNonNull(Mark.of(disk)), SMALL_STEPS.overlayBytes());
        return SavedRows.load(disk, mark, SMALL_STEPS);
    }

    /** Three runs of four batches each. Later runs replace and delete rows of earlier ones. */
    private LayeredRowsTest.MapCheckpoint formatTwo() {
        expected.clear();
        var disk = new LayeredRowsTest.MapCheckpoint();
        Random random = new Random(1);
        List<Long> bounds = new ArrayList<>(List.of(10L));
        long number = 10;
        for (int run = 0; run < 3; run++) {
            for (int part = 0; part < 4; part++) {
                Batch batch = new Batch(Integer.MAX_VALUE);
                for (int row = 0; row < 100; row += 1 + random.nextInt(3)) {
                    byte[] key = {SPACE, (byte) part, (byte) row};
                    byte[] value = run > 0 && random.nextBoolean() ? null : new byte[] {(byte) run, (byte) row};
                    batch.add(key, value, run == 0);
                    expected.compute(key, (_, _) -> value);
                }
                disk.rows.put(batchKey(number++), batch.finish().getFirst());
            }
            bounds.add(number);
        }
        Mark origin = Mark.origin(List.of(0));
        Encoder mark = origin.members().encode(origin.position().encode(new Encoder().number(2)));
        mark.bytes(new BitSet().toByteArray()).list(bounds, (bound, out) -> out.number(bound));
        disk.rows.put(Mark.KEY, mark.number(5000).flag(false).finish());
        return disk;
    }

    private static byte[] batchKey(long number) {
        return ByteBuffer.allocate(9).put((byte) 0xFF).putLong(number).array();
    }
}
