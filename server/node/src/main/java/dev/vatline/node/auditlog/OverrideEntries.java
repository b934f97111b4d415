package dev.vatline.node.auditlog;

import dev.vatline.log.Storage;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRouter;
import dev.vatline.node.file.SavedFile;
import dev.vatline.platform.Loop;
import dev.vatline.values.directory.AuditEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The entries of overrides, which are made when no group may be able to commit. Each is written to a file before its
 * override, and stays there until the keepers have it. {@link AuditedRequests} uses it too. It belongs to the first loop.
 */
public final class OverrideEntries {
    private static final String FILE = "audit-entries";
    private static final long RETRY_NANOS = 1_000_000_000;

    private final Loop loop;
    private final SavedFile file;
    private final AdminRouter router;
    private final List<AuditEntry> undelivered = new ArrayList<>();

    public OverrideEntries(Loop loop, Storage storage, AdminRouter router) {
        this.loop = loop;
        this.router = router;
        file = new SavedFile(loop, storage, FILE);
        byte[] saved = file.load();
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

    /** Saves an entry as it stands. */
    void add(AuditEntry entry, Runnable then) {
        undelivered.add(entry);
        deliver(entry);
        save(then);
    }

    private void deliver(AuditEntry entry) {
        router.keep(entry, reply -> {
            if (!(reply instanceof AdminReply.Unavailable)) {
                undelivered.remove(entry);
                save(() -> {});
            } else {
                loop.schedule(RETRY_NANOS, () -> deliver(entry));
            }
        });
    }

    /** A bad disk must not keep an operator from bringing a cluster back, so this goes on after a failure too. */
    private void save(Runnable then) {
        file.save(KeeperEntries.encode(undelivered), _ -> then.run());
    }
}
