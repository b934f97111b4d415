package dev.vatline.node.backup;

import dev.vatline.node.admin.AdminLines;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRequest.Copy.Step;
import dev.vatline.node.diagnosis.Probe.Waiter;
import dev.vatline.node.metadata.Labels;
import dev.vatline.platform.wire.ClusterMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The replicas that one kernel is copied from: its leader at the cut, and after a failure any that has the cut. They are
 * dialled directly, so that rows do not queue before calls on the nodes' links.
 */
final class Source {
    static final long KEEP_NANOS = 2_000_000_000L;

    /** A replica that lags or is restarting needs a moment to come to the cut. */
    private static final long PAUSE_NANOS = 1_000_000_000L;

    private static final int MOST_ROUNDS = 5;

    final int kernel;

    private final AdminLines lines;
    private final long backup;

    /** The first is being read. */
    private final List<ClusterMap.Member> holders = new ArrayList<>();

    private long rowsRead;
    private volatile boolean hasEnded;

    /** For a cut whose rows are not read. */
    Source(AdminLines lines, long backup, int kernel, ClusterMap.Member leader) {
        this.lines = lines;
        this.kernel = kernel;
        this.backup = backup;
        holders.add(leader);
    }

    Source(AdminLines lines, long backup, int kernel, int leader, AdminReply.Reports reports) {
        this(lines, backup, kernel, reports.map().node(leader));
        ClusterMap map = reports.map();
        map.kernels().get(kernel).holders().stream()
                .filter(node -> node != leader)
                .distinct()
                .forEach(node -> holders.add(map.node(node)));
        for (ClusterMap.Member holder : holders) {
            // This opens the line, without which a quick backup could not say that it has ended.
            var _ = lines.ask(holder.address(), request(Step.KEEP));
            lines.repeat(holder.address(), request(Step.KEEP), KEEP_NANOS, () -> !hasEnded);
        }
    }

    CompletableFuture<AdminReply> ask(Step step) {
        return lines.ask(holders.getFirst().address(), request(step));
    }

    CompletableFuture<AdminReply> askForPart() {
        return lines.ask(holders.getFirst().address(), new AdminRequest.ResumeCopy(kernel, backup, rowsRead));
    }

    /** Takes the reply to {@link #askForPart}. If that failed, it blocks until some replica has given the same part. */
    AdminReply.Part takePart(AdminReply reply, Waiter waiter) {
        AdminReply.Part part =
                expect(reply instanceof AdminReply.Part ? reply : resume(waiter).orElse(reply), AdminReply.Part.class);
        rowsRead += part.rows().size();
        return part;
    }

    private Optional<AdminReply> resume(Waiter waiter) {
        AdminRequest request = new AdminRequest.ResumeCopy(kernel, backup, rowsRead);
        for (int tries = 0; tries < MOST_ROUNDS * holders.size(); tries++) {
            Collections.rotate(holders, -1);
            long delayNanos = tries > 0 && tries % holders.size() == 0 ? PAUSE_NANOS : 0;
            AdminReply reply =
                    waiter.await(lines.askAfter(delayNanos, holders.getFirst().address(), request));
            if (reply instanceof AdminReply.Part) {
                return Optional.of(reply);
            }
        }
        return Optional.empty();
    }

    <T extends AdminReply> T expect(AdminReply reply, Class<T> expected) {
        return expect("kernel " + kernel + " on " + holders.getFirst().name(), reply, expected);
    }

    /** Tells the replicas, if they can be told, and waits for nothing. */
    void end() {
        if (!hasEnded) {
            hasEnded = true;
            for (ClusterMap.Member holder : holders) {
                var _ = lines.ask(holder.address(), request(Step.END));
            }
        }
    }

    static <T extends AdminReply> T expect(String subject, AdminReply reply, Class<T> expected) {
        if (!expected.isInstance(reply)) {
            throw new BackupException(subject + ": " + Labels.printable(reply.reason()));
        }
        return expected.cast(reply);
    }

    private AdminRequest request(Step step) {
        return new AdminRequest.Copy(kernel, backup, step);
    }
}
