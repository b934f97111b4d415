package dev.vatline.node.admin;

import dev.vatline.platform.Address;
import dev.vatline.platform.Loop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One {@link AdminLine} to each node that is asked. One that has failed is dialled again for the next request. Any thread may use it. */
public final class AdminLines {
    private final Loop loop;
    private final Function<Address, AdminLine> dial;
    private final Map<Address, AdminLine> lines = new LinkedHashMap<>();
    private boolean isClosed;

    AdminLines(Loop loop, Function<Address, AdminLine> dial) {
        this.loop = loop;
        this.dial = dial;
    }

    /** Nothing is asked twice. */
    public CompletableFuture<AdminReply> ask(Address node, AdminRequest request) {
        CompletableFuture<AdminReply> reply = new CompletableFuture<>();
        loop.execute(() -> {
            if (isClosed) {
                reply.complete(new AdminReply.Unavailable("the connection was closed"));
                return;
            }
            var _ = lines.compute(node, (_, line) -> line != null && line.isOpen() ? line : dial.apply(node))
                    .ask(request)
                    .thenAccept(reply::complete);
        });
        return reply;
    }

    public CompletableFuture<AdminReply> askAfter(long delayNanos, Address node, AdminRequest request) {
        return pause(delayNanos).thenCompose(_ -> ask(node, request));
    }

    public CompletableFuture<AdminReply> pause(long nanos) {
        CompletableFuture<AdminReply> over = new CompletableFuture<>();
        loop.execute(() -> loop.schedule(nanos, () -> over.complete(new AdminReply.Done())));
        return over;
    }

    /** Runs a task on the loop at intervals, until the lines are closed. */
    public void repeat(long intervalNanos, Runnable task) {
        loop.execute(() -> loop.schedule(intervalNanos, () -> {
            if (!isClosed) {
                task.run();
                repeat(intervalNanos, task);
            }
        }));
    }

    /** Completes once what was asked has been sent, where it can be. It waits for no reply. */
    public CompletableFuture<AdminReply> close() {
        CompletableFuture<AdminReply> closed = new CompletableFuture<>();
        loop.execute(() -> {
            isClosed = true;
            lines.values().forEach(AdminLine::close);
            loop.execute(() -> closed.complete(new AdminReply.Done()));
        });
        return closed;
    }
}
