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
import java.util.stream.Stream;

/**
 * The replicas that one kernel is copied from: its leader at the cut, and after a failure any that has the cut. They are
 * dialled directly, so that rows do not queue before calls on the nodes' links.
 */
final class Source {
    /** A replica that lags or is restarting needs a moment to come to the cut. */
    private static final long PAUSE_NANOS = 1_000_000_000L;

    private static final int MOST_ROUNDS = 5;

    final int kernel;

    private final AdminLines lines;
    private final long backup;

    private final List<ClusterMap.Member> everyone;

    /** The first is being read. */
    private final List<ClusterMap.Member> holders;

    private long rowsRead;
    private volatile boolean hasEnded;
    private CompletableFuture<Void> endHeard = CompletableFuture.completedFuture(null);

    /** @param holders the leader comes first. A cut whose rows are not read needs no other. */
    Source(AdminLines lines, long backup, int kernel, List<ClusterMap.Member> holders) {
        this.lines = lines;
        this.kernel = kernel;
        this.backup = backup;
        this.holders = new ArrayList<>(holders);
        everyone = List.copyOf(holders);
    }

    Source(AdminLines lines, long backup, int kernel, int leader, AdminReply.Reports reports) {
        this(
                lines,
                backup,
                kernel,
                Stream.concat(Stream.of(leader), reports.map().kernels().get(kernel).holders().stream())
                        .distinct()
                        .map(reports.map()::node)
                        .toList());
    }

    /** Any thread may call this. */
    void keep() {
        if (!hasEnded) {
            var _ = tell(Step.KEEP);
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
            endHeard = tell(Step.END);
        }
    }

    /** Ends them all, and waits a moment for the replicas to hear of it, since they refuse the next cut until then. */
    static void endAll(List<Source> sources, AdminLines lines, Waiter waiter) {
        sources.forEach(Source::end);
        var heard = CompletableFuture.allOf(
                sources.stream().map(source -> source.endHeard).toArray(CompletableFuture<?>[]::new));
        var _ = waiter.await(heard.<AdminReply>thenApply(_ -> new AdminReply.Done())
                .applyToEither(lines.pause(PAUSE_NANOS), reply -> reply));
    }

    private CompletableFuture<Void> tell(Step step) {
        return CompletableFuture.allOf(everyone.stream()
                .map(holder -> lines.ask(holder.address(), request(step)))
                .toArray(CompletableFuture<?>[]::new));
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
