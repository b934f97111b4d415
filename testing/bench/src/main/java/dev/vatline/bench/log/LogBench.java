package dev.vatline.bench.log;

import dev.vatline.base.Rows;
import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.Latencies;
import dev.vatline.cluster.Ports;
import dev.vatline.log.ReplicaStatus;
import dev.vatline.platform.Address;
import dev.vatline.platform.disk.RealDisk;
import dev.vatline.platform.tls.Authority;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Measures one group's log with no kernel above it. The replicas share this process, and talk over TLS on loopback. It
 * ends by silencing the leader, or restarting a lone replica, and checking rows on whichever leads next.
 */
public final class LogBench {
    private static final int CHECKED_ROWS = 2000;
    private static final int CHECKED_BYTES = 1 << 30;

    /**
     * What to measure.
     *
     * @param rate commits a second, or zero to keep {@code inFlight} of them waiting
     * @param keys the rows are written in turn, and then again
     * @param rebuild whether to erase a follower afterwards, and time its return under the same load
     */
    public record Plan(
            int replicas,
            int rate,
            int inFlight,
            int rows,
            int rowBytes,
            long keys,
            int seconds,
            boolean rebuild,
            long seed) {}

    private final Plan plan;
    private final RealDisk folder;
    private final List<Address> addresses;
    private final List<Authority.Issued> certificates = new ArrayList<>();
    private final List<Host> hosts = new ArrayList<>();
    private final AtomicLong packets = new AtomicLong();
    private final Figures figures = new Figures();

    private LogBench(Plan plan, RealDisk folder) {
        this.plan = plan;
        this.folder = folder;
        this.addresses = Ports.free(plan.replicas);
    }

    /** Works in a new folder within {@code parent}, and deletes it. */
    public static Figures run(Plan plan, Path parent) {
        String name = "log-bench-" + ProcessHandle.current().pid();
        RealDisk above = RealDisk.at(parent);
        LogBench bench = new LogBench(plan, above.folder(name));
        try {
            return bench.run();
        } finally {
            bench.hosts.forEach(Host::close);
            above.delete(name);
        }
    }

    private Figures run() {
        Path keys = folder.path().resolve("keys");
        Authority authority = Authority.create(keys, Instant.now());
        for (int id = 0; id < plan.replicas; id++) {
            certificates.add(authority.issue(String.valueOf(id), List.of(), keys, Instant.now()));
            hosts.add(start(id));
        }
        Host leader = awaitLeader();
        Writer writer = new Writer(plan, leader);
        writer.start();
        sleep(Duration.ofSeconds(plan.seconds).dividedBy(2));
        measure(writer);
        if (plan.rebuild) {
            rebuild(writer, (leader.id + 1) % plan.replicas);
        }
        await(() -> writer.stop() || leader.leadership() == null);
        figures.check(leader.leadership() != null, "the leader was deposed");
        takeOver(leader, writer);
        return figures;
    }

    private void measure(Writer writer) {
        Latencies _ = writer.takeLatencies();
        long startNanos = System.nanoTime();
        long cpuNanos = -cpuNanos();
        long syncs = -syncs();
        packets.set(0);
        sleep(Duration.ofSeconds(plan.seconds));
        Latencies latencies = writer.takeLatencies();
        double commits = latencies.count();
        double perSecond = commits * 1e9 / (System.nanoTime() - startNanos);
        figures.put("commits_per_s", Math.rint(perSecond))
                .put("mib_per_s", perSecond * plan.rows * plan.rowBytes / (1 << 20))
                .put("cpu_us_per_commit", (cpuNanos + cpuNanos()) / 1000.0 / commits)
                .put("packets_per_commit", packets.get() / commits)
                .put("syncs_per_commit", (syncs + syncs()) / commits)
                .put("p50_ms", latencies.millisAt(50))
                .put("p99_ms", latencies.millisAt(99))
                .put("worst_ms", latencies.millisAt(100));
    }

    private void rebuild(Writer writer, int id) {
        hosts.get(id).close();
        folder.delete(String.valueOf(id));
        long startNanos = System.nanoTime();
        Latencies _ = writer.takeLatencies();
        hosts.set(id, start(id));
        await(() -> hosts.get(id).status().role() == ReplicaStatus.Role.FOLLOWER);
        Latencies latencies = writer.takeLatencies();
        figures.put("rebuild_ms", (System.nanoTime() - startNanos) / 1e6)
                .put("rebuild_p99_ms", latencies.millisAt(99))
                .put("rebuild_worst_ms", latencies.millisAt(100));
    }

    private void takeOver(Host leader, Writer writer) {
        long liveRows = Math.min(plan.keys, writer.committedRows());
        long startNanos = System.nanoTime();
        leader.silence();
        if (plan.replicas == 1) {
            leader.close();
            hosts.set(0, start(0));
        }
        Host next = awaitLeader();
        figures.put("live_mib", (double) liveRows * plan.rowBytes / (1 << 20))
                .put(plan.replicas == 1 ? "restart_ms" : "failover_ms", (System.nanoTime() - startNanos) / 1e6);
        Rows rows = Objects.requireNonNull(next.leadership()).rows();
        long wrong = LongStream.concat(
                        LongStream.of((writer.committedRows() - 1) % plan.keys),
                        new Random(plan.seed)
                                .longs(Math.min(CHECKED_ROWS, CHECKED_BYTES / (plan.rowBytes + 1)), 0, liveRows))
                .filter(number -> !next.call(() -> writer.isRight(rows, number)))
                .count();
        figures.checkEqual(0, wrong, "wrong rows on the next leader");
    }

    private Host start(int id) {
        return new Host(id, addresses, certificates.get(id), folder.path().resolve(String.valueOf(id)), packets);
    }

    private Host awaitLeader() {
        Supplier<Optional<Host>> leader =
                () -> hosts.stream().filter(host -> host.leadership() != null).findAny();
        await(() -> leader.get().isPresent());
        return leader.get().orElseThrow();
    }

    private long syncs() {
        return hosts.stream().mapToLong(host -> host.status().syncs()).sum();
    }

    private void await(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(10);
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException("the replicas are stuck: "
                        + hosts.stream().map(Host::status).toList());
            }
            sleep(Duration.ofMillis(5));
        }
    }

    private static void sleep(Duration time) {
        long endNanos = System.nanoTime() + time.toNanos();
        for (long left = time.toNanos(); left > 0; left = endNanos - System.nanoTime()) {
            LockSupport.parkNanos(left);
        }
    }

    private static long cpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
