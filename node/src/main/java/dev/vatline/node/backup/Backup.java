package dev.vatline.node.backup;

import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRequest.Copy.Step;
import dev.vatline.node.admin.Health;
import dev.vatline.node.charter.Charter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Takes one consistent cut of a running cluster, as {@link Capture} explains, and writes it to a folder. It blocks. */
public final class Backup {
    private static final int KERNELS_AT_ONCE = 8;
    private static final int MOST_ATTEMPTS = 5;

    /** Waits for a reply: by blocking, or by running a simulation. */
    public interface Waiter {
        AdminReply await(CompletableFuture<AdminReply> reply);
    }

    /** Hears after each part. */
    public interface Progress {
        void copied(int kernelsDone, int kernels, long bytes);
    }

    private record Transfer(Source source, KernelFile.Writer file, CompletableFuture<AdminReply> part) {}

    private final AdminClient admin;
    private final Waiter waiter;
    private final long id;
    private final BackupFolder folder;
    private final List<Source> sources = new ArrayList<>();

    private Backup(AdminClient admin, Waiter waiter, long id, BackupFolder folder) {
        this.admin = admin;
        this.waiter = waiter;
        this.id = id;
        this.folder = folder;
    }

    /**
     * Returns once the backup is complete and synced. A cut does not outlive a leader, so if one changes it starts again.
     *
     * @param random a number that no other backup has had
     * @param now the backup will hold all that had committed by this time
     * @throws BackupException and then nothing is left in the folder
     */
    public static Manifest take(
            AdminClient admin, Waiter waiter, Path path, long random, Instant now, Progress progress) {
        BackupFolder folder = BackupFolder.create(path);
        SplittableRandom ids = new SplittableRandom(random);
        try {
            AdminReply.Reports reports = status(admin, waiter);
            for (int attempt = 1; ; attempt++) {
                long id = ids.nextLong(Capture.NONE + 1, Long.MAX_VALUE);
                try {
                    return new Backup(admin, waiter, id, folder).take(reports, now, progress);
                } catch (BackupException e) {
                    folder.discard();
                    AdminReply.Reports earlier = reports;
                    reports = status(admin, waiter);
                    if (attempt == MOST_ATTEMPTS || terms(reports).equals(terms(earlier))) {
                        throw e;
                    }
                }
            }
        } catch (BackupException e) {
            throw new BackupException("no backup was made: " + e.getMessage());
        }
    }

    private static AdminReply.Reports status(AdminClient admin, Waiter waiter) {
        return askCluster(admin, waiter, new AdminRequest.Status(), AdminReply.Reports.class);
    }

    /** The term of each kernel's leader, or zero. */
    private static List<Integer> terms(AdminReply.Reports reports) {
        Health health = new Health(reports);
        return reports.map().kernels().stream()
                .map(seat -> health.lead(seat.kernel()))
                .map(lead -> lead == null ? 0 : lead.report().term())
                .toList();
    }

    private Manifest take(AdminReply.Reports reports, Instant now, Progress progress) {
        try {
            findLeaders(reports);
            Charter charter = cut();
            Manifest manifest = new Manifest(id, now, charter, copy(progress));
            folder.complete(manifest);
            return manifest;
        } finally {
            sources.stream().map(Source::end).toList().forEach(waiter::await);
        }
    }

    private Charter cut() {
        for (Step step : List.of(Step.PREPARE, Step.CUT, Step.CONFIRM)) {
            List<CompletableFuture<AdminReply>> replies =
                    sources.stream().map(source -> source.ask(step)).toList();
            for (Source source : sources) {
                source.expect(waiter.await(replies.get(source.kernel)), AdminReply.Done.class);
            }
        }
        Charter charter = askCluster(admin, waiter, new AdminRequest.ReadCharter(), AdminReply.Chartered.class)
                .charter();
        if (charter.map().kernels().size() != sources.size()) {
            throw new BackupException("the cluster has just gained kernels");
        }
        return charter;
    }

    private void findLeaders(AdminReply.Reports reports) {
        Health health = new Health(reports);
        for (int kernel = 0; kernel < reports.map().kernels().size(); kernel++) {
            Health.Lead lead = health.lead(kernel);
            if (lead == null) {
                throw new BackupException("kernel " + kernel + " has no leader; see `vatline status`");
            }
            sources.add(new Source(admin, id, kernel, reports.map().node(lead.node())));
        }
    }

    /** Each kernel's next part is on its way while the last is written. */
    private List<KernelFile> copy(Progress progress) {
        Map<Integer, KernelFile> done = new TreeMap<>();
        Deque<Source> unstarted = new ArrayDeque<>(sources);
        Deque<Transfer> transfers = new ArrayDeque<>();
        long bytes = 0;
        while (done.size() < sources.size()) {
            while (transfers.size() < KERNELS_AT_ONCE && !unstarted.isEmpty()) {
                Source source = unstarted.remove();
                transfers.add(new Transfer(source, folder.write(source.kernel), source.ask(Step.READ)));
            }
            Transfer transfer = transfers.remove();
            Source source = transfer.source;
            AdminReply.Part part = source.expect(waiter.await(transfer.part), AdminReply.Part.class);
            if (part.rows().isEmpty()) {
                done.put(source.kernel, transfer.file.finish());
                waiter.await(source.end());
            } else {
                transfers.add(new Transfer(source, transfer.file, source.ask(Step.READ)));
                bytes += transfer.file.add(part);
            }
            progress.copied(done.size(), sources.size(), bytes);
        }
        return List.copyOf(done.values());
    }

    private static <T extends AdminReply> T askCluster(
            AdminClient admin, Waiter waiter, AdminRequest request, Class<T> expected) {
        return Source.expect("the cluster", waiter.await(admin.ask(request)), expected);
    }
}
