package dev.vatline.node.backup;

import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminLine;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRequest.Copy.Step;
import dev.vatline.node.charter.Labels;
import dev.vatline.platform.wire.ClusterMap;
import java.util.concurrent.CompletableFuture;

/** The leader that one kernel is copied from. It is dialled directly, so that rows do not queue before calls on the nodes' links. */
final class Source {
    static final long KEEP_NANOS = 2_000_000_000L;

    final int kernel;

    private final long backup;
    private final String node;
    private final AdminLine line;

    Source(AdminClient admin, long backup, int kernel, ClusterMap.Member leader) {
        this.kernel = kernel;
        this.backup = backup;
        node = leader.name();
        line = admin.open(leader.address());
        line.repeat(request(Step.KEEP), KEEP_NANOS);
    }

    CompletableFuture<AdminReply> ask(Step step) {
        return line.ask(request(step));
    }

    <T extends AdminReply> T expect(AdminReply reply, Class<T> expected) {
        return expect("kernel " + kernel + " on " + node, reply, expected);
    }

    /** Completes once the node has been told, if it can be. */
    CompletableFuture<AdminReply> end() {
        return line.closeWith(request(Step.END));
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
