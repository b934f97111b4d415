package dev.vatline.node.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The default quota, on a disk of 100 GiB. */
class DiskReportTest {
    private static final long GIB = 1L << 30;

    @Test
    void noVatIsLimitedWhileItsKernelsFilesFit() {
        assertThat(quotaBytes(5, 30, 30)).isEqualTo(Long.MAX_VALUE);
        assertThat(quotaBytes(5, 1, 1)).as("within a tenth of the disk").isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void theFreeSpaceIsTheLimitOnceAKernelIsLarger() {
        assertThat(quotaBytes(31, 30, 30)).isEqualTo(30 * GIB);
        assertThat(quotaBytes(31, 1, 1)).isEqualTo(10 * GIB);
    }

    @Test
    void whatWasWrittenSinceTheReportCounts() {
        assertThat(quotaBytes(5, 60, 30)).isEqualTo(30 * GIB);
    }

    private static long quotaBytes(long replicaGib, long freeThenGib, long freeNowGib) {
        var replicas = List.of(new DiskReport.Stored(0, GIB), new DiskReport.Stored(1, replicaGib * GIB));
        return new DiskReport(freeThenGib * GIB, 100 * GIB, replicas).defaultQuotaBytes(freeNowGib * GIB, 100 * GIB);
    }
}
