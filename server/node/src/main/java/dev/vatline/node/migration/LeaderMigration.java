package dev.vatline.node.migration;

import dev.vatline.log.Leadership;
import dev.vatline.platform.Loop;
import java.util.function.Consumer;

/** Runs a {@link GroupMigrator} on a group's leader. Each step is a batch in the log, so followers get it as they get any other. */
public final class LeaderMigration {
    private static final long BACKLOG_POLL_NANOS = 10_000_000;

    private final GroupMigrator migrator;
    private final Leadership leadership;
    private final Loop loop;
    private final Runnable then;
    private final Consumer<Throwable> failed;
    private boolean isStopped;

    /** @param then need not wait for the last step's commit, since its own batches come after that */
    public LeaderMigration(
            GroupMigrator migrator, Leadership leadership, Loop loop, Runnable then, Consumer<Throwable> failed) {
        this.migrator = migrator;
        this.leadership = leadership;
        this.loop = loop;
        this.then = then;
        this.failed = failed;
    }

    /** With nothing to migrate, it finishes before it returns. */
    public void start() {
        if (migrator.isDone()) {
            then.run();
        } else {
            loop.execute(this::advance);
        }
    }

    public void stop() {
        isStopped = true;
    }

    /** What it is doing, or empty once it has ended. */
    public String describe() {
        return isStopped || migrator.isDone() ? "" : migrator.describe();
    }

    private void advance() {
        if (isStopped) {
            return;
        }
        if (leadership.isStrained()) {
            loop.schedule(BACKLOG_POLL_NANOS, this::advance);
            return;
        }
        try {
            migrator.step();
            leadership.commit(() -> {});
            if (!isStopped) {
                start();
            }
        } catch (RuntimeException | AssertionError e) {
            if (!isStopped) {
                failed.accept(e);
            }
        }
    }
}
