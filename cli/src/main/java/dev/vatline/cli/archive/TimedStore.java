package dev.vatline.cli.archive;

import dev.vatline.node.archive.ArchiveStore;
import dev.vatline.node.backup.BackupException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Limits the calls to a store that cannot give one up, such as a folder on a mount whose server has gone. They run in turn on one
 * thread, so a call that ends late never meets its own repeat.
 */
final class TimedStore implements ArchiveStore {
    private final ArchiveStore store;
    private final Duration limit;
    private final ThreadPoolExecutor thread = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("vatline-store").daemon().factory());

    TimedStore(ArchiveStore store, Duration limit) {
        this.store = store;
        this.limit = limit;
    }

    @Override
    public void put(String name, byte[] contents) {
        var _ = call(Executors.callable(() -> store.put(name, contents)));
    }

    @Override
    public Optional<byte[]> get(String name) {
        return call(() -> store.get(name));
    }

    @Override
    public boolean has(String name) {
        return call(() -> store.has(name));
    }

    @Override
    public Page page(String folder, String after) {
        return call(() -> store.page(folder, after));
    }

    @Override
    public void delete(List<String> names) {
        var _ = call(Executors.callable(() -> store.delete(names)));
    }

    private <T> T call(Callable<T> work) {
        var task = new FutureTask<>(work);
        thread.execute(task);
        try {
            return task.get(limit.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
            throw new BackupException(store + " has not answered for " + limit.toSeconds() + " seconds");
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException failure ? failure : new IllegalStateException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        } finally {
            thread.remove(task);
        }
    }

    @Override
    public String toString() {
        return store.toString();
    }
}
