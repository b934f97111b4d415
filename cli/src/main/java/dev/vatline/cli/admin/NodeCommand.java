package dev.vatline.cli.admin;

import dev.vatline.node.NodeMain;
import dev.vatline.node.NodeProcess;
import dev.vatline.node.config.ConfigFile;
import dev.vatline.node.config.NodeConfig;
import dev.vatline.node.metadata.Layout;
import dev.vatline.platform.tls.Tls;
import dev.vatline.platform.tls.WebTls;
import dev.vatline.platform.wire.ClusterMap;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code vatline node}. */
@Command(name = "node", description = "Run one node, until it is signalled or drained.")
public final class NodeCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "Its TOML configuration.")
    private Path file = Path.of("");

    @Option(
            names = "--check",
            description = "Only check the file, its certificate and its data, and say what they mean.")
    private boolean check;

    @Override
    public Integer call() {
        NodeConfig config = ConfigFile.read(file);
        if (check) {
            config.readTls();
            checkWebFiles(config);
            describe(config);
            NodeProcess.checkDataAndPrograms(config).forEach(System.out::println);
        } else {
            NodeMain.run(config);
        }
        return 0;
    }

    private static void checkWebFiles(NodeConfig config) {
        if (config.web() != null
                && config.web().identity() instanceof NodeConfig.Identity(Path certificate, Path key)) {
            WebTls.triedContext(certificate, key);
            Tls.requireCurrent(certificate);
        }
    }

    private static void describe(NodeConfig config) {
        ClusterMap map = config.founding().map();
        Layout layout = config.founding().layout();
        System.out.printf(
                "Node %s, in %s, listens on %s and %s.%n",
                config.name(),
                config.region(),
                config.listen(),
                map.named(config.name()) == null ? "joins a running cluster" : "is a founder");
        System.out.printf("Its data is in %s.%n", config.data());
        System.out.printf(
                "Cluster %s: nodes %d, regions %d, kernels %d, replicas %d, placement %s.%n",
                map.cluster(),
                map.nodes().size(),
                map.regions().size(),
                map.kernels().size(),
                layout.replicas(),
                layout.placement().name().toLowerCase(Locale.ROOT));
        System.out.printf(
                "Fingerprint %016x, which must be the same for every node.%n",
                config.founding().fingerprint());
    }
}
