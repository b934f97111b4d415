package dev.vatline.cli.admin;

import dev.vatline.cli.ClusterOptions;
import dev.vatline.client.ClientOptions;
import dev.vatline.cluster.Inspector;
import dev.vatline.node.config.ConfigFile;
import dev.vatline.node.config.NodeConfig;
import dev.vatline.node.metadata.ClusterId;
import dev.vatline.node.metadata.Founding;
import dev.vatline.platform.Address;
import dev.vatline.platform.tls.Tls;
import dev.vatline.platform.wire.ClusterMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code vatline init}. */
@Command(
        name = "init",
        description = {
            "Found a new or restored cluster on nodes that have started, and make its first token.",
            "",
            "Every founder of a new cluster must answer, and have no data. If the command is interrupted, repeat it. With a"
                    + " token file that exists, it founds nothing, and only checks that token. Nodes whose volumes are all"
                    + " unmounted look new, so put the id that it prints into their configurations."
        })
public final class InitCommand implements Callable<Integer> {
    @Parameters(
            index = "0",
            paramLabel = "CONFIGURATION",
            description = "Any founder's. Its key is the right to found the cluster.")
    private Path configuration = Path.of("");

    @Parameters(
            index = "1",
            paramLabel = "FILE",
            description = "A new file for the first token's secret, which only you can read.")
    private Path tokenFile = Path.of("");

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description = "How long to wait for the founders to start, and the cluster to serve.")
    private long waitSeconds = 120;

    @Option(
            names = "--connect",
            paramLabel = "HOST:PORT",
            split = ",",
            description = "Where this machine reaches founders, if not at the configuration's addresses.")
    private List<String> addresses = new ArrayList<>();

    private final Set<String> said = new HashSet<>();

    @Override
    public Integer call() throws IOException {
        NodeConfig node = ConfigFile.read(configuration);
        var file = new FirstTokenFile(tokenFile);
        if (file.isFinished()) {
            long id = confirm(node);
            System.out.println("The cluster is already founded. Nothing was changed.");
            printId(node, id);
            return 0;
        }
        if (node.id().isPresent()) {
            throw new IllegalStateException(
                    configuration + " has cluster.id or admin_token_sha256, so its cluster has been founded"
                            + " before. To start over with no data, delete those lines and every node's data folder");
        }
        if (node.founding().map().named(node.name()) == null) {
            throw new IllegalArgumentException(
                    node.name() + " is not among cluster.nodes: give a founder's configuration");
        }
        long id = found(node, file);
        System.out.println(
                "Founded the cluster. It is serving, and its first token is in " + tokenFile + ", and nowhere else.");
        printId(node, id);
        return 0;
    }

    private long found(NodeConfig node, FirstTokenFile file) throws IOException {
        Tls key = node.readTls();
        boolean isFirstTry = !Files.exists(file.draft());
        String secret = file.begin();
        long id;
        try (Inspector inspector = inspector(node, secret)) {
            id = inspector.found(key, Duration.ofSeconds(waitSeconds), this::say);
        } catch (IllegalStateException failure) {
            // An older draft may have the only token of some other cluster.
            if (isFirstTry && Founding.ALREADY.equals(failure.getMessage())) {
                Files.deleteIfExists(file.draft());
                throw failure;
            }
            throw new IllegalStateException(
                    failure.getMessage() + ". Keep " + file.draft() + " to repeat this command", failure);
        }
        file.finish(secret);
        return id;
    }

    private long confirm(NodeConfig node) {
        try (Inspector inspector = inspector(node, ClusterOptions.readToken(tokenFile))) {
            return inspector
                    .awaitMetadata(Duration.ofSeconds(waitSeconds), this::say)
                    .fingerprint();
        } catch (IllegalStateException failure) {
            throw new IllegalStateException(
                    tokenFile + " exists, so it founds no cluster, and its token does not work: "
                            + failure.getMessage(),
                    failure);
        }
    }

    private Inspector inspector(NodeConfig node, String secret) {
        List<Address> founders = addresses.isEmpty()
                ? node.founding().map().nodes().stream()
                        .map(ClusterMap.Member::address)
                        .toList()
                : addresses.stream().map(Address::parse).toList();
        return new Inspector(ClientOptions.of(founders, node.tls().authority(), secret));
    }

    private static void printId(NodeConfig node, long id) {
        if (node.id().isEmpty()) {
            System.out.println("Add this under [cluster] on every node, so that it is never founded anew:");
            System.out.println(ClusterId.setting(id));
        }
    }

    private void say(String trouble) {
        if (said.add(trouble)) {
            System.err.println("Waiting: " + trouble);
        }
    }
}
