package dev.vatline.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import dev.vatline.log.file.DiskScope;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.platform.Loop;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReplacedRowsTest {
    private static final Mark ORIGIN = Mark.origin(List.of(0));
    private static final byte SPACE = 7;
    private static final int KEYS = 100;

    private final ReplicaRows store = new ReplicaRows(
            new DiskScope(new IdleLoop(), failure -> {
                throw failure;
            }),
            SavedRows.none(ORIGIN),
            LayeredRowsTest.MapCheckpoint::new,
            LogTuning.DEFAULT,
            new Random(1),
            () -> {});
    private final BatchWriter writer = new BatchWriter(store, 1 << 10);

    /** What the store had at each index. */
    private final List<List<String>> history = new ArrayList<>(List.of(List.of()));

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void undecidedAndUnsealedWritesAreTakenBackWhereverTheOldRowsLie(int seed) {
        Random random = new Random(seed);
        ReplacedRows replaced = writer.noteReplacedAfter(0);
        for (int index = 1; index <= 12; index++) {
            change(random);
            seal(replaced, Math.min(index - 1, 4 + seed));
            if (index == 4) {
                store.freeze(new LogPosition(index, 1), ORIGIN.members());
                replaced.beginAt(index);
            }
        }
        change(random);
        int decided = Math.min(11, 4 + seed);

        assertThat(replaced.putBack()).hasValue(decided);
        assertThat(rows()).isEqualTo(history.get(decided));
    }

    @Test
    void nothingIsTakenBackIfAnUndecidedBatchIsInAFrozenLayer() {
        ReplacedRows replaced = writer.noteReplacedAfter(0);
        change(new Random(1));
        seal(replaced, 0);
        store.freeze(new LogPosition(1, 1), ORIGIN.members());
        replaced.beginAt(1);

        assertThat(replaced.putBack()).isEmpty();
    }

    @Test
    void aBatchThatReplacesTooMuchCannotBeTakenBackButLaterOnesCan() {
        ReplacedRows replaced = writer.noteReplacedAfter(0);
        for (int round = 0; round < 20; round++) {
            writer.write(new byte[] {SPACE, 0}, new byte[(1 << 20) + round], false);
        }
        writer.write(new byte[] {SPACE, 0}, new byte[] {1}, false);
        var _ = writer.store();
        assertThat(replaced.putBack()).isEmpty();
        seal(replaced, 0);
        assertThat(replaced.putBack()).isEmpty();

        change(new Random(1));
        seal(replaced, 1);

        assertThat(replaced.putBack()).hasValue(1);
        assertThat(rows()).isEqualTo(history.get(1));
    }

    private void change(Random random) {
        for (int write = 0; write < KEYS / 2; write++) {
            byte[] key = {SPACE, (byte) random.nextInt(KEYS)};
            byte[] value = new byte[random.nextInt(20) == 0 ? 20_000 : random.nextInt(4) * (key[1] % 2 == 0 ? 1 : 450)];
            random.nextBytes(value);
            boolean isNew = writer.store().get(key) == null;
            writer.write(key, isNew || random.nextBoolean() ? value : null, isNew && random.nextBoolean());
        }
        var _ = writer.store();
    }

    private void seal(ReplacedRows replaced, long decided) {
        var _ = writer.finish();
        replaced.seal(history.size(), decided);
        history.add(rows());
    }

    private List<String> rows() {
        HexFormat hex = HexFormat.of();
        return store.scan(new byte[] {SPACE}, new byte[] {SPACE + 1}, KEYS, false, Long.MAX_VALUE).stream()
                .map(row -> hex.formatHex(row.key()) + "=" + hex.formatHex(row.value()))
                .toList();
    }

    /** Nothing here saves a layer. */
    private static final class IdleLoop implements Loop {
        @Override
        public void execute(Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Timer schedule(long delayNanos, Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void offload(Runnable work, Consumer<@Nullable RuntimeException> then) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long steadyNanos() {
            return 0;
        }

        @Override
        public long wallMillis() {
            return 0;
        }
    }
}
