package dev.vatline.log.store;

import static dev.vatline.log.store.RowPieces.PIECE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.Rows.Row;
import dev.vatline.platform.disk.RealDisk;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

final class RowPiecesTest {
    private static final byte[] KEY = {1, 1};

    @TempDir
    Path folder;

    @Test
    void rocksDbIsGivenNoValueThatIsLongerThanAPiece() throws RocksDBException {
        byte[] largest = new byte[16 << 20];
        new SplittableRandom(1).nextBytes(largest);
        write(largest);

        assertThat(stored()).extracting(row -> row.value().length).allMatch(length -> length <= 132 << 10);
        try (Checkpoint checkpoint = RocksCheckpoints.openToRead(RealDisk.at(folder))) {
            assertThat(Arrays.equals(checkpoint.get(KEY), largest)).isTrue();
        }
    }

    /** Keys begin with one another, and with one another's pieces' keys. Sizes are at and around the ends of pieces. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void rowsThatGrowShrinkAndGoAreReadAsWrittenAndLeaveNothing(long seed) throws RocksDBException {
        var random = new SplittableRandom(seed);
        byte[] likeAPiece =
                ByteBuffer.allocate(5).put((byte) 1).putInt(PIECE_BYTES).array();
        List<byte[]> keys = List.of(new byte[] {1}, new byte[] {1, 0}, likeAPiece, KEY, new byte[] {-2, -1});
        NavigableMap<byte[], byte[]> expected = new TreeMap<>(Arrays::compareUnsigned);
        for (int opening = 0; opening < 3; opening++) {
            try (Checkpoint checkpoint = open()) {
                for (int write = 0; write < 8; write++) {
                    var before = new TreeMap<>(expected);
                    List<Cell> changes = new ArrayList<>();
                    for (byte[] key : keys) {
                        if (changes.isEmpty() || random.nextBoolean()) {
                            changes.add(new Cell(key, expected.compute(key, (_, _) -> anyValue(random)), false));
                        }
                    }
                    Checkpoint.Cursor earlier = checkpoint.scanAll(new byte[0]);
                    checkpoint.write(changes);

                    assertRows(earlier, before);
                    assertRows(checkpoint.scanAll(new byte[0]), expected);
                    assertRows(checkpoint.scan(new byte[] {0}, new byte[] {-1, -1, -1}, true), expected.reversed());
                    assertThat(keys).allMatch(key -> Arrays.equals(checkpoint.get(key), expected.get(key)));
                }
            }
        }
        try (Checkpoint checkpoint = open()) {
            checkpoint.write(keys.stream().map(Cell::new).toList());
        }
        assertThat(stored()).isEmpty();
    }

    @Test
    void aReaderNeverJoinsThePiecesOfTwoWrites() {
        try (Checkpoint checkpoint = open()) {
            var writing = CompletableFuture.runAsync(() -> {
                for (byte number = 0; number < 60; number++) {
                    checkpoint.write(List.of(new Cell(KEY, number % 4 == 3 ? null : filledWith(number), false)));
                }
            });
            try {
                while (!writing.isDone()) {
                    byte[] value = checkpoint.get(KEY);
                    assertThat(value == null || Arrays.equals(value, filledWith(value[0])))
                            .isTrue();
                }
            } finally {
                writing.join();
            }
        }
    }

    @Test
    void aLargeRowThatAReleaseStoredWholeIsRead() throws RocksDBException {
        write(new byte[1]);
        try (RocksDB database = RocksDB.open(folder.toString())) {
            database.put(KEY, filledWith((byte) 7));
        }

        try (Checkpoint checkpoint = open()) {
            assertThat(Arrays.equals(checkpoint.get(KEY), filledWith((byte) 7))).isTrue();
            assertRows(checkpoint.scanAll(new byte[0]), Map.of(KEY, filledWith((byte) 7)));
        }
    }

    @Test
    void aMissingPieceIsDamage() throws RocksDBException {
        write(filledWith((byte) 7));
        byte[] lastPiece = stored().getLast().key();
        try (RocksDB database = RocksDB.open(folder.toString())) {
            database.delete(lastPiece);
        }

        try (Checkpoint checkpoint = open()) {
            assertThatThrownBy(() -> checkpoint.get(KEY)).isInstanceOf(DamageException.class);
        }
    }

    private Checkpoint open() {
        return new RocksCheckpoints().open(RealDisk.at(folder));
    }

    private void write(byte[] value) {
        try (Checkpoint checkpoint = open()) {
            checkpoint.write(List.of(new Cell(KEY, value, false)));
        }
    }

    /** RocksDB's own rows. */
    private List<Row> stored() throws RocksDBException {
        List<Row> rows = new ArrayList<>();
        try (RocksDB database = RocksDB.openReadOnly(folder.toString());
                RocksIterator iterator = database.newIterator()) {
            for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
                rows.add(new Row(iterator.key(), iterator.value()));
            }
        }
        return rows;
    }

    private static byte[] anyValue(SplittableRandom random) {
        byte[] value = new byte[Math.max(0, random.nextInt(5) * PIECE_BYTES + random.nextInt(-1, 2))];
        random.nextBytes(value);
        return random.nextInt(5) == 0 ? null : value;
    }

    private static byte[] filledWith(byte number) {
        byte[] value = new byte[(2 + number % 3) * PIECE_BYTES + number];
        Arrays.fill(value, number);
        return value;
    }

    /** Closes the cursor. */
    private static void assertRows(Checkpoint.Cursor cursor, Map<byte[], byte[]> expected) {
        try (cursor) {
            assertThat(Stream.generate(cursor::next)
                            .takeWhile(Objects::nonNull)
                            .map(row -> List.of(ByteBuffer.wrap(row.key()), ByteBuffer.wrap(row.value()))))
                    .isEqualTo(expected.entrySet().stream()
                            .map(row -> List.of(ByteBuffer.wrap(row.getKey()), ByteBuffer.wrap(row.getValue())))
                            .toList());
        }
    }
}
