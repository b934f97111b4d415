package dev.vatline.gateway.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.vatline.kernel.Backlog;
import dev.vatline.node.admin.ArchiveReport;
import dev.vatline.node.admin.ClockReport;
import dev.vatline.node.admin.NodeReport;
import dev.vatline.node.admin.VersionReport;
import dev.vatline.node.load.Activity;
import dev.vatline.node.load.DiskReport;
import dev.vatline.node.telemetry.CommitBuckets;
import dev.vatline.node.telemetry.Usage;
import dev.vatline.node.telemetry.Vitals;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeMetricsTest {
    private static final long LARGE = NodeMetrics.NAMED_BACKLOG_BYTES;

    @Test
    void namesOnlyTheLargestBacklogsThatTheReaderMayKnowOf() {
        List<Backlog> backlogs = IntStream.range(0, 100)
                .mapToObj(i -> new Backlog("vat-" + i, 1, LARGE + i, false, false))
                .toList();

        assertThat(write(backlogs, name -> !name.equals("vat-99"))
                        .lines()
                        .filter(line -> line.startsWith("vatline_backlog_bytes")))
                .hasSize(NodeMetrics.NAMED_BACKLOGS)
                .startsWith("vatline_backlog_bytes{source=\"vat-98\",to_kernel=\"1\"} " + (LARGE + 98));
    }

    @Test
    void aNameStaysOneLabelOfOneSeries() {
        Backlog odd = new Backlog("a\"} 1\n\\", Backlog.ALL_KERNELS, LARGE, true, false);

        assertThat(write(List.of(odd, odd), _ -> true))
                .endsWith("\nvatline_backlog_bytes{source=\"a\\\"} 1\\n\\\\\",to_kernel=\"any\"} " + 2 * LARGE + "\n");
    }

    @Test
    void theMiddleOfATimesBucketIsWithinFivePercentOfIt() {
        for (long micros = 50; micros <= 4_096_000; micros += 1 + micros / 1_000) {
            assertThat(CommitBuckets.middleMicros(CommitBuckets.of(micros))).isCloseTo(micros, withinPercentage(5));
        }
    }

    @Test
    void aBackupsAgeIsInSeconds() {
        assertThat(write(List.of(), _ -> true).lines()).contains("vatline_backup_age_seconds 90");
    }

    @Test
    void bucketsAreCumulativeAndInSeconds() {
        assertThat(write(List.of(), _ -> true).lines())
                .contains(
                        "vatline_commit_duration_seconds_bucket{le=\"0.00025\"} 2",
                        "vatline_commit_duration_seconds_bucket{le=\"+Inf\"} 16",
                        "vatline_commit_duration_seconds_sum 1.5",
                        "vatline_commit_duration_seconds_count 16");
    }

    @Test
    void aWrongClockAndAKernelThatIsAheadAreInSeconds() {
        assertThat(write(List.of(), _ -> true).lines())
                .contains(
                        "vatline_clock_agreed 1",
                        "vatline_clock_error_seconds -90.5",
                        "vatline_kernel_time_ahead_seconds{kernel=\"4\"} 2");
    }

    @Test
    void theDiskAndEachReplicasPartOfItAreInBytes() {
        assertThat(write(List.of(), _ -> true).lines())
                .contains(
                        "vatline_disk_free_bytes 5",
                        "vatline_disk_size_bytes 100",
                        "vatline_replica_disk_bytes{kernel=\"4\"} 60");
    }

    private static String write(List<Backlog> backlogs, Predicate<String> mayName) {
        Vitals vitals =
                new Vitals("1.0", 0, 0, 0, 0, oneCommitInEachCoarseBucket(), 1_500_000, List.of(), 0, 0, 0, Usage.NONE);
        Exposition out = new Exposition();
        ClockReport clock = new ClockReport(true, false, -90_500, List.of(new ClockReport.KernelTime(4, 2_000)));
        NodeMetrics.write(
                new NodeReport(
                        0,
                        1,
                        true,
                        0,
                        0,
                        0,
                        List.of(),
                        backlogs,
                        List.of(),
                        vitals,
                        new DiskReport(5, 100, List.of(new DiskReport.Stored(4, 60))),
                        clock,
                        Activity.NONE,
                        new VersionReport(4, 4),
                        Optional.empty(),
                        Optional.empty(),
                        Optional.empty(),
                        Optional.of(new ArchiveReport(1, 90_000))),
                mayName,
                out);
        return out.toString();
    }

    private static List<Long> oneCommitInEachCoarseBucket() {
        List<Long> counts = new ArrayList<>(Collections.nCopies(CommitBuckets.COUNT, 0L));
        CommitBuckets.COARSE_BOUNDS_MICROS.forEach(bound -> counts.set(CommitBuckets.of(bound * 8 / 10), 1L));
        counts.set(CommitBuckets.of(Long.MAX_VALUE), 1L);
        return counts;
    }
}
