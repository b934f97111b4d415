package dev.vatline.kernel.vat;

import static dev.vatline.kernel.rig.Wording.padded;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Encoder;
import dev.vatline.wire.Value;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentRowsTest {
    @Test
    void growsToKeepNearlyAllSmallRowsWhileThereIsRoom() {
        RecentRows recent = new RecentRows(32_768);
        List<byte[]> keys = IntStream.range(0, 10_000)
                .mapToObj(row -> ("key " + row).getBytes(StandardCharsets.UTF_8))
                .toList();
        for (int pass = 0; pass < 3; pass++) {
            for (byte[] key : keys) {
                if (recent.get(key) == null) {
                    Encoder out = new Encoder();
                    new Value(key, Value.EMPTY.references()).write(out);
                    recent.add(key, out.finish());
                }
            }
        }
        assertThat(keys.stream()
                        .filter(key -> new Value(key, Value.EMPTY.references()).equals(recent.get(key)))
                        .count())
                .isGreaterThan(9_500);
    }

    @Test
    void rowsThatAreOnlyWrittenTakeSpareRoomAndPushOutNone() {
        RecentRows recent = new RecentRows(0);
        Value value = new Value(new byte[] {7}, Value.EMPTY.references());
        Encoder out = new Encoder();
        value.write(out);
        byte[] stored = out.finish();
        recent.add(new byte[] {0}, stored);

        for (byte key = 1; key < 100; key++) {
            recent.offer(new byte[] {key}, stored);
        }

        assertThat(recent.get(new byte[] {0})).isEqualTo(value);
        assertThat(recent.get(new byte[] {40})).isEqualTo(value);
        assertThat(recent.get(new byte[] {99})).isNull();
        assertThat(recent.remove(new byte[] {40})).isTrue();
        assertThat(recent.remove(new byte[] {40})).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 64, 4096})
    void hasTheLatestValueOfARowOrNothing(int capacity) {
        SplittableRandom dice = new SplittableRandom(capacity);
        RecentRows recent = new RecentRows(capacity);
        Map<Integer, Value> small = new HashMap<>();
        for (int step = 0; step < 5000; step++) {
            int row = dice.nextInt(100);
            byte[] key = ("key " + row).repeat(1 + row % 20).getBytes(StandardCharsets.UTF_8);
            Value found = recent.get(key);
            if (found != null) {
                assertThat(found).isEqualTo(small.get(row));
            }
            int kind = dice.nextInt(4);
            Value value = kind == 0 ? null : padded("step " + step, kind == 1 ? 300 : 20);
            Encoder out = new Encoder();
            Optional.ofNullable(value).ifPresent(it -> it.write(out));
            recent.remove(key);
            if (value != null) {
                recent.add(key, out.finish());
            }
            small.put(row, kind < 2 ? null : value);
            assertThat(recent.get(key)).isEqualTo(small.get(row));
        }
    }
}
