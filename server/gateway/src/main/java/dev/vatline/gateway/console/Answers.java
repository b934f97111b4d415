package dev.vatline.gateway.console;

import dev.vatline.gateway.web.HttpReply;
import dev.vatline.gateway.web.Rejection;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.Administration;
import dev.vatline.node.diagnosis.Probe;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import tools.jackson.databind.json.JsonMapper;

/** Makes the console's replies out of the cluster's. It loads at its first use, so a node that is only probed never loads JSON. */
final class Answers {
    private static final JsonMapper MAPPER = new JsonMapper();

    private Answers() {}

    static HttpReply json(Object value) {
        return HttpReply.of(200, HttpReply.JSON, MAPPER.writeValueAsBytes(value));
    }

    /** Work that waits for the cluster's answers gets a thread of its own. */
    static <T> CompletionStage<T> waiting(Supplier<T> work) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return work.get();
                    } catch (IllegalStateException unanswered) {
                        throw new Rejection(503, "Unavailable", String.valueOf(unanswered.getMessage()));
                    }
                },
                Thread::startVirtualThread);
    }

    static Probe probe(Administration cluster) {
        return new Probe(cluster, CompletableFuture::join, (_, _) -> {});
    }

    static <T extends AdminReply> T expect(Class<T> type, AdminReply reply) {
        if (reply instanceof AdminReply.Unavailable(String reason)) {
            throw new Rejection(503, "Unavailable", reason);
        }
        return type.cast(reply);
    }
}
