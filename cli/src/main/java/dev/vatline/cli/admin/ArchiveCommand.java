package dev.vatline.cli.admin;

import dev.vatline.cli.Json;
import dev.vatline.cli.archive.ArchiveKeys;
import dev.vatline.cli.archive.Stores;
import dev.vatline.client.ClientOptions;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminLines;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.ArchiveReport;
import dev.vatline.node.archive.ArchiveNames;
import dev.vatline.node.archive.ArchiveNames.Cut;
import dev.vatline.node.archive.ArchiveStore;
import dev.vatline.node.archive.Archiver;
import dev.vatline.node.archive.MissingSegments;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.clock.ClusterTime;
import dev.vatline.node.config.Times;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.node.metadata.Labels;
import dev.vatline.platform.wire.ClusterMap;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code vatline archive}. */
@Command(
        name = "archive",
        description =
                "Back a cluster up continuously, so that `restore --at` and `export --at` can go back to any minute.")
public final class ArchiveCommand {
    /** Cuts with no gap between them. */
    record Span(String from, String to, int cuts) {}

    /** The intervals of {@code follow}. */
    static final class Intervals {
        @Option(
                names = "--cut-every",
                paramLabel = "TIME",
                description = "Between the moments that can be restored. 1s to 2m.")
        private String cutEvery = "1m";

        @Option(
                names = "--full-every",
                paramLabel = "TIME",
                description = "Between full copies. A restore replays the log since one.")
        private String fullEvery = "1d";

        @Option(
                names = "--keep",
                paramLabel = "TIME",
                description = "How far back it can be restored. Older parts are deleted.")
        private String keep = "7d";

        Archiver.Schedule schedule() {
            var schedule =
                    new Archiver.Schedule(time(cutEvery), time(fullEvery), time(keep), Archiver.Schedule.SEGMENT_BYTES);
            if (schedule.cutEvery().compareTo(Archiver.POLL) < 0
                    || schedule.cutEvery().compareTo(Duration.ofMinutes(2)) > 0) {
                throw new IllegalArgumentException("--cut-every must be from 1s to 2m");
            }
            if (schedule.fullEvery().compareTo(schedule.cutEvery()) < 0
                    || schedule.keep().compareTo(schedule.cutEvery()) < 0) {
                throw new IllegalArgumentException("--full-every and --keep cannot be shorter than --cut-every");
            }
            return schedule;
        }

        private static Duration time(String text) {
            return Duration.ofMillis(Times.millis(text)
                    .orElseThrow(
                            () -> new IllegalArgumentException(text + " is not a time such as 30s, 5m, 2h or 1d")));
        }
    }

    private static final class Printer implements Archiver.Listener {
        @Override
        public void copied(long rows) {
            System.out.println(Instant.now() + " Stored a full copy of " + Words.count(rows, "row") + ".");
        }

        @Override
        public void cut(Cut cut) {
            System.out.println(Instant.now() + " Stored the cut of " + cut.time() + ".");
        }

        @Override
        public void namedLate(Duration by) {
            System.err.println(Instant.now() + " That is " + Words.time(by.toMillis())
                    + " later than the cluster's time, since a wrong clock has put an earlier cut in the future.");
        }

        @Override
        public void ignoredLeap(long millis) {
            System.err.println(Instant.now() + " The cluster's time has leapt, and is " + ClusterTime.showError(millis)
                    + ". This machine's date has not, so cuts are dated as before. Check the nodes' clocks.");
        }

        @Override
        public void failed(String what) {
            System.err.println(Instant.now() + " Will try again, since " + what);
        }
    }

    @Command(
            name = "key",
            description =
                    "Make a pair of keys. Keep the private one away from the cluster: only it can read the archive.")
    void key(
            @Parameters(paramLabel = "PRIVATE", description = "A new file, for `restore` and `export`.") Path secret,
            @Parameters(paramLabel = "PUBLIC", description = "A new file, for `archive follow`.") Path open)
            throws IOException, GeneralSecurityException {
        ArchiveKeys.create(secret, open);
        System.out.println("Wrote " + secret + " and " + open + ". Nothing can be restored without " + secret + ".");
    }

    @Command(
            name = "follow",
            description = {
                "Copy the cluster's commits to an archive, until this process is stopped.",
                "",
                "It needs an administrator's token, and must reach the nodes. It begins with a full copy."
                        + " If the cluster or the store fails, it says so and tries again."
            })
    void follow(
            @Parameters(paramLabel = "ARCHIVE", description = Stores.DESCRIPTION) Path archive,
            @Option(names = "--encrypt-to", required = true, paramLabel = "FILE", description = "The public key.")
                    Path key,
            @Mixin Intervals intervals,
            @Mixin Operator operator)
            throws InterruptedException {
        Archiver.Schedule schedule = intervals.schedule();
        var target = new Archiver.Target(Stores.open(archive), ArchiveKeys.sealer(key));
        AdminClient admin = operator.client();
        ClientOptions first = operator.cluster.operatorOptions();
        System.out.println(Instant.now() + " Archiving to " + target.store() + ".");
        try (var archiver = new Archiver(
                admin.withTokenFrom(() -> operator.cluster.withTokenOfNow(first).token()),
                CompletableFuture::join,
                () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
                System::currentTimeMillis,
                new SecureRandom(),
                target,
                schedule,
                new Printer())) {
            while (true) {
                Thread.sleep(archiver.step() ? Duration.ZERO : Archiver.POLL);
            }
        }
    }

    @Command(
            name = "list",
            description =
                    "Show the times that can be restored, and the gaps. It needs no key and no cluster. It exits with 1 if a segment is missing.")
    int list(
            @Parameters(paramLabel = "ARCHIVE", description = Stores.DESCRIPTION) Path archive,
            @Option(names = "--json", description = "Print the result as one line of JSON.") boolean json) {
        ArchiveStore store = Stores.open(archive);
        if (!ArchiveNames.isArchive(store)) {
            throw new IllegalArgumentException(store + " is not an archive");
        }
        List<Cut> cuts = ArchiveNames.cutsIn(store);
        List<Span> spans = spansOf(cuts);
        System.out.println(
                json
                        ? Json.line(spans)
                        : spans.isEmpty()
                                ? "It has no cut yet."
                                : spans.stream()
                                        .map(span ->
                                                span.from + " to " + span.to + ": " + Words.count(span.cuts, "cut"))
                                        .collect(Collectors.joining("\n  (a gap)\n")));
        List<String> missing = MissingSegments.under(cuts, store);
        missing.forEach(System.err::println);
        return missing.isEmpty() ? 0 : 1;
    }

    @Command(name = "unpack", description = "Turn one cut into an ordinary backup, which is not encrypted.")
    void unpack(
            @Parameters(paramLabel = "ARCHIVE", description = Stores.DESCRIPTION) Path archive,
            @Parameters(paramLabel = "FOLDER", description = "A new or empty folder.") Path folder,
            @Mixin ArchivedCut cut) {
        cut.unpack(archive, folder);
        System.out.println(
                "Saved " + BackupSummary.of(Restore.open(folder).manifest()).describe() + ", in " + folder + ".");
    }

    @Command(
            name = "forget",
            description = "Tell the nodes that archiving has ended on purpose, so that they report no gap.")
    void forget(@Mixin Operator operator) {
        AdminLines lines = operator.client().lines();
        List<ClusterMap.Member> nodes = operator.ask(new AdminRequest.Status(), AdminReply.Reports.class)
                .map()
                .members();
        List<CompletableFuture<AdminReply>> replies = nodes.stream()
                .map(node -> lines.ask(node.address(), new AdminRequest.Archived(Optional.empty())))
                .toList();
        for (int i = 0; i < nodes.size(); i++) {
            if (!(replies.get(i).join() instanceof AdminReply.Done)) {
                CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new))
                        .join();
                throw new IllegalStateException(nodes.get(i).name() + " was not told: "
                        + Labels.printable(replies.get(i).join().reason()));
            }
        }
        System.out.println("The nodes no longer expect an archive.");
    }

    /** A new chain of the log is a gap, and so is as long a time with no cut as `status` reports. */
    static List<Span> spansOf(List<Cut> cuts) {
        List<Span> spans = new ArrayList<>();
        for (int first = 0, next = 1; next <= cuts.size(); next++) {
            Cut last = cuts.get(next - 1);
            if (next == cuts.size()
                    || !cuts.get(next).log().equals(last.log())
                    || cuts.get(next).time().isAfter(last.time().plus(ArchiveReport.GAP))) {
                spans.add(
                        new Span(cuts.get(first).time().toString(), last.time().toString(), next - first));
                first = next;
            }
        }
        return spans;
    }
}
