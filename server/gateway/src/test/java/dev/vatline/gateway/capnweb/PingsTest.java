package dev.vatline.gateway.capnweb;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reader has yet to reach any ping, since all that is written waits in buffers. */
class PingsTest {
    private static final int PART_BYTES = 64 << 10;

    private final Pings pings = new Pings();
    private int count;
    private int gapBytes;
    private int longestGapBytes;

    @ParameterizedTest
    @ValueSource(ints = {100, 10_000, 100_000, 1 << 20})
    void pingsLastThroughManyMessages(int messageBytes) {
        send(6 << 20, messageBytes);
        assertThat(longestGapBytes).isLessThanOrEqualTo(320 << 10);

        send(8 << 20, messageBytes);
        assertThat(longestGapBytes).isLessThanOrEqualTo((1 << 20) + PART_BYTES);

        send(32 << 20, messageBytes);
        assertThat(count).isEqualTo(48);
    }

    @Test
    void theLargestMessageHasPingsToItsEnd() {
        send(16 << 20, 16 << 20);

        assertThat(longestGapBytes).isLessThanOrEqualTo(512 << 10);
    }

    private void send(int allBytes, int messageBytes) {
        for (int message = 0; message < allBytes / messageBytes; message++) {
            int leastGapBytes = pings.leastGapBytes(messageBytes);
            for (int start = 0; start < messageBytes; start += PART_BYTES) {
                write(Math.min(PART_BYTES, messageBytes - start), leastGapBytes);
            }
        }
    }

    private void write(int bytes, int leastGapBytes) {
        gapBytes += bytes;
        longestGapBytes = Math.max(longestGapBytes, gapBytes);
        if (pings.isDueAfter(bytes, leastGapBytes)) {
            pings.next().release();
            count++;
            gapBytes = 0;
        }
    }
}
