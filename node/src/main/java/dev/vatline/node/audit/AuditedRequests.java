package dev.vatline.node.audit;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.charter.Charter;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.platform.Loop;
import dev.vatline.values.directory.AuditEntry;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Lists an operator's collection of cycles, which nodes also do by themselves. */
public record AuditedRequests(Loop loop, OverrideEntries entries, Handler handler) {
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

    private void collect(AdminRequest.Collect order, String who, Consumer<AdminReply> reply) {
        AuditEntry entry = started(
                who, "collect", Charter.show(order.kernel()), "up to " + Words.count(order.objects().length, "object"));
        var answer = new CompletableFuture<AdminReply>();
        entries.around(
                entry,
                then -> handler.take(order, who, given -> {
                    answer.complete(given);
                    then.accept(given instanceof AdminReply.Decided);
                }),
                _ -> {
                    if (answer.join() instanceof AdminReply.Unavailable) {
                        entries.add(entry, () -> reply.accept(answer.join()));
                    } else {
                        reply.accept(answer.join());
                    }
                });
    }

    private AuditEntry started(String who, String action, String subject, String detail) {
        return new AuditEntry(loop.wallMillis(), who, action, subject, detail, AuditEntry.STARTED);
    }
}
