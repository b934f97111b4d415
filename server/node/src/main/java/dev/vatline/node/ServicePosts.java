package dev.vatline.node;

import dev.vatline.node.config.NodeConfig;
import dev.vatline.node.metadata.Self;
import dev.vatline.platform.Address;
import dev.vatline.platform.Dialer;
import dev.vatline.platform.Loop;
import dev.vatline.platform.tls.Tls;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.runtime.service.ServiceProgram;
import java.nio.file.Path;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts what posts services' calls to their HTTP addresses, once a kernel that this node leads has any. */
public final class ServicePosts implements ServiceProgram.Posting, AutoCloseable {
    /** It is made of clients of the node, so it is in a later module, and is found by a {@link ServiceLoader}. */
    public interface Workers {
        void start(Site site);

        /** Comes on a kernel's loop, several times a second while a service has calls. */
        void ensure(String service, int kernel);

        /** Takes no more calls. The result completes once the services have the answers of those under way, or are out of reach. */
        CompletableFuture<Void> finish();

        void close();
    }

    /**
     * The node that they work for.
     *
     * @param token may serve every service. No other node knows it: those go by this node's certificate.
     * @param credentials the folder of the files that endpoints name
     * @param spool a folder for files that last only while they are open
     */
    public record Site(
            Supplier<Address> address,
            Dialer dialer,
            String token,
            Path credentials,
            Path spool,
            int mostPacketBytes,
            LongSupplier clusterMillis,
            Consumer<Boolean> hasWorkers) {}

    public static final String WAITING =
            "Waiting for the posts under way, each for up to its service's attempt timeout";

    private static final Logger LOG = LoggerFactory.getLogger(ServicePosts.class);
    private static final long FINISH_SECONDS = 5;

    private @Nullable Supplier<Site> site;
    private @Nullable Workers workers;

    synchronized void serve(Node node, NodeConfig config, Tls tls, Loop firstLoop, int mostPacketBytes) {
        Supplier<Address> address =
                () -> Optional.ofNullable(node.metadata().map().named(config.name()))
                        .map(ClusterMap.Member::address)
                        .orElse(config.listen());
        Dialer dialer = new OwnDialer(node, config, tls, firstLoop);
        site = () -> new Site(
                address,
                dialer,
                node.newOwnToken(Self.grantOfNode(config.name())),
                config.tls().key().resolveSibling(""),
                config.data(),
                mostPacketBytes,
                () -> node.nowMillis(firstLoop),
                node::setPosting);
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

    /** Waits for the posts under way. No new one starts until another node leads, so {@code handOver} waits only a little. */
    void finish(Runnable handOver) {
        CompletableFuture<Void> finished = startFinishing().exceptionally(_ -> null);
        finished.copy()
                .completeOnTimeout(null, FINISH_SECONDS, TimeUnit.SECONDS)
                .join();
        handOver.run();
        if (!finished.isDone()) {
            LOG.info(WAITING);
            finished.join();
        }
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
            workers = null;
        }
    }
}
