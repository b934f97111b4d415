package dev.vatline.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Rows.Row;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class ReadAheadTest implements ReadAhead.Source {
    private static final int KEYS = 100_000;

    private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    private final SplittableRandom random = new SplittableRandom(1);
    private final ReadAhead reader = new ReadAhead(this, 1 << 20);
    private boolean sweepsStopShort;
    private int visits;
    private int sweptRows;

    ReadAheadTest() {
        for (int number = 0; number < KEYS; number += random.nextInt(1, 3)) {
            rows.put(key(number), key(random.nextInt()));
        }
    }

    @Test
    void severalInterleavedStreamsNeedFewVisits() {
        for (int step = 0; step < KEYS / 4; step++) {
            for (int stream = 0; stream < 4; stream++) {
                check(stream * KEYS / 4 + step);
            }
        }
        assertThat(visits).isLessThan(KEYS / 20);
    }

    @Test
    void randomReadsSweepLittle() {
        ReadAhead forgetful = new ReadAhead(this, 16 << 10);
        for (int read = 0; read < 20_000; read++) {
            forgetful.get(key(random.nextInt(KEYS)));
        }
        assertThat(sweptRows).isLessThan(20_000 / 4);
    }

    @Test
    void everyAnswerIsRightThroughChangesAndShortSweeps() {
        sweepsStopShort = true;
        for (int number = 0; number < KEYS + 100; number++) {
            check(number + random.nextInt(-20, 20));
            if (random.nextInt(500) == 0) {
                rows.remove(key(number + 1));
                rows.put(key(number + 2), key(random.nextInt()));
                reader.forget();
            }
        }
    }

    @Test
    void shortScansInOrderAreMostlyAnsweredFromSweepsAndRightly() {
        sweepsStopShort = true;
        int answered = 0;
        for (int number = 0; number < KEYS + 100; number++) {
            byte[] from = key(number);
            byte[] to = key(number + random.nextInt(4));
            List<Row> found = reader.scan(from, to);
            if (found != null) {
                answered++;
                assertThat(found.stream().map(Row::key).toList())
                        .containsExactlyElementsOf(rows.subMap(from, to).keySet());
                found.forEach(row -> assertThat(row.value()).isEqualTo(rows.get(row.key())));
            }
            if (random.nextInt(500) == 0) {
                rows.remove(key(number + 1));
                rows.put(key(number + 2), key(random.nextInt()));
                reader.forget();
            }
        }
        assertThat(answered).isGreaterThan(KEYS * 9 / 10);
        assertThat(visits).isLessThan(KEYS / 20);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        visits++;
        return rows.get(key);
    }

    @Override
    public List<Row> sweep(byte[] from, int limit) {
        List<Row> swept = new ArrayList<>();
        int count = sweepsStopShort ? random.nextInt(limit) : limit;
        for (var row = rows.ceilingEntry(from);
                row != null && swept.size() < count;
                row = rows.higherEntry(row.getKey())) {
            swept.add(new Row(row.getKey(), row.getValue()));
        }
        visits++;
        sweptRows += swept.size();
        return swept;
    }

    private void check(int number) {
        assertThat(reader.get(key(number))).isEqualTo(rows.get(key(number)));
    }

    private static byte[] key(int number) {
        return ByteBuffer.allocate(5).put((byte) 1).putInt(number).array();
    }
}
