package dev.vatline.node.auditlog;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRouter;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.platform.Loop;
import dev.vatline.values.directory.AuditEntry;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Lists an operator's collection of cycles, which nodes also do by themselves. */
public record AuditedRequests(Loop loop, AdminRouter router, OverrideEntries entries, Handler handler) {
    private static final String COLLECT = "collect";

    /** Takes a client's request, and replies on the first loop. */
    public interface Handler {
        void take(AdminRequest request, String who, Consumer<AdminReply> reply);
    }

    public void take(AdminRequest request, String who, Consumer<AdminReply> reply) {
        if (request instanceof AdminRequest.Collect order) {
            collect(order, who, reply);
        } else {
            handler.take(request, who, reply);
        }
    }

    /** Whether an entry is given to the keepers before its action, which they can so refuse. */
    public static boolean isAskedFirst(AuditEntry entry) {
        return entry.action().equals(COLLECT) && entry.outcome().equals(AuditEntry.STARTED);
    }

    private void collect(AdminRequest.Collect order, String who, Consumer<AdminReply> reply) {
        String detail = "up to " + Words.count(order.objects().length, "object");
        var entry = new AuditEntry(
                loop.wallMillis(), who, COLLECT, ClusterMetadata.show(order.kernel()), detail, AuditEntry.STARTED);
        router.keep(entry, kept -> {
            if (kept instanceof AdminReply.Refused) {
                reply.accept(kept);
            } else {
                carryOut(order, entry, reply);
            }
        });
    }

    /** A search needs no map, so the entry waits in a file if the keepers do not have it. */
    private void carryOut(AdminRequest.Collect order, AuditEntry entry, Consumer<AdminReply> reply) {
        var answer = new CompletableFuture<AdminReply>();
        entries.around(
                entry,
                then -> handler.take(order, entry.who(), given -> {
                    answer.complete(given);
                    then.accept(given instanceof AdminReply.Decided);
                }),
                isDone -> {
                    AdminReply given = answer.join();
                    if (isDone) {
                        reply.accept(given);
                    } else {
                        entries.add(
                                given instanceof AdminReply.Refused ? entry.ending("failed: " + given.reason()) : entry,
                                () -> reply.accept(given));
                    }
                });
    }
}
