package dev.vatline.node.config;

import dev.vatline.node.Tuning;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Origin;
import dev.vatline.platform.Address;
import dev.vatline.platform.tls.Tls;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One node's configuration file, checked. Every path is absolute.
 *
 * @param separatesFollowers whether it has that many threads again for each other region's kernels
 * @param allowsTrusted whether it runs programs that were deployed without the isolation checks
 * @param holdsPosts whether the calls for services' HTTP addresses wait, and are not posted, if the file says
 * @param conditions a file of delays, losses and partitions to inject
 * @param web null if the node has no web port
 * @param founding the cluster's first metadata. A node that it does not list waits to be sent a newer one.
 * @param id given if the file says that its cluster has been founded, by {@code cluster.id} or a first token's digest
 * @param oldDigest the first token's, if a release up to 0.5.0 founded the cluster
 * @param origin null unless the cluster is founded from a backup
 * @param isDevelopment whether the cluster was founded with one replica for data that may be lost. It never gains a node.
 * @param collectCyclesMillis the least time between two searches for cycles
 */
public record NodeConfig(
        String name,
        String region,
        Address listen,
        Path data,
        int threads,
        boolean separatesFollowers,
        boolean allowsTrusted,
        Optional<Boolean> holdsPosts,
        @Nullable Path conditions,
        TlsFiles tls,
        @Nullable Web web,
        Tracing tracing,
        ClusterMetadata founding,
        OptionalLong id,
        @Nullable String oldDigest,
        @Nullable Origin origin,
        boolean isDevelopment,
        Tuning tuning,
        long collectCyclesMillis) {
    /** What the node starts from if it has saved no metadata. Its data folder is marked with {@link #founding}, which {@code cluster.id} does not change. */
    public ClusterMetadata firstMetadata() {
        return founding.withFingerprint(id.orElse(founding.fingerprint()));
    }

    /** Reads the TLS files, and refuses them unless they are sound and this node's. */
    public Tls readTls() {
        Tls read = Tls.forNode(tls.authority(), tls.certificate(), tls.key());
        if (!read.nodeName().equals(name)) {
            throw new IllegalArgumentException("%s was issued for %s, and this node's name is %s"
                    .formatted(tls.certificate(), read.nodeName(), name));
        }
        return read;
    }

    /** The cluster authority's certificate, and this node's own certificate and key. */
    public record TlsFiles(Path authority, Path certificate, Path key) {}

    /**
     * The web port.
     *
     * @param identity what it shows to browsers, or null for plain HTTP
     * @param idleMillis how long a connection is kept between requests. A load balancer, which commonly keeps one for 60 s, must close first.
     */
    public record Web(Address listen, @Nullable Identity identity, int threads, int maxConnections, long idleMillis) {}

    /**
     * What is traced, and where the spans go.
     *
     * @param oneIn of the requests that come with no context, or zero for none
     * @param collector the whole URL for OTLP/HTTP traces, or null to export nothing
     * @param authorization the header of that name
     */
    public record Tracing(
            int oneIn, @Nullable URI collector, @Nullable String authorization) {}

    /** A PEM certificate, with its chain, and its PKCS #8 key. */
    public record Identity(Path certificate, Path key) {}
}
