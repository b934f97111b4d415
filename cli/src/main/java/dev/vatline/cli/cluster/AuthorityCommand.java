package dev.vatline.cli.cluster;

import dev.vatline.node.config.Times;
import dev.vatline.platform.tls.Authority;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code vatline authority}. */
@Command(name = "authority", description = "Create a cluster's certificate authority, and issue node certificates.")
public final class AuthorityCommand {
    private static final String HOSTS =
            "A name or address for browsers and curl to check. Default: those of the node's last certificate.";

    @Command(name = "create", description = "Create an authority, and a certificate for each node named.")
    void create(
            @Parameters(index = "0", paramLabel = "FOLDER") Path folder,
            @Parameters(index = "1..*", paramLabel = "NODE") @Nullable List<String> nodes,
            @Option(names = "--host", paramLabel = "HOST", description = HOSTS) @Nullable List<String> hosts) {
        List<String> names = nodes == null ? List.of() : nodes;
        names.forEach(Authority::checkNodeName);
        Authority authority = Authority.create(folder, Instant.now());
        System.out.println(authority.certificateFile() + " goes to every node and client.");
        System.out.println(folder.resolve("authority.key") + " can add nodes: keep it off them, and safe.");
        issue(folder, names, hosts, null, null);
    }

    @Command(name = "issue", description = "Issue a certificate and a key for each node named.")
    void issue(
            @Parameters(index = "0", paramLabel = "FOLDER", description = "The authority's folder.") Path folder,
            @Parameters(index = "1..*", arity = "1..*", paramLabel = "NODE") List<String> nodes,
            @Option(names = "--host", paramLabel = "HOST", description = HOSTS) @Nullable List<String> hosts,
            @Option(names = "--into", paramLabel = "FOLDER", description = "Write them here, not beside the authority.")
                    @Nullable
                    Path into,
            @Option(
                            names = "--expires",
                            paramLabel = "TIME",
                            description = "How long they last, such as 45d. Default: ten years.")
                    @Nullable
                    String expires) {
        Duration life = expires == null
                ? Authority.NODE_LIFE
                : Duration.ofMillis(Times.millis(expires)
                        .orElseThrow(
                                () -> new IllegalArgumentException("--expires must be a time such as 12h or 45d")));
        if (life.compareTo(Authority.NODE_LIFE) > 0 || !life.isPositive()) {
            throw new IllegalArgumentException("--expires must be above zero, and at most ten years");
        }
        nodes.forEach(Authority::checkNodeName);
        Authority authority = Authority.open(folder);
        for (String node : nodes) {
            List<String> named = hosts == null ? authority.hostsOf(node) : hosts;
            Authority.Issued issued = authority.issue(node, named, into == null ? folder : into, Instant.now(), life);
            System.out.println(issued.certificate() + " and " + issued.key() + " go to " + node
                    + (named.isEmpty() ? "." : ", for " + String.join(", ", named) + "."));
        }
    }
}
