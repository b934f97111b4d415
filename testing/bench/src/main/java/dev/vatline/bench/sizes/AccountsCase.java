package dev.vatline.bench.sizes;

import dev.vatline.bench.load.Nodes;
import dev.vatline.bench.load.OpenLoop;
import dev.vatline.bench.load.Results;
import dev.vatline.cluster.Inspector;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.node.admin.Health;
import dev.vatline.node.metadata.MetadataChange;
import java.time.Duration;
import java.util.List;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;

/**
 * A vat for each of a million accounts, on nine nodes. They take deposits while a leader is killed and comes back, and while a node is
 * drained and its kernel's vats move. Then every account is read.
 */
final class AccountsCase {
    static final int NODES = 9;

    private static final int VATS = 1_000_000;
    private static final int REPORTS = 20;
    private static final Duration CALM = Duration.ofSeconds(10);
    private static final Duration OUTAGE = Duration.ofSeconds(10);
    private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(30);

    private final Trial trial;
    private final LocalCluster cluster;
    private final Accounts accounts;

    private AccountsCase(Trial trial, Accounts accounts) {
        this.trial = trial;
        this.accounts = accounts;
        cluster = trial.cluster();
    }

    static void run(Trial trial) {
        try (Accounts accounts = new Accounts(trial, trial.scaled(VATS))) {
            new AccountsCase(trial, accounts).run();
        }
    }

    private void run() {
        trial.put("vats", accounts.count());
        forAll("open", accounts::open);
        Deposits.during(trial, accounts, "warm_up", () -> OpenLoop.sleep(CALM));
        Deposits.during(trial, accounts, "calm", () -> OpenLoop.sleep(CALM));
        Deposits.during(trial, accounts, "kill", this::killALeader);
        Deposits.during(trial, accounts, "drain", this::drainANode);
        forAll("audit", accounts::audit);
        trial.put("most_resident_mib", most(LocalNode::peakResidentBytes) / 1048576.0);
        trial.put("most_disk_mib", most(Nodes::diskBytes) / 1048576.0);
    }

    private long most(ToLongFunction<LocalNode> measure) {
        return cluster.nodes().stream()
                .filter(LocalNode::isRunning)
                .mapToLong(measure)
                .max()
                .orElseThrow();
    }

    private void forAll(String key, ToLongBiFunction<Integer, Integer> countWrong) {
        long count = accounts.count();
        long startNanos = System.nanoTime();
        long wrong = 0;
        for (int part = 0; part < REPORTS; part++) {
            int to = (int) (count * (part + 1) / REPORTS);
            wrong += countWrong.applyAsLong((int) (count * part / REPORTS), to);
            trial.tell("%s: %d accounts after %d s, %d wrong".formatted(key, to, secondsSince(startNanos), wrong));
        }
        trial.put(key + "_per_s", count * 1e9 / (System.nanoTime() - startNanos));
        trial.checkEqual(0, wrong, key + ": wrong totals");
    }

    /** The first kernel also has a client's session. */
    private void killALeader() {
        LocalNode leader = cluster.leaderOf(0);
        leader.kill();
        OpenLoop.sleep(OUTAGE);
        long startNanos = System.nanoTime();
        leader.start();
        cluster.awaitHealthy(Results.PATIENCE);
        trial.put("rejoin_s", (System.nanoTime() - startNanos) / 1e9);
    }

    /** Does what {@code vatline nodes drain} does, and gives up only when nothing has changed for minutes. */
    private void drainANode() {
        String name = cluster.nodes().getLast().name();
        try (Inspector operator = new Inspector(cluster.operatorOptions())) {
            List<Integer> surplus = operator.awaitMetadata(Results.PATIENCE, _ -> {})
                    .kernelsTooManyWithout(name, operator.health()::coresOf);
            long vats = vatsOf(operator.health(), surplus);
            long startNanos = System.nanoTime();
            operator.amend(new MetadataChange.Drain(name));
            operator.amend(new MetadataChange.Retire(surplus, ""));
            long left = vats;
            long changedNanos = startNanos;
            while (true) {
                List<String> troubles = operator.await(BETWEEN_REPORTS, health -> unfinished(health, name, surplus));
                if (troubles.isEmpty()) {
                    break;
                }
                long now = vatsOf(operator.health(), surplus);
                changedNanos = now == left ? changedNanos : System.nanoTime();
                left = now;
                trial.tell(
                        "drain: %d vats are left after %d s: %s".formatted(left, secondsSince(startNanos), troubles));
                if (secondsSince(changedNanos) > Results.PATIENCE.toSeconds()) {
                    trial.figures().check(false, "the drain stopped: " + troubles);
                    return;
                }
            }
            trial.put("drain_s", (System.nanoTime() - startNanos) / 1e9);
            trial.put("drain_vats", (double) vats);
            trial.put("drain_vats_per_s", vats * 1e9 / (System.nanoTime() - startNanos));
        }
    }

    private static List<String> unfinished(Health health, String name, List<Integer> surplus) {
        if (health.map().named(name) != null) {
            return List.of(name + " is still a member");
        }
        return surplus.stream()
                .filter(kernel -> !health.map().isRetired(kernel) || health.isBeingRetired(kernel))
                .map(kernel -> "kernel " + kernel + " is not empty")
                .toList();
    }

    private static long vatsOf(Health health, List<Integer> kernels) {
        return kernels.stream().mapToLong(health::vatsIn).sum();
    }

    private static long secondsSince(long nanos) {
        return Duration.ofNanos(System.nanoTime() - nanos).toSeconds();
    }
}
