package dev.vatline.bench.load;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Times to four digits. An operation that failed counts as taking for ever. Any thread can use it. */
public final class Latencies {
    private static final long FOR_EVER_MICROS = TimeUnit.DAYS.toMicros(1);

    private final Histogram micros = new Histogram(4);

    public void record(long nanos) {
        record(nanos, 1);
    }

    public synchronized void record(long nanos, long times) {
        micros.recordValueWithCount(Math.clamp(nanos / 1000, 0, FOR_EVER_MICROS), times);
    }

    public synchronized void recordFailure() {
        micros.recordValue(FOR_EVER_MICROS);
    }

    public synchronized long count() {
        return micros.getTotalCount();
    }

    /** Those that failed are among them. */
    public synchronized long countOver(Duration limit) {
        return micros.getCountBetweenValues(micros.nextNonEquivalentValue(limit.toNanos() / 1000), FOR_EVER_MICROS);
    }

    /** Infinite if that operation failed, or if there were none. */
    public synchronized double millisAt(double percentile) {
        long value = micros.getValueAtPercentile(percentile);
        return value >= FOR_EVER_MICROS || count() == 0 ? Double.POSITIVE_INFINITY : value / 1000.0;
    }

    public synchronized byte[] encode() {
        ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
        return Arrays.copyOf(buffer.array(), micros.encodeIntoCompressedByteBuffer(buffer));
    }

    /** Adds the times that another process {@linkplain #encode encoded}. */
    public synchronized void merge(byte[] encoded) {
        try {
            micros.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0));
        } catch (DataFormatException error) {
            throw new IllegalArgumentException("a generator sent a damaged histogram", error);
        }
    }
}
