package dev.vatline.node.audit;

import dev.vatline.log.Storage;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRouter;
import dev.vatline.platform.Loop;
import dev.vatline.values.directory.AuditEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entries of overrides, which are made when no group may be able to commit. Each is written to a file before its
 * override, and stays there until the keepers have it. It belongs to the first loop.
 */
public final class OverrideEntries {
    private static final Logger LOG = LoggerFactory.getLogger(OverrideEntries.class);
    private static final String FILE = "audit-entries";
    private static final long RETRY_NANOS = 1_000_000_000;

    private final Loop loop;
    private final Storage storage;
    private final AdminRouter router;
    private final List<AuditEntry> undelivered = new ArrayList<>();

    /** What is to run after the next save. */
    private final List<Runnable> waiting = new ArrayList<>();

    private boolean isSaving;

    public OverrideEntries(Loop loop, Storage storage, AdminRouter router) {
        this.loop = loop;
        this.storage = storage;
        this.router = router;
        byte[] saved = storage.load(FILE);
        if (saved != null) {
            undelivered.addAll(KeeperEntries.decode(saved));
        }
    }

    public void start() {
        List.copyOf(undelivered).forEach(this::deliver);
    }

    /**
     * Saves an entry, and then has the override tried. If the node stops in between, the entry says only that it started.
     *
     * @param override tells its argument, on any loop, whether there was anything to override
     */
    public void around(AuditEntry started, Consumer<Consumer<Boolean>> override, Consumer<Boolean> then) {
        undelivered.add(started);
        save(() -> override.accept(isDone -> loop.execute(() -> {
            undelivered.remove(started);
            if (isDone) {
                undelivered.add(started.ending(AuditEntry.DONE));
                deliver(undelivered.getLast());
            }
            save(() -> then.accept(isDone));
        })));
    }

    private void deliver(AuditEntry entry) {
        router.keep(entry, reply -> {
            if (reply instanceof AdminReply.Done) {
                undelivered.remove(entry);
                save(() -> {});
            } else {
                loop.schedule(RETRY_NANOS, () -> deliver(entry));
            }
        });
    }

    private void save(Runnable then) {
        waiting.add(then);
        if (!isSaving) {
            saveNow();
        }
    }

    /** A bad disk must not keep an operator from bringing a cluster back, so a failure is only logged. */
    private void saveNow() {
        isSaving = true;
        List<Runnable> covered = List.copyOf(waiting);
        waiting.clear();
        byte[] contents = KeeperEntries.encode(undelivered);
        loop.offload(() -> storage.save(FILE, contents), failure -> {
            if (failure != null) {
                LOG.warn("Cannot save the audit log's entry for an override: {}", failure.getMessage());
            }
            isSaving = false;
            if (!waiting.isEmpty()) {
                saveNow();
            }
            covered.forEach(Runnable::run);
        });
    }
}
