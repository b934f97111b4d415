package dev.vatline.cli;

import dev.vatline.client.ClientOptions;
import dev.vatline.cluster.Folders;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.platform.Address;
import dev.vatline.platform.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** A mixin for commands that talk to a cluster. With no options, that is the one from {@code vatline cluster up}. */
public final class ClusterOptions {
    @Option(
            names = "--connect",
            paramLabel = "HOST:PORT,...",
            defaultValue = "${env:VATLINE_CONNECT}",
            showDefaultValue = Visibility.NEVER,
            description = "Any of the cluster's nodes (or VATLINE_CONNECT). Without it, the local cluster.")
    private @Nullable String addresses;

    @Option(
            names = "--authority",
            paramLabel = "FILE",
            defaultValue = "${env:VATLINE_AUTHORITY}",
            showDefaultValue = Visibility.NEVER,
            description = "The cluster's authority.pem (or VATLINE_AUTHORITY).")
    private @Nullable Path authority;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "A private file that holds the token (or the token itself in VATLINE_TOKEN).")
    private @Nullable Path tokenFile;

    @Option(names = "--region", paramLabel = "NAME", description = "The region that this client is in.")
    private @Nullable String region;

    /** Whether a cluster was named, in place of the local one. */
    public boolean isRemote() {
        return addresses != null && !addresses.isBlank();
    }

    /** For calls. On the local cluster they cross the injected delays, from the first region unless told otherwise. */
    public ClientOptions clientOptions() {
        if (isRemote()) {
            return remote();
        }
        try (LocalCluster cluster = local()) {
            return withOwnToken(
                    cluster.clientOptions(region == null ? cluster.regions().getFirst() : region));
        }
    }

    /** For administration. On the local cluster it reaches every node, whatever partitions are injected. */
    public ClientOptions operatorOptions() {
        if (isRemote()) {
            return remote();
        }
        try (LocalCluster cluster = local()) {
            return withOwnToken(cluster.operatorOptions());
        }
    }

    /** These options, with the token that its file has now. They stay as they are while the file holds none. */
    public ClientOptions withTokenOfNow(ClientOptions options) {
        try {
            return withOwnToken(options);
        } catch (UncheckedIOException | IllegalArgumentException _) {
            return options;
        }
    }

    private static LocalCluster local() {
        Path folder = Folders.lastingCluster();
        if (LocalCluster.existsIn(folder)) {
            LocalCluster cluster = LocalCluster.open(folder);
            if (cluster.isRunning()) {
                return cluster;
            }
        }
        throw new IllegalStateException(
                "no local cluster is running; start one with 'vatline cluster up', or name another with --connect");
    }

    private ClientOptions withOwnToken(ClientOptions options) {
        String token = token();
        return token == null ? options : options.withToken(token);
    }

    private ClientOptions remote() {
        String token = token();
        if (addresses == null || authority == null || token == null) {
            throw new IllegalArgumentException("--connect also needs --authority, and --token-file or VATLINE_TOKEN");
        }
        List<Address> parsed = Arrays.stream(addresses.strip().split("[,\\s]+", 0))
                .map(Address::parse)
                .toList();
        return ClientOptions.of(parsed, authority, token).inRegion(region);
    }

    private @Nullable String token() {
        return tokenFile == null ? System.getenv("VATLINE_TOKEN") : readToken(tokenFile);
    }

    /** Refuses a file that is open to every user, or holds no token. */
    public static String readToken(Path tokenFile) {
        String token;
        try {
            token = new String(Files.readAllBytes(tokenFile), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        PrivateFiles.requirePrivate(tokenFile);
        if (!token.matches("\uFEFF?\\s*[!-~]+\\s*")) {
            throw new IllegalArgumentException(tokenFile
                    + " does not hold a token: it must have the one line that 'vatline token' wrote, as UTF-8");
        }
        return token;
    }
}
