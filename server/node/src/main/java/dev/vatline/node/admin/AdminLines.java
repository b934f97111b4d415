package dev.vatline.node.admin;

import dev.vatline.platform.Address;
import dev.vatline.platform.Loop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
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
        CompletableFuture<Address> due = new CompletableFuture<>();
        loop.execute(() -> loop.schedule(delayNanos, () -> due.complete(node)));
        return due.thenCompose(_ -> ask(node, request));
    }

    /** Makes a request at intervals, and ignores the replies. The condition is tested on the loop. */
    public void repeat(Address node, AdminRequest request, long intervalNanos, BooleanSupplier isWanted) {
        loop.execute(() -> loop.schedule(intervalNanos, () -> {
            if (!isClosed && isWanted.getAsBoolean()) {
                var _ = ask(node, request);
                repeat(node, request, intervalNanos, isWanted);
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
