package dev.vatline.node;

import dev.vatline.node.config.NodeConfig;
import dev.vatline.platform.Address;
import dev.vatline.platform.Dialer;
import dev.vatline.platform.Loop;
import dev.vatline.platform.Pipe;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.service.ServiceProgram;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts what posts services' calls to their HTTP addresses, once a kernel that this node leads has any. */
public final class ServicePosts implements ServiceProgram.Posting, AutoCloseable {
    /** It is made of clients of the node, so it is in a later module, and is found by a {@link ServiceLoader}. */
    public interface Workers {
        void start(Site site);

        /** Comes on a kernel's loop, several times a second while a service has calls. */
        void ensure(String service, int kernel);

        /** Takes no more calls. The result completes once the services have the answers of those under way. */
        CompletableFuture<Void> finish();

        void close();
    }

    /**
     * The node that they work for.
     *
     * @param token may serve every service. No other node knows it.
     * @param credentials the folder of the files that endpoints name
     */
    public record Site(
            Supplier<Address> address,
            Dialer dialer,
            String token,
            Path credentials,
            int mostPacketBytes,
            LongSupplier clusterMillis) {}

    private static final long FINISH_SECONDS = 5;

    private @Nullable Supplier<Site> site;
    private @Nullable Workers workers;

    synchronized void serve(Node node, NodeConfig config, Loop firstLoop, int mostPacketBytes) {
        Supplier<Address> address =
                () -> Optional.ofNullable(node.charter().map().named(config.name()))
                        .map(ClusterMap.Member::address)
                        .orElse(config.listen());
        // Whichever node a worker looks for, it finds this one. Another leader starts workers of its own.
        Dialer dialer = (_, loop, listener) -> Pipe.dial(node, firstLoop, loop, listener);
        site = () -> new Site(
                address,
                dialer,
                node.newOwnToken(new Grant("node " + config.name(), false, List.of(Grant.SERVE + "*"))),
                config.tls().key().resolveSibling(""),
                mostPacketBytes,
                () -> node.nowMillis(firstLoop));
    }

    @Override
    public synchronized void isNeeded(String service, int kernel) {
        if (site == null) {
            return;
        }
        if (workers == null) {
            workers = ServiceLoader.load(Workers.class).findFirst().orElseThrow();
            workers.start(site.get());
        }
        workers.ensure(service, kernel);
    }

    /** Waits a little for the posts under way, whose answers can be saved only while this node leads. */
    void finish() {
        startFinishing()
                .exceptionally(_ -> null)
                .completeOnTimeout(null, FINISH_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    private synchronized CompletableFuture<Void> startFinishing() {
        site = null;
        return workers == null ? CompletableFuture.completedFuture(null) : workers.finish();
    }

    @Override
    public synchronized void close() {
        site = null;
        if (workers != null) {
            workers.close();
        }
    }
}
