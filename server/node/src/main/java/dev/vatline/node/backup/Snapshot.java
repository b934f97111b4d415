package dev.vatline.node.backup;

import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminLines;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRequest.Copy.Step;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.QuestionQueue;
import dev.vatline.node.diagnosis.Probe.Waiter;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;

/** Reads one consistent cut of a running cluster, as {@link Capture} explains. It blocks. */
public final class Snapshot {
    static final int KERNELS_AT_ONCE = 8;
    private static final int MOST_ATTEMPTS = 5;

    /** Takes the rows of one attempt. The parts of several kernels are mixed. */
    public interface Reader<T> extends AutoCloseable {

        void add(int kernel, AdminReply.Part part);

        void finish(int kernel);

        T finish();

        @Override
        default void close() {}
    }

    private final AdminClient admin;
    private final AdminLines lines;
    private final Waiter waiter;
    private final long id;
    private final Step preparation;
    private final List<Source> sources = new ArrayList<>();

    private Snapshot(AdminClient admin, AdminLines lines, Waiter waiter, long id, Step preparation) {
        this.admin = admin;
        this.lines = lines;
        this.waiter = waiter;
        this.id = id;
        this.preparation = preparation;
    }

    /**
     * It starts again, with a new reader, if a leader changes before the cut is confirmed or all of a kernel's replicas lose it.
     *
     * @param preparation the first step, which says whether clients wait for the cut
     * @param undo runs after each attempt that fails
     */
    public static <T> T take(
            AdminClient admin,
            Waiter waiter,
            long random,
            Step preparation,
            BiFunction<Long, ClusterMetadata, Reader<T>> readers,
            Runnable undo) {
        SplittableRandom ids = new SplittableRandom(random);
        AdminReply.Reports reports = status(admin, waiter);
        for (int attempt = 1; ; attempt++) {
            try {
                return new Snapshot(
                                admin,
                                admin.lines(),
                                waiter,
                                ids.nextLong(Capture.NONE + 1, Long.MAX_VALUE),
                                preparation)
                        .take(reports, readers);
            } catch (BackupException | UncheckedIOException e) {
                undo.run();
                AdminReply.Reports earlier = reports;
                reports = status(admin, waiter);
                if (attempt == MOST_ATTEMPTS || new Health(reports).terms().equals(new Health(earlier).terms())) {
                    throw e;
                }
            }
        }
    }

    /**
     * Makes a cut that is only marked in the logs, under the negative of its number. Returns the metadata at that cut.
     *
     * @param lines are left open
     */
    public static ClusterMetadata mark(
            AdminClient admin, AdminLines lines, Waiter waiter, AdminReply.Reports reports, long id) {
        Snapshot snapshot = new Snapshot(admin, lines, waiter, id, Step.PREPARE_MARKING);
        try {
            snapshot.findLeaders(reports);
            return snapshot.cut();
        } finally {
            snapshot.sources.forEach(Source::end);
        }
    }

    public static ClusterMetadata metadata(AdminClient admin, Waiter waiter) {
        return askCluster(admin, waiter, new AdminRequest.ReadCharter(), AdminReply.Chartered.class)
                .metadata();
    }

    public static AdminReply.Reports status(AdminClient admin, Waiter waiter) {
        return askCluster(admin, waiter, new AdminRequest.Status(), AdminReply.Reports.class);
    }

    private <T> T take(AdminReply.Reports reports, BiFunction<Long, ClusterMetadata, Reader<T>> readers) {
        try {
            findLeaders(reports);
            Claim claim = new Claim(lines, sources);
            try (Reader<T> reader = readers.apply(id, cut())) {
                return copy(sources, claim, waiter, reader);
            }
        } finally {
            Source.endAll(sources, lines, waiter);
            waiter.await(lines.close());
        }
    }

    private ClusterMetadata cut() {
        for (Step step : List.of(preparation, Step.CUT, Step.CONFIRM)) {
            QuestionQueue all = new QuestionQueue(waiter::await, sources.size());
            sources.forEach(
                    source -> all.add(() -> source.ask(step), reply -> source.expect(reply, AdminReply.Done.class)));
            all.run();
        }
        ClusterMetadata metadata = metadata(admin, waiter);
        List<Integer> kernels = metadata.map().liveKernelIds();
        if (!kernels.equals(sources.stream().map(source -> source.kernel).toList())) {
            throw new BackupException("the cluster has just gained or abandoned kernels");
        }
        return metadata;
    }

    private void findLeaders(AdminReply.Reports reports) {
        Health health = new Health(reports);
        for (ReplicaSet seat : reports.map().liveKernels()) {
            Health.Lead lead = health.lead(seat.kernel());
            if (lead == null) {
                throw new BackupException("kernel " + seat.kernel() + " has no leader; see `vatline status`");
            }
            sources.add(
                    preparation == Step.PREPARE_MARKING
                            ? new Source(
                                    lines,
                                    id,
                                    seat.kernel(),
                                    List.of(reports.map().node(lead.node())))
                            : new Source(lines, id, seat.kernel(), lead.node(), reports));
        }
    }

    /** Reads sources that are ready to be read. */
    static <T> T copy(List<Source> sources, Claim claim, Waiter waiter, Reader<T> reader) {
        QuestionQueue queue = new QuestionQueue(waiter::await, KERNELS_AT_ONCE);
        sources.forEach(
                source -> queue.add(source::askForPart, reply -> read(source, reply, claim, waiter, queue, reader)));
        queue.run();
        return reader.finish();
    }

    /** Each kernel's next part is on its way while the last is read. */
    private static void read(
            Source source, AdminReply reply, Claim claim, Waiter waiter, QuestionQueue queue, Reader<?> reader) {
        AdminReply.Part part = source.takePart(reply, waiter);
        claim.noteProgress();
        if (part.rows().isEmpty()) {
            reader.finish(source.kernel);
            source.end();
        } else {
            queue.followUp(source.askForPart(), next -> read(source, next, claim, waiter, queue, reader));
            reader.add(source.kernel, part);
        }
    }

    private static <T extends AdminReply> T askCluster(
            AdminClient admin, Waiter waiter, AdminRequest request, Class<T> expected) {
        return Source.expect("the cluster", waiter.await(admin.ask(request)), expected);
    }
}
