package dev.vatline.bench.log;

import dev.vatline.base.Rows;
import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.Latencies;
import dev.vatline.bench.load.Nodes;
import dev.vatline.bench.load.OpenLoop;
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
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Measures one group's log with no kernel above it. The replicas share this process, and talk over TLS on loopback. It
 * ends by silencing the leader, or restarting a lone replica, and checking rows on whichever leads next.
 */
final class LogBench {
    private static final int CHECKED_ROWS = 2000;
    private static final int CHECKED_BYTES = 1 << 30;

    private final LogCommand command;
    private final RealDisk folder;
    private final List<Address> addresses;
    private final List<Authority.Issued> certificates = new ArrayList<>();
    private final List<Host> hosts = new ArrayList<>();
    private final AtomicLong packets = new AtomicLong();
    private final Figures figures = new Figures();

    private LogBench(LogCommand command, RealDisk folder) {
        this.command = command;
        this.folder = folder;
        this.addresses = Ports.free(command.replicas);
    }

    /** Works in a new folder within the command's, and deletes it. */
    static Figures run(LogCommand command) {
        String name = "log-bench-" + ProcessHandle.current().pid();
        RealDisk above = RealDisk.at(command.folder);
        LogBench bench = new LogBench(command, above.folder(name));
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
        for (int id = 0; id < command.replicas; id++) {
            certificates.add(authority.issue(String.valueOf(id), List.of(), keys, Instant.now()));
            hosts.add(start(id));
        }
        Host leader = awaitLeader();
        Writer writer = new Writer(command, leader);
        writer.start();
        OpenLoop.sleep(Duration.ofSeconds(command.seconds).dividedBy(2));
        measure(writer);
        if (command.rebuild) {
            rebuild(writer, (leader.id + 1) % command.replicas);
        }
        await(() -> writer.stop() || leader.leadership() == null);
        figures.check(leader.leadership() != null, "the leader was deposed");
        takeOver(leader, writer);
        return figures;
    }

    private void measure(Writer writer) {
        Latencies _ = writer.takeLatencies();
        long startNanos = System.nanoTime();
        long cpuNanos = -Nodes.ownCpuNanos();
        long syncs = -syncs();
        packets.set(0);
        OpenLoop.sleep(Duration.ofSeconds(command.seconds));
        Latencies latencies = writer.takeLatencies();
        double commits = latencies.count();
        double perSecond = commits * 1e9 / (System.nanoTime() - startNanos);
        figures.put("commits_per_s", Math.rint(perSecond))
                .put("mib_per_s", perSecond * command.rows * command.rowBytes / (1 << 20))
                .put("cpu_us_per_commit", (cpuNanos + Nodes.ownCpuNanos()) / 1000.0 / commits)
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
        long liveRows = Math.min(command.keys, writer.committedRows());
        long startNanos = System.nanoTime();
        leader.silence();
        if (command.replicas == 1) {
            leader.close();
            hosts.set(0, start(0));
        }
        Host next = awaitLeader();
        figures.put("live_mib", (double) liveRows * command.rowBytes / (1 << 20))
                .put(command.replicas == 1 ? "restart_ms" : "failover_ms", (System.nanoTime() - startNanos) / 1e6);
        Rows rows = Objects.requireNonNull(next.leadership()).rows();
        long wrong = LongStream.concat(
                        LongStream.of((writer.committedRows() - 1) % command.keys),
                        new Random(command.seed)
                                .longs(Math.min(CHECKED_ROWS, CHECKED_BYTES / (command.rowBytes + 1)), 0, liveRows))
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
            OpenLoop.sleep(Duration.ofMillis(5));
        }
    }
}
