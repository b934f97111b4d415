package dev.vatline.node.backup;

import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRequest.Copy.Step;
import dev.vatline.node.admin.NodeReport;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.charter.Charter;
import dev.vatline.platform.wire.ClusterMap;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Takes one consistent cut of a running cluster, as {@link Capture} explains, and writes it to a folder. It blocks. */
public final class Backup {
    private static final int KERNELS_AT_ONCE = 8;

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
     * Returns once the backup is complete and synced.
     *
     * @param random a number that no other backup has had
     * @param now the backup will hold all that had committed by this time
     * @throws BackupException and then nothing is left in the folder
     */
    public static Manifest take(
            AdminClient admin, Waiter waiter, Path path, long random, Instant now, Progress progress) {
        Backup backup = new Backup(admin, waiter, random == Capture.NONE ? 1 : random, BackupFolder.create(path));
        try {
            Charter charter = backup.cut();
            Manifest manifest = new Manifest(backup.id, now, charter, backup.copy(progress));
            backup.folder.complete(manifest);
            return manifest;
        } catch (BackupException e) {
            backup.folder.discard();
            throw new BackupException("no backup was made: " + e.getMessage());
        } finally {
            backup.sources.stream().map(Source::end).toList().forEach(waiter::await);
        }
    }

    private Charter cut() {
        findLeaders();
        for (Step step : List.of(Step.PREPARE, Step.CUT, Step.CONFIRM)) {
            List<CompletableFuture<AdminReply>> replies =
                    sources.stream().map(source -> source.ask(step)).toList();
            for (Source source : sources) {
                source.expect(waiter.await(replies.get(source.kernel)), AdminReply.Done.class);
            }
        }
        Charter charter = askCluster(new AdminRequest.ReadCharter(), AdminReply.Chartered.class)
                .charter();
        if (charter.map().kernels().size() != sources.size()) {
            throw new BackupException("the cluster has just gained kernels");
        }
        return charter;
    }

    private void findLeaders() {
        AdminReply.Reports reports = askCluster(new AdminRequest.Status(), AdminReply.Reports.class);
        ClusterMap map = reports.map();
        Map<Integer, Long> terms = new HashMap<>();
        Map<Integer, Integer> leaders = new HashMap<>();
        for (NodeReport node : reports.nodes()) {
            for (ReplicaReport replica : node.replicas()) {
                if (replica.isServing() && replica.term() > terms.getOrDefault(replica.group(), -1L)) {
                    terms.put(replica.group(), (long) replica.term());
                    leaders.put(replica.group(), node.node());
                }
            }
        }
        for (int kernel = 0; kernel < map.kernels().size(); kernel++) {
            Integer leader = leaders.get(kernel);
            if (leader == null) {
                throw new BackupException("kernel " + kernel + " has no leader; see `vatline status`");
            }
            sources.add(new Source(admin, id, kernel, map.node(leader)));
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

    private <T extends AdminReply> T askCluster(AdminRequest request, Class<T> expected) {
        return Source.expect("the cluster", waiter.await(admin.ask(request)), expected);
    }
}
