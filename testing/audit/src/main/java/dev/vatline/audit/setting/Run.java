package dev.vatline.audit.setting;

import dev.vatline.api.Promise;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.Evidence;
import dev.vatline.audit.check.Verdict;
import dev.vatline.audit.cluster.Cluster;
import dev.vatline.audit.cluster.Disk;
import dev.vatline.audit.cluster.Faults;
import dev.vatline.audit.cluster.Node;
import dev.vatline.audit.cluster.Program;
import dev.vatline.audit.cluster.Tables;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.trial.Stage;
import dev.vatline.audit.trial.Trial;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs every kind of trial over and over while one setting is played, and then judges the record. */
final class Run {
    final Verdict verdict = new Verdict();

    private final Setting setting;
    private final Path checkout;
    private final Cluster cluster;
    private final Random random;
    private volatile boolean isOver;

    Run(Setting setting, Path checkout, Path folder, long seed) {
        this.setting = setting;
        this.checkout = checkout;
        cluster = new Cluster(checkout, setting.founder(checkout), folder.resolve(setting.name()));
        random = new Random(seed ^ setting.name().hashCode());
    }

    /** Returns when the work is over. What is left is mostly waiting for sessions and keys to expire. */
    CompletableFuture<?> work() {
        try {
            return begin();
        } catch (RuntimeException error) {
            fail(error);
            writeViolations();
            return CompletableFuture.completedFuture(verdict);
        }
    }

    private CompletableFuture<?> begin() {
        cluster.start(setting.shape(), configuration());
        Program program =
                new Program(cluster, checkout.resolve("testing/audit/target/audit.jar"), setting.ownClasses());
        Stage stage = new Stage(cluster, program, verdict);
        play(stage);
        cluster.control("set --clear");
        attempt(() -> setting.conclude(stage));
        return Waiting.start(() -> {
            attempt(() -> judge(stage));
            checkLogs(cluster, setting, verdict);
            writeViolations();
            cluster.stop(verdict.violated().isEmpty());
        });
    }

    static void checkLogs(Cluster cluster, Setting setting, Verdict verdict) {
        for (Node node : cluster.everyNode()) {
            List<String> errors = node.log()
                    .lines()
                    .filter(line -> line.contains("] ERROR ") && !setting.isDue(line))
                    .toList();
            verdict.check(Claim.NO_HIDDEN_FAILURE, errors.isEmpty(), () -> node.folder() + " logged " + errors);
        }
    }

    private String configuration() {
        return setting.limits()
                + """
                [tuning]
                check_in = "1s"
                collect_cycles = "1s"
                dead_after = "20s"
                run_ahead = %s
                session_lifetime = "60s"
                lasting_session_lifetime = "60s"
                idempotency_lifetime = "%s"
                """.formatted(
                        setting.runsAhead(), setting.forgetsKeys() ? Stage.KEY_LIFETIME.toSeconds() + "s" : "1d");
    }

    private void play(Stage stage) {
        setting.prepare(stage, random);
        try (ExecutorService workers = Executors.newCachedThreadPool()) {
            for (Trial trial : setting.trials()) {
                Random own = new Random(random.nextLong());
                workers.execute(() -> repeat(trial, stage, own));
            }
            attempt(() -> setting.play(stage, new Faults(cluster, verdict, random), random));
            isOver = true;
        }
    }

    private void repeat(Trial trial, Stage stage, Random own) {
        while (!isOver) {
            attempt(() -> stage.unread.add(trial.run(stage, own)));
            Waiting.sleep(own.nextInt(200));
        }
    }

    /** After a violation, the vats are kept as they were. */
    private void judge(Stage stage) {
        Tables tables = new Tables(cluster, verdict);
        tables.checkRetired();
        attempt(() -> tables.checkNothingFailedUnseen(stage.abandoned, stage.answeredLast));
        if (setting.forgetsKeys()) {
            tables.checkNoContinuations();
        }
        stage.unread.add(cluster.launcher::readAuditLog);
        readEvidence(stage);
        tables.checkNoCycles();
        if (setting.forgetsKeys() && verdict.violated().isEmpty()) {
            endVats(stage);
            stage.client.close();
            tables.checkEmpty();
        }
    }

    private void readEvidence(Stage stage) {
        Queue<String> record = new ConcurrentLinkedQueue<>();
        try (ExecutorService readers = Executors.newFixedThreadPool(32)) {
            stage.unread.forEach(reader -> readers.execute(() -> attempt(() -> {
                Evidence evidence = reader.get();
                evidence.judge(verdict);
                record.add(evidence.toString());
            })));
        }
        Disk.write(cluster.folder().resolve("record.txt"), String.join("\n", record));
    }

    private void writeViolations() {
        List<String> all = new ArrayList<>();
        for (Claim claim : Claim.values()) {
            List<String> lines = verdict.evidence(claim).stream()
                    .map(evidence -> claim + ": " + evidence)
                    .toList();
            lines.stream().limit(3).forEach(line -> System.out.printf("%s: %.400s%n", setting.name(), line));
            all.addAll(lines);
        }
        Disk.write(cluster.folder().resolve("violations.txt"), String.join("\n", all));
    }

    /** No fault excuses an error that a trial did not ask for, or a result that never comes. */
    private void attempt(Runnable work) {
        try {
            work.run();
            verdict.saw(Claim.COMPLETION);
        } catch (RuntimeException error) {
            fail(error);
        }
    }

    private void fail(RuntimeException error) {
        verdict.check(Claim.COMPLETION, false, () -> error + " at " + Arrays.toString(error.getStackTrace()));
    }

    private static void endVats(Stage stage) {
        List<Promise<Void>> ends;
        do {
            ends = stage.await(stage.client.list("", "", 200)).stream()
                    .map(vat -> stage.client.end(vat.name()))
                    .toList();
            ends.forEach(stage::await);
        } while (!ends.isEmpty());
    }
}
