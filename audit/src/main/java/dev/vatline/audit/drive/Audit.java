package dev.vatline.audit.drive;

import dev.vatline.api.Promise;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.Evidence;
import dev.vatline.audit.check.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Runs every kind of trial over and over while the cluster is broken, and then judges the record. */
public final class Audit {
    private static final int ORDER_WORKERS = 16;

    private final Cluster cluster;
    private final Random random;
    private final Verdict verdict = new Verdict();
    private final Queue<Supplier<Evidence>> finished = new ConcurrentLinkedQueue<>();
    private volatile boolean isOver;

    private Audit(Cluster cluster, long seed) {
        this.cluster = cluster;
        random = new Random(seed);
    }

    /** Takes the launcher, this program's jar and a seed. */
    public static void main(String[] arguments) throws IOException {
        Path folder = Files.createTempDirectory(Path.of(arguments[1]).getParent(), "run-");
        System.out.println("Seed " + arguments[2] + ". The record and the nodes' logs go to " + folder);
        Cluster cluster = new Cluster(Path.of(arguments[0]), folder);
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
        cluster.start();
        cluster.run("deploy", arguments[1], "--name", "audit");
        Audit audit = new Audit(cluster, Long.parseLong(arguments[2]));
        try {
            audit.run(folder.resolve("record.txt"));
        } finally {
            audit.report(folder.resolve("violations.txt"));
        }
        if (audit.verdict.passed()) {
            cluster.delete();
        }
        System.exit(audit.verdict.passed() ? 0 : 1);
    }

    private void run(Path recordFile) throws IOException {
        Stage stage = new Stage(cluster.clientOptions(), verdict);
        List<Trial> trials = new ArrayList<>(Collections.nCopies(ORDER_WORKERS, OrderTrial::run));
        trials.addAll(Collections.nCopies(4, OrderTrial::race));
        trials.addAll(Collections.nCopies(3, VatTrials::flood));
        trials.addAll(List.of(VatTrials::failures, VatTrials::money, VatTrials::timers));
        trials.addAll(List.of(ClientTrials::keys, ClientTrials::saved, ClientTrials::cut, ClientTrials::inbox));
        try (ExecutorService workers = Executors.newCachedThreadPool()) {
            for (Trial trial : trials) {
                Random own = new Random(random.nextLong());
                workers.execute(() -> repeat(trial, stage, own));
            }
            try {
                new Faults(cluster, verdict, random).inflict();
            } finally {
                isOver = true;
            }
        }
        cluster.run("cluster", "set", "--clear");
        Tables tables = new Tables(cluster, verdict);
        tables.checkRetired();
        Files.write(recordFile, judge());
        endVats(stage);
        stage.client.close();
        tables.checkEmpty();
        for (String node : Cluster.NODES) {
            List<String> errors = cluster.loggedErrors(node);
            verdict.check(Claim.NO_HIDDEN_FAILURE, errors.isEmpty(), () -> node + " logged " + errors);
        }
    }

    private void repeat(Trial trial, Stage stage, Random own) {
        while (!isOver) {
            attempt(() -> finished.add(trial.run(stage, own)));
            Stage.sleep(own.nextInt(200));
        }
    }

    private List<String> judge() {
        Queue<String> record = new ConcurrentLinkedQueue<>();
        try (ExecutorService readers = Executors.newFixedThreadPool(32)) {
            finished.forEach(reader -> readers.execute(() -> attempt(() -> {
                Evidence evidence = reader.get();
                evidence.judge(verdict);
                record.add(evidence.toString());
            })));
        }
        return List.copyOf(record);
    }

    /** No fault excuses an error that a trial did not ask for, or a result that never comes. */
    private void attempt(Runnable work) {
        try {
            work.run();
            verdict.saw(Claim.COMPLETION);
        } catch (RuntimeException error) {
            verdict.check(Claim.COMPLETION, false, () -> error + " at " + Arrays.toString(error.getStackTrace()));
        }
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

    private void report(Path violationsFile) throws IOException {
        List<String> all = new ArrayList<>();
        for (Claim claim : Claim.values()) {
            List<String> lines = verdict.evidence(claim).stream()
                    .map(evidence -> claim + ": " + evidence)
                    .toList();
            lines.stream().limit(3).forEach(line -> System.out.printf("%.400s%n", line));
            all.addAll(lines);
        }
        Files.write(violationsFile, all);
        verdict.summary().forEach(System.out::println);
        System.out.println(
                verdict.passed() ? "The audit passed." : "The audit FAILED. The evidence is in " + violationsFile);
    }
}
