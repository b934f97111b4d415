package dev.vatline.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class HashesTest {
    private static final int KEYS = 4096;

    /** Random hashes would fill 63% of as many buckets as there are keys. */
    @Test
    void aCounterAnywhereInAKeySpreadsOverTheLowBits() {
        for (int length : new int[] {2, 7, 8, 17, 24}) {
            for (int offset = 0; offset + 2 <= length; offset++) {
                BitSet buckets = new BitSet();
                for (int counter = 0; counter < KEYS; counter++) {
                    byte[] key = ByteBuffer.allocate(length)
                            .putShort(offset, (short) counter)
                            .array();
                    buckets.set(Hashes.of(key, 0, length) & (KEYS - 1));
                }

                assertThat(buckets.cardinality())
                        .as("at %d of %d", offset, length)
                        .isGreaterThan(KEYS / 3);
            }
        }
    }

    @Test
    void aKeyHashesTheSameWhereverItLies() {
        byte[] key = "a key of 17 bytes".getBytes(StandardCharsets.UTF_8);
        byte[] within = ByteBuffer.allocate(30).put(3, key).array();

        assertThat(Hashes.of(within, 3, 3 + key.length)).isEqualTo(Hashes.of(key, 0, key.length));
    }
}
