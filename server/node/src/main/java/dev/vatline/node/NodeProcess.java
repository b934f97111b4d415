package dev.vatline.node;

import dev.vatline.log.DataFolder;
import dev.vatline.log.LogTuning;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.config.NodeConfig;
import dev.vatline.node.fatal.LastResort;
import dev.vatline.node.load.Cpu;
import dev.vatline.node.metadata.ClusterId;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.GroupLoops;
import dev.vatline.node.metadata.Placement;
import dev.vatline.node.migration.FolderCheck;
import dev.vatline.node.replica.KernelOpener;
import dev.vatline.node.telemetry.Exporter;
import dev.vatline.node.telemetry.Usage;
import dev.vatline.platform.Loop;
import dev.vatline.platform.Network;
import dev.vatline.platform.inject.Injection;
import dev.vatline.platform.netty.NettyLoop;
import dev.vatline.platform.netty.NettyNetwork;
import dev.vatline.runtime.Topology;
import dev.vatline.runtime.VatRuntime;
import dev.vatline.runtime.fatal.Culprits;
import dev.vatline.runtime.program.HostSettings;
import dev.vatline.runtime.program.JdkFiles;
import dev.vatline.runtime.program.ProgramCache;
import dev.vatline.runtime.service.ServiceProgram;
import java.net.URI;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Node} on real threads, sockets and files. */
public final class NodeProcess implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
    private static final long STOP_SECONDS = 10;

    private final DataFolder folder;
    private final NodeCertificates certificates;
    private final List<NettyLoop> loops = new ArrayList<>();
    private final NettyLoop control = NettyLoop.start("vatline-control");
    private final NettyLoop handshakes = NettyLoop.start("vatline-handshakes");
    private final ServicePosts posts = new ServicePosts();
    private final Node node;
    private final Network.Port port;
    private final @Nullable WebPort web;
    private final @Nullable Exporter exporter;
    private boolean isClosed;

    private NodeProcess(
            NodeConfig config, NodeCertificates certificates, DataFolder folder, @Nullable LastResort resort) {
        this.folder = folder;
        this.certificates = certificates;
        Network network = new NettyNetwork(certificates.tls, injection(config), handshakes);
        int loopSets = config.separatesFollowers() ? Placement.SPREAD_REGIONS : 1;
        for (int number = 0; number < GroupLoops.count(loopSets, config.threads()); number++) {
            loops.add(NettyLoop.start("vatline-loop-" + number));
        }
        // Any other cluster may be given three while this process runs.
        int leastReplicas = config.isDevelopment() ? 1 : 3;
        NodeEnvironment machine = new NodeEnvironment(
                List.<Loop>copyOf(loops),
                loopSets,
                control,
                network,
                folder.storage(),
                replicas -> LogTuning.forHeap(
                        Runtime.getRuntime().maxMemory(),
                        Math.max(leastReplicas, replicas) * config.tuning().kernels()),
                new SecureRandom().nextLong(),
                () -> Usage.ofThisProcess(
                        config.web() == null ? 0 : config.web().listen().port(),
                        certificates.expiries(),
                        certificates.trust()),
                new Cpu.Real(JvmUpkeep::warmingMillis));

        Tuning tuning = config.tuning().forHeap(Runtime.getRuntime().maxMemory());
        Culprits culprits = resort == null ? new Culprits() : resort.watch(config.data());
        Consumer<Throwable> bugs = resort == null ? _ -> {} : resort::kernelThrew;
        node = Node.start(
                config.name(), config.firstMetadata(), tuning, machine, map -> opener(map, config, culprits), bugs);
        node.setDevelopment(config.isDevelopment());
        node.setOldDigest(config.oldDigest());
        new CycleCollector(node, loops.getFirst(), config.collectCyclesMillis()).start();
        posts.serve(
                node,
                config,
                certificates.tls,
                loops.getFirst(),
                tuning.kernel().caps().packetBytes());
        exporter = exporter(config);
        node.trace(config.tracing().oneIn(), exporter == null ? _ -> {} : exporter::offer);
        try {
            port = network.listen(config.listen(), loops.getFirst(), node);
            web = config.web() == null
                    ? null
                    : new WebPort(
                            node,
                            exporter,
                            config,
                            config.web(),
                            loops.getFirst(),
                            tuning.kernel().caps().packetBytes(),
                            certificates);
            certificates.watch();
        } catch (RuntimeException e) {
            stopNode();
            throw e;
        }
    }

    /** Returns once the node is listening. Throws, with a message for an operator, if it cannot. */
    public static NodeProcess start(NodeConfig config) {
        return start(config, null);
    }

    /** @param resort for a node that has its process to itself */
    static NodeProcess start(NodeConfig config, @Nullable LastResort resort) {
        HostSettings.requireStandard();
        JdkFiles.read();
        var certificates = new NodeCertificates(config);
        ClusterMetadata founding = config.founding();
        DataFolder folder = openData(config);
        try {
            NodeProcess process = new NodeProcess(config, certificates, folder, resort);
            LOG.info(
                    "Node {} of cluster {} is listening on {}, with its data in {}",
                    config.name(),
                    founding.map().cluster(),
                    config.listen(),
                    config.data());
            if (!process.node.hasPast()
                    && config.origin() == null
                    && founding.map().named(config.name()) != null) {
                LOG.warn(
                        "{} has no data. {}is the volume mounted? This node refills from the others if it can",
                        config.data(),
                        ClusterId.isWhole(config.firstMetadata().fingerprint())
                                ? "The cluster has run before, so "
                                : "If the cluster is new, run `vatline init` once all its founders have started. If not, ");
            }
            return process;
        } catch (RuntimeException e) {
            folder.close();
            throw e;
        }
    }

    /** Throws if the node must not start on its data folder, and otherwise gives what an operator should know. It changes nothing. */
    public static List<String> checkData(NodeConfig config) {
        requireOwnData(config);
        return FolderCheck.require(config.data(), config.firstMetadata());
    }

    /** The same for {@code node --check}, which also throws if a program must be mended first. */
    public static List<String> checkDataAndPrograms(NodeConfig config) {
        requireOwnData(config);
        return FolderCheck.beforeInstalling(config.data(), config.firstMetadata());
    }

    private static void requireOwnData(NodeConfig config) {
        DataFolder.requireFit(config.data(), config.founding().identity(), config.name());
        Restore.requireFinished(config.data());
    }

    /** Locks a node's data folder, which must be new or its own. */
    public static DataFolder openData(NodeConfig config) {
        return DataFolder.open(config.data(), config.founding().identity(), config.name(), injection(config));
    }

    static @Nullable Injection injection(NodeConfig config) {
        Path conditions = config.conditions();
        return conditions == null ? null : new Injection(conditions, config.name(), config.region());
    }

    public Node node() {
        return node;
    }

    /** Hands over what it leads, answers its waiting web requests, and closes its files. Nothing depends on this: a node may just as well be killed. */
    @Override
    public synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            LOG.info("Stopping");
            posts.finish(() -> {
                node.handOver(() -> {});
                if (web != null) {
                    web.close();
                }
            });
            stopNode();
            port.close();
            folder.close();
            LOG.info("Stopped");
        }
    }

    /** For a process that may no longer speak for its node, and so must not wait for its posts. */
    void dropPosts() {
        posts.close();
    }

    private void stopNode() {
        posts.close();
        CountDownLatch stopped = new CountDownLatch(1);
        node.stop(stopped::countDown);
        try {
            if (!stopped.await(STOP_SECONDS, TimeUnit.SECONDS)) {
                LOG.warn("The replicas did not close within {} seconds", STOP_SECONDS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        certificates.close();
        handshakes.close();
        control.close();
        loops.forEach(NettyLoop::close);
        if (exporter != null) {
            exporter.close();
        }
    }

    private static @Nullable Exporter exporter(NodeConfig config) {
        URI collector = config.tracing().collector();
        return collector == null
                ? null
                : Exporter.start(
                        collector,
                        config.tracing().authorization(),
                        Map.of(
                                "service.name", "vatline",
                                "service.namespace", config.founding().map().cluster(),
                                "service.instance.id", config.name(),
                                "cloud.region", config.region()));
    }

    private KernelOpener opener(Topology topology, NodeConfig config, Culprits culprits) {
        Executor loader = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("vatline-program-loader").daemon().factory());
        VatRuntime runtime = new VatRuntime(
                topology, null, new ProgramCache(loader, config.allowsTrusted()), culprits, new SecureRandom());
        runtime.postWith(config.holdsPosts().orElse(false) ? ServiceProgram.Posting.HELD : posts);
        return KernelOpener.of(runtime);
    }
}
