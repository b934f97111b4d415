package dev.vatline.kernel.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeySweepTest implements KeySweep.Keys {
    private static final long LIFETIME_MILLIS = 20_000;

    private final NavigableMap<byte[], Long> keys = new TreeMap<>(Arrays::compareUnsigned);
    private byte[] progress;
    private long nowMillis;
    private long stepMillis = Long.MAX_VALUE;
    private long reads;

    /** A key comes each millisecond for five lifetimes. A step that is a second late stands for one behind a long queue. */
    @ParameterizedTest
    @CsvSource({"0, 1.15", "1000, 1.5"})
    void keysDoNotPileUpAndEachIsReadOnlyAFewTimes(long lateMillis, double mostLifetimes) {
        Random random = new Random(1);
        for (; nowMillis < 5 * LIFETIME_MILLIS || progress != null; nowMillis++) {
            KeySweep sweep = new KeySweep(this, nowMillis, LIFETIME_MILLIS);
            if (nowMillis < 5 * LIFETIME_MILLIS) {
                byte[] key = new byte[8];
                random.nextBytes(key);
                keys.put(key, nowMillis);
                sweep.keyBegan(nowMillis);
            }
            if (nowMillis - lateMillis >= stepMillis) {
                stepMillis = Long.MAX_VALUE;
                sweep.step();
            }
            assertThat(keys.size()).isLessThan((int) (mostLifetimes * LIFETIME_MILLIS));
        }
        assertThat(keys).isEmpty();
        assertThat(reads).isLessThan(10 * 5 * LIFETIME_MILLIS);
    }

    @Test
    void aKeyThatComesBehindAPassGetsAnother() {
        for (int i = 0; i <= KeySweep.PAGE_KEYS; i++) {
            keys.put(new byte[] {1, (byte) i}, 0L);
        }
        new KeySweep(this, 0, LIFETIME_MILLIS).keyBegan(0);
        nowMillis = LIFETIME_MILLIS;
        KeySweep sweep = new KeySweep(this, nowMillis, LIFETIME_MILLIS);
        stepMillis = Long.MAX_VALUE;
        sweep.step();

        keys.put(new byte[] {0}, nowMillis);
        sweep.keyBegan(1);
        stepMillis = Long.MAX_VALUE;
        sweep.step();

        assertThat(keys).hasSize(1);
        assertThat(stepMillis).isEqualTo(2 * LIFETIME_MILLIS);
    }

    @Override
    public byte[] progress() {
        return progress;
    }

    @Override
    public void saveProgress(byte[] row) {
        progress = row;
    }

    @Override
    public void saveStep(long afterMillis) {
        assertThat(stepMillis).as("there is one step").isEqualTo(Long.MAX_VALUE);
        stepMillis = nowMillis + afterMillis;
    }

    @Override
    public byte[] sweepPage(byte[] from, LongConsumer left) {
        var rest = keys.tailMap(from, true).entrySet().iterator();
        for (int i = 0; i < KeySweep.PAGE_KEYS && rest.hasNext(); i++, reads++) {
            long sinceMillis = rest.next().getValue();
            if (nowMillis - sinceMillis >= LIFETIME_MILLIS) {
                rest.remove();
            } else {
                left.accept(sinceMillis);
            }
        }
        return rest.hasNext() ? rest.next().getKey() : null;
    }
}
