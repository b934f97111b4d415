package dev.vatline.log.file;

import dev.vatline.log.store.DamageException;
import dev.vatline.platform.Loop;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The tasks and open files of a replica, from one opening of its disk until it closes or the disk fails. Once a scope
 * has ended none of its tasks run, and its files are closed as soon as no blocking work can be using them.
 */
public final class DiskScope extends OpenFiles {

    private interface Way {
        void offload(Runnable work, Consumer<@Nullable RuntimeException> then);
    }

    private final Loop loop;
    private final Consumer<RuntimeException> onFailure;
    private int working;
    private boolean ended;
    private @Nullable Runnable afterClose;

    /** @param onFailure hears, in a task of its own, of the failed disk or the damage that ended the scope */
    public DiskScope(Loop loop, Consumer<RuntimeException> onFailure) {
        this.loop = loop;
        this.onFailure = onFailure;
    }

    public long nowNanos() {
        return loop.steadyNanos();
    }

    public boolean hasEnded() {
        return ended;
    }

    /** Runs a task now, unless the scope has ended. */
    public void run(Runnable task) {
        if (!ended) {
            try {
                task.run();
            } catch (DamageException | UncheckedIOException e) {
                fail(e);
            }
        }
    }

    public void execute(Runnable task) {
        loop.execute(() -> run(task));
    }

    public void schedule(long delayNanos, Runnable task) {
        loop.schedule(delayNanos, () -> run(task));
    }

    /** Runs blocking work away from the loop, and then {@code then} with its result. */
    public <T> void compute(Supplier<T> work, Consumer<T> then) {
        compute(loop::offload, work, then);
    }

    /** As {@link #compute}, with {@link Loop#offloadChore}. */
    public <T> void computeChore(Supplier<T> work, Consumer<T> then) {
        compute(loop::offloadChore, work, then);
    }

    /** @param isBrief whether to use {@link Loop#offloadUnlessIdle} */
    <T> void compute(boolean isBrief, Supplier<T> work, Consumer<T> then) {
        compute(isBrief ? loop::offloadUnlessIdle : loop::offload, work, then);
    }

    private <T> void compute(Way way, Supplier<T> work, Consumer<T> then) {
        AtomicReference<T> result = new AtomicReference<>();
        offload(way, () -> result.set(work.get()), () -> then.accept(Objects.requireNonNull(result.get())));
    }

    public void offload(Runnable work, Runnable then) {
        offload(loop::offload, work, then);
    }

    public void offloadComputing(Runnable work, Runnable then) {
        offload(loop::offloadComputing, work, then);
    }

    private void offload(Way way, Runnable work, Runnable then) {
        if (ended) {
            return;
        }
        working++;
        way.offload(work, failure -> {
            working--;
            if (ended) {
                closeWhenIdle();
            } else if (failure == null) {
                run(then);
            } else {
                run(() -> {
                    throw failure;
                });
            }
        });
    }

    public void fail(RuntimeException failure) {
        if (!ended) {
            ended = true;
            loop.execute(() -> onFailure.accept(failure));
        }
    }

    /** Ends the scope, and runs {@code then} once its files are closed, unless a later call has replaced it. */
    public void close(Runnable then) {
        ended = true;
        boolean isClosing = afterClose != null;
        afterClose = then;
        if (!isClosing) {
            closeWhenIdle();
        }
    }

    private void closeWhenIdle() {
        if (working == 0 && afterClose != null) {
            loop.offload(
                    this::releaseAll, _ -> Objects.requireNonNull(afterClose).run());
        }
    }
}
