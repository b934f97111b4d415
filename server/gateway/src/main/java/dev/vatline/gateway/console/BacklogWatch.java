package dev.vatline.gateway.console;

import dev.vatline.node.Node;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.diagnosis.BacklogSites;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;

/** Looks for large backlogs' calls in the background, so that an overloaded kernel does not hold the overview up. */
final class BacklogWatch {
    private static final long LARGE_BYTES = 1 << 20;

    private final Node node;
    private final AtomicBoolean isLooking = new AtomicBoolean();
    private volatile BacklogSites sites = BacklogSites.NONE;

    BacklogWatch(Node node) {
        this.node = node;
    }

    /** Returns what the last search found, and starts the next. */
    BacklogSites latest(AdminReply.Reports reports) {
        if (reports.nodes().stream()
                .flatMap(report -> report.backlogs().stream())
                .noneMatch(backlog -> backlog.undeliveredBytes() >= LARGE_BYTES)) {
            sites = BacklogSites.NONE;
        } else if (isLooking.compareAndSet(false, true)) {
            var _ = Answers.waiting(() -> BacklogSites.skim(Answers.probe(node.administration())))
                    .whenComplete((found, _) -> {
                        sites = Objects.requireNonNullElse(found, BacklogSites.NONE);
                        isLooking.set(false);
                    });
        }
        return sites;
    }
}
