package dev.vatline.node.admin;

import dev.vatline.base.Versions;
import dev.vatline.node.metadata.Labels;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Has the map accept the folder on which a node runs now, by its id. It waits for a node that is starting. */
final class FolderAcceptance {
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
        return client.ask(new AdminRequest.Status())
                .thenCompose(reply -> reply instanceof AdminReply.Reports status
                        ? attempt(status)
                        : CompletableFuture.completedFuture(reply));
    }

    private CompletableFuture<AdminReply> attempt(AdminReply.Reports status) {
        ClusterMap.Member node = status.map().named(name);
        if (node == null) {
            return refuse("the cluster has no node named " + Labels.printable(name));
        }
        if (status.nodes().stream().anyMatch(report -> report.versions().newest() < Versions.V6)) {
            return refuse(
                    "a node of release 0.5.0 cannot tell which folder is meant. Upgrade every node first, or use that release's `vatline nodes accept`");
        }
        Optional<Long> folder =
                Optional.ofNullable(new Health(status).node(node.id())).flatMap(NodeReport::folder);
        if (folder.isEmpty()) {
            return repeat(new AdminReply.Unavailable(name + " does not answer. Repeat this once it runs"));
        }
        return client.ask(new AdminRequest.Amend(new MetadataChange.Accept(name, folder)))
                .thenCompose(reply -> reply instanceof AdminReply.Unavailable
                        ? repeat(reply)
                        : CompletableFuture.completedFuture(reply));
    }

    private static CompletableFuture<AdminReply> refuse(String reason) {
        return CompletableFuture.completedFuture(new AdminReply.Refused(reason));
    }

    private CompletableFuture<AdminReply> repeat(AdminReply otherwise) {
        if (loop.steadyMillis() >= untilMillis) {
            return CompletableFuture.completedFuture(otherwise);
        }
        var paused = new CompletableFuture<Boolean>();
        loop.execute(() -> loop.schedule(PAUSE_NANOS, () -> paused.complete(true)));
        return paused.thenCompose(_ -> attempt());
    }
}
