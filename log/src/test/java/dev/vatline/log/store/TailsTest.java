package dev.vatline.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class TailsTest {
    private static final HexFormat HEX = HexFormat.of();

    private final Map<String, String> layer = new HashMap<>();
    private int layerWrites;

    @Test
    void aLayerEndsUpAsIfItHadSeenEveryWrite() {
        for (int seed = 0; seed < 40; seed++) {
            Random random = new Random(seed);
            Tails tails = new Tails(1L << (10 + seed % 16), this::writeToLayer);
            Map<String, String> expected = new HashMap<>();
            layer.clear();
            for (int i = 0; i < 5_000; i++) {
                byte[] key = new byte[random.nextInt(200) == 0 ? 255 + random.nextInt(2) : 2 + random.nextInt(2)];
                key[0] = (byte) (random.nextBoolean() ? 0 : 255);
                key[1] = (byte) random.nextInt(1 + 4 * seed);
                if (random.nextInt(3) == 0) {
                    expected.remove(HEX.formatHex(key));
                    tails.write(key, null, false);
                } else {
                    byte[] value = new byte[random.nextInt(200) == 0 ? 255 + random.nextInt(2) : random.nextInt(9)];
                    random.nextBytes(value);
                    boolean wasAbsent = expected.put(HEX.formatHex(key), HEX.formatHex(value)) == null;
                    tails.write(key, value, wasAbsent && random.nextBoolean());
                }
                if (random.nextInt(1 + seed) == 0) {
                    byte[] other = {key[0], (byte) random.nextInt(1 + 4 * seed)};
                    assertThat(read(tails, other)).isEqualTo(expected.get(HEX.formatHex(other)));
                }
                if (random.nextInt(300) == 0) {
                    tails.settle(key[0] & 0xFF);
                    assertThat(layer.get(HEX.formatHex(key))).isEqualTo(expected.get(HEX.formatHex(key)));
                }
            }
            tails.settle();
            assertThat(layer).as("seed %d", seed).isEqualTo(expected);
            assertThat(tails.heapBytes()).isZero();
        }
    }

    @Test
    void rowsThatComeAndGoNeverReachTheLayerEvenIfTheyAreRead() {
        Tails tails = new Tails(6 << 20, this::writeToLayer);
        for (int i = 0; i < 100_000; i++) {
            tails.write(key(i), new byte[50], true);
            if (i >= 100) {
                assertThat(read(tails, key(i - 100))).hasSize(100);
                tails.write(key(i - 100), null, false);
            }
            assertThat(tails.heapBytes()).isLessThanOrEqualTo(2 << 20);
        }
        tails.settle();
        assertThat(layerWrites).isEqualTo(100);
    }

    private static byte[] key(int number) {
        return new byte[] {1, (byte) (number >> 16), (byte) (number >> 8), (byte) number};
    }

    private @Nullable String read(Tails tails, byte[] key) {
        Cell cell = tails.find(key);
        return cell == null ? layer.get(HEX.formatHex(key)) : cell.value == null ? null : HEX.formatHex(cell.value);
    }

    private void writeToLayer(byte[] key, byte @Nullable [] value, boolean isInsert) {
        layerWrites++;
        String before =
                value == null ? layer.remove(HEX.formatHex(key)) : layer.put(HEX.formatHex(key), HEX.formatHex(value));
        if (isInsert) {
            assertThat(before).as("a row that is said to be absent").isNull();
        }
    }
}
