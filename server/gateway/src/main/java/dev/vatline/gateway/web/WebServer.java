package dev.vatline.gateway.web;

import dev.vatline.node.WebPort;
import dev.vatline.platform.netty.NettyLoop;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** HTTP/1.1 on a few loops of its own, so that no request can delay a kernel. */
public abstract class WebServer implements WebPort.Server {
    private static final Logger LOG = LoggerFactory.getLogger(WebServer.class);
    /** A supervisor commonly kills a process ten seconds after telling it to stop. */
    private static final long FINISH_SECONDS = 5;

    private final List<NettyLoop> loops = new ArrayList<>();
    private final CompletableFuture<List<Lobby>> lobbies = new CompletableFuture<>();
    private int next;

    /** Called once, when the first connection comes. */
    protected abstract void addRoutes(WebRoutes routes, WebPort.Site site);

    @Override
    public final void start(WebPort.Site site) {
        for (int number = 0; number < site.web().threads(); number++) {
            NettyLoop loop = NettyLoop.start("vatline-web-" + number);
            // Nothing that is saved belongs to these loops, so their errors need not stop the node.
            loop.execute(() -> Thread.currentThread()
                    .setUncaughtExceptionHandler((_, failure) -> LOG.error("The web port met an error", failure)));
            loops.add(loop);
        }
        loops.getFirst().execute(() -> {
            try {
                WebRoutes routes = new WebRoutes();
                addRoutes(routes, site);

                var unsaved = new UnsavedMessages(Runtime.getRuntime().maxMemory() / 16);
                lobbies.complete(loops.stream()
                        .map(loop -> new Lobby(site, routes, loop, unsaved))
                        .toList());
            } catch (RuntimeException failure) {
                LOG.error("The web port cannot start", failure);
                lobbies.completeExceptionally(failure);
            }
        });
    }

    @Override
    public final void accept(Channel socket) {
        int number = next;
        next = (next + 1) % loops.size();
        var _ = lobbies.whenComplete((ready, _) -> {
            if (ready == null) {
                socket.unsafe().closeForcibly();
            } else {
                loops.get(number).execute(() -> ready.get(number).enter(socket));
            }
        });
    }

    @Override
    public final void close() {
        lobbies.thenCompose(all ->
                        CompletableFuture.allOf(all.stream().map(Lobby::finish).toArray(CompletableFuture<?>[]::new)))
                .orTimeout(FINISH_SECONDS, TimeUnit.SECONDS)
                .exceptionally(_ -> {
                    LOG.warn("The web port closes with requests unanswered");
                    return null;
                })
                .join();
        loops.forEach(NettyLoop::close);
    }
}
