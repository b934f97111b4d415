package dev.vatline.gateway.console;

import dev.vatline.base.Names;
import dev.vatline.gateway.web.HttpReply;
import dev.vatline.gateway.web.Rejection;
import dev.vatline.gateway.web.Request;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.Node;
import dev.vatline.node.admin.Administration;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.Promises;
import dev.vatline.node.diagnosis.Why;
import dev.vatline.node.diagnosis.Words;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** The console's diagnoses: the oldest promises, the parked turns, and why one promise waits. They read rows, so they run only when asked. */
final class WaitingWork {
    private static final int LISTED = 20;
    private static final int LISTED_ON_REQUEST = 1_000;
    private static final int AT_ONCE = 2;

    record Found(List<Promises.Row> promises, boolean hasMore, Incidents.Listing parked, List<Integer> silentKernels) {}

    private final Administration cluster;
    private final Semaphore running = new Semaphore(AT_ONCE);

    WaitingWork(Node node) {
        cluster = node.administration();
    }

    CompletionStage<HttpReply> list(Request request) {
        int limit = request.parameter("more") == null ? LISTED : LISTED_ON_REQUEST;
        return diagnose(probe -> {
            List<Promises.Row> oldest =
                    Promises.list(probe, Query.Sieve.OLDEST, limit + 1).promises();
            return new Found(
                    oldest.stream().limit(limit).toList(),
                    oldest.size() > limit,
                    new Incidents(probe, Space.PARKED_TURNS, null, null).list(LISTED),
                    probe.silentKernels());
        });
    }

    CompletionStage<HttpReply> why(Request request) {
        long promise;
        try {
            promise = Words.name(String.valueOf(request.parameter("promise")), Names.Kind.PROMISE);
        } catch (IllegalArgumentException wrong) {
            throw new Rejection(400, "BadPromise", String.valueOf(wrong.getMessage()));
        }
        return diagnose(probe -> Why.explain(probe, promise));
    }

    private CompletionStage<HttpReply> diagnose(Function<Probe, Object> diagnosis) {
        if (!running.tryAcquire()) {
            throw new Rejection(
                    429,
                    "Busy",
                    "This node is already running " + AT_ONCE + " searches. Try again when one has ended.");
        }
        return Answers.waiting(() -> Answers.json(diagnosis.apply(Answers.probe(cluster))))
                .whenComplete((_, _) -> running.release());
    }
}
