package dev.vatline.node.admin;

import dev.vatline.node.charter.Amendment;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap;
import java.util.concurrent.CompletableFuture;

/**
 * Has the map accept the folder on which a node runs now. The map takes the one in the node's last check-in, and for three missed
 * check-ins that may be an earlier process's. So it is asked only once the node has run for longer.
 */
final class FolderAcceptance {
    /** Over three check-ins, at their default interval. */
    private static final long LEAST_UPTIME_MILLIS = 10_000;

    private static final long PATIENCE_MILLIS = 40_000;
    private static final long PAUSE_NANOS = 500_000_000;

    private final Loop loop;
    private final AdminClient client;
    private final String name;
    private final long untilMillis;

    FolderAcceptance(Loop loop, AdminClient client, String name) {
        this.loop = loop;
        this.client = client;
        this.name = name;
        untilMillis = loop.steadyMillis() + PATIENCE_MILLIS;
    }

    CompletableFuture<AdminReply> attempt() {
        return client.ask(new AdminRequest.Status()).thenCompose(status -> {
            if (!(status instanceof AdminReply.Reports before)) {
                return CompletableFuture.completedFuture(status);
            }
            // The map refuses an unknown name.
            return before.map().named(name) == null || hasRunLongEnough(before) ? accept() : repeat();
        });
    }

    private CompletableFuture<AdminReply> accept() {
        return client.ask(new AdminRequest.Amend(new Amendment.Accept(name)))
                .thenCompose(reply ->
                        reply instanceof AdminReply.Done ? verify() : CompletableFuture.completedFuture(reply));
    }

    /** The node may have restarted meanwhile. */
    private CompletableFuture<AdminReply> verify() {
        return client.ask(new AdminRequest.Status())
                .thenCompose(status -> status instanceof AdminReply.Reports after
                                && hasRunLongEnough(after)
                                && !new Health(after).nodesOnNewFolders().contains(name)
                        ? CompletableFuture.completedFuture(new AdminReply.Done())
                        : repeat());
    }

    private CompletableFuture<AdminReply> repeat() {
        if (loop.steadyMillis() >= untilMillis) {
            return CompletableFuture.completedFuture(new AdminReply.Unavailable(
                    name + " does not answer, or has only just started. Repeat this once it runs"));
        }
        var paused = new CompletableFuture<Boolean>();
        loop.execute(() -> loop.schedule(PAUSE_NANOS, () -> paused.complete(true)));
        return paused.thenCompose(_ -> attempt());
    }

    private boolean hasRunLongEnough(AdminReply.Reports status) {
        ClusterMap.Member node = status.map().named(name);
        NodeReport report = node == null ? null : new Health(status).node(node.id());
        return report != null && report.vitals().uptimeMillis() >= LEAST_UPTIME_MILLIS;
    }
}
