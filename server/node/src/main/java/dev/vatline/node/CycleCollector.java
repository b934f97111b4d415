package dev.vatline.node;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.diagnosis.Cycles;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.platform.Loop;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has the node that leads the map, or else the first that answers, collect cycles at intervals. It keeps nothing, so two of them at once do no harm. */
final class CycleCollector {
    private static final Logger LOG = LoggerFactory.getLogger(CycleCollector.class);

    private static final int HEAP_SHARE = 8;
    private static final int SHOWN = 3;

    /** The node's own requests are all answered sooner, unless it has stopped. */
    private static final long PATIENCE_SECONDS = 30;

    private final Node node;
    private final Loop loop;
    private final long intervalNanos;

    CycleCollector(Node node, Loop loop, long intervalMillis) {
        this.node = node;
        this.loop = loop;
        intervalNanos = TimeUnit.MILLISECONDS.toNanos(intervalMillis);
    }

    void start() {
        rest();
    }

    private void rest() {
        loop.execute(() -> loop.schedule(
                intervalNanos,
                () -> node.report(report -> {
                    boolean leadsMap = report.replicas().stream()
                            .anyMatch(replica -> replica.group() == ClusterMetadata.KEEPERS && replica.isServing());
                    if (leadsMap || (report.node() >= 0 && node.isMapSilent())) {
                        Thread.ofPlatform()
                                .name("vatline-cycles")
                                .daemon()
                                .start(() -> collect(leadsMap, report.node()));
                    } else {
                        node.skippedSearch = Optional.empty();
                        rest();
                    }
                })));
    }

    private void collect(boolean leadsMap, int self) {
        try {
            Probe probe = new Probe(node.administration(), CycleCollector::await, (_, _) -> {});
            if (!leadsMap && !probe.standsInForMap(self)) {
                node.skippedSearch = Optional.empty();
                return;
            }
            var search = new Cycles.Search(
                    new SecureRandom().nextLong(), Runtime.getRuntime().maxMemory() / HEAP_SHARE);
            Cycles found = Cycles.collect(probe, search, SHOWN);
            node.skippedSearch = probe.silentKernels().isEmpty()
                    ? Optional.empty()
                    : Optional.of("only in kernels " + probe.silentKernels() + ", which did not answer");
            long objects = found.objectCount();
            if (found.deadlockCount() > 0) {
                LOG.warn(
                        "Broke {}, at promises such as {}",
                        Words.count(found.deadlockCount(), "deadlock"),
                        found.deadlocks());
            }
            if (objects > 0) {
                LOG.info("Collected {} that only cycles held", Words.count(objects, "object"));
            }
        } catch (IllegalStateException failure) {
            node.skippedSearch = Optional.of(String.valueOf(failure.getMessage()));
            LOG.warn("Cycles were not collected this time: {}. See `vatline cycles --help`", failure.getMessage());
        } catch (RuntimeException bug) {
            node.skippedSearch = Optional.of("it failed, as that node's log shows");
            LOG.error("The search for cycles failed", bug);
        } finally {
            rest();
        }
    }

    private static AdminReply await(CompletableFuture<AdminReply> reply) {
        return reply.completeOnTimeout(
                        new AdminReply.Unavailable("this node is stopping"), PATIENCE_SECONDS, TimeUnit.SECONDS)
                .join();
    }
}
