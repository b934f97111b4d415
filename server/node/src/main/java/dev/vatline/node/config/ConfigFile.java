package dev.vatline.node.config;

import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Settings;
import dev.vatline.node.Tuning;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.metadata.ClusterId;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.Founding.Founder;
import dev.vatline.node.metadata.Labels;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.Origin;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.Address;
import dev.vatline.platform.FileHandles;
import dev.vatline.platform.PrivateFiles;
import dev.vatline.platform.wire.ClusterMap.Member;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tomlj.Toml;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseResult;

/** Reads a node's TOML file. */
public final class ConfigFile {
    /** A batch that waits much longer would count as late. */
    private static final long LONGEST_SYNC_GAP_MILLIS = 20;

    private static final int MAX_BYTES = 4 << 20;
    /** An idle WebSocket takes 16 KiB. The port resets connections once they have half of the handles, so it keeps some for those that it refuses. */
    private static final int USUAL_WEB_CONNECTIONS = Math.clamp(
            Math.min(
                    Runtime.getRuntime().maxMemory() / (48 << 10),
                    FileHandles.LIMIT / 2 - Math.min(FileHandles.LIMIT / 8, 1024)),
            1,
            Integer.MAX_VALUE);

    private static final int MAX_THREADS = 256;
    private static final int CORES_FOR_FOLLOWERS = 4;

    private ConfigFile() {}

    /** Throws {@link ConfigException} at the first mistake. */
    public static NodeConfig read(Path file) {
        Section top = new Section(
                file,
                "",
                0,
                parse(file),
                "name",
                "data",
                "listen",
                "region",
                "threads",
                "separate_followers",
                "programs",
                "allow_trusted",
                "hold_posts",
                "conditions",
                "tls",
                "web",
                "tracing",
                "cluster",
                "limits",
                "tuning");
        if (top.hasItems("programs")) {
            throw top.mistake(
                    "programs",
                    "is gone: put allow_trusted = true in its place, start the nodes, and run `vatline deploy --trusted --adopt JAR`");
        }
        String name = top.label("name");
        ClusterMetadata founding = founding(top);
        Member founder = founding.map().named(name);
        if (founder == null && !(top.has("listen") && top.has("region"))) {
            throw top.mistake(
                    "name",
                    "is not among cluster.nodes. If this node joins a running cluster, set listen and region too");
        }
        String region = founder == null || top.has("region") ? top.label("region") : founder.region();
        if (founder != null && !region.equals(founder.region())) {
            throw top.mistake("region", "differs from " + founder.region() + ", which cluster.nodes gives this node");
        }
        int cores = Runtime.getRuntime().availableProcessors();
        int kernels = cluster(top).has("kernels_per_node")
                ? founding.layout().kernelsPerNode()
                : Layout.kernelsFor(
                        cores,
                        Runtime.getRuntime().maxMemory(),
                        founding.map().nodes().size(),
                        founding.layout().spansRegions() && !hasEarlierKernels(cluster(top)));
        Section tls = top.section("tls", "authority", "certificate", "key");
        Address listen = founder == null || top.has("listen") ? top.address("listen") : founder.address();
        return new NodeConfig(
                name,
                region,
                listen,
                top.path("data"),
                top.number("threads", Math.min(cores, kernels), 1, MAX_THREADS),
                // Takes 2 to 4 ms off a busy hop, for up to a third more processor time. Off on small machines, which
                // have no such time to spare. Turn it on after a change to `spread`. See
                // journal/design/loops-for-followers.md.
                top.flag("separate_followers", founding.layout().spansRegions() && cores >= CORES_FOR_FOLLOWERS),
                // Lets `deploy --trusted` run code that the isolation checks refuse. It gains no speed. Off, since any
                // administrator could then read this node's keys and files. Turn it on only for your own code that
                // cannot pass those checks. See journal/design/trusted-programs.md.
                top.flag("allow_trusted", false),
                // Keeps a copy of a cluster from repeating its calls to the outside. Off, since no HTTP service is then
                // served. Turn it on to try a backup, as a local restore does. See journal/design/trial-restores.md.
                top.has("hold_posts") ? Optional.of(top.flag("hold_posts", false)) : Optional.empty(),
                // Injects delay, loss and partitions, so that one machine can stand in for regions: 80 ms measured
                // 80.13. Off, since it only harms real traffic. Turn it on for tests. See
                // journal/design/injected-faults.md.
                top.has("conditions") ? top.path("conditions") : null,
                new NodeConfig.TlsFiles(
                        tls.readableFile("authority"), tls.readableFile("certificate"), tls.readableFile("key")),
                top.has("web") ? web(top, tls, listen) : null,
                tracing(top, file),
                founding,
                id(cluster(top), founding),
                oldDigest(cluster(top)),
                origin(cluster(top)),
                isDevelopment(cluster(top)),
                tuning(top).withKernels(kernels),
                tuningSection(top).millis("collect_cycles", Duration.ofHours(1).toMillis(), 1000));
    }

    /** Kernels are never merged, so such a cluster's nodes keep the threads and the limits for the larger number. */
    private static boolean hasEarlierKernels(Section cluster) {
        return cluster.has("admin_token_sha256") || cluster.has("restored");
    }

    private static TomlParseResult parse(Path file) {
        TomlParseResult result;
        try {
            if (Files.size(file) > MAX_BYTES) {
                throw new ConfigException(file + " is too large for a configuration: the limit is 4 MiB");
            }
            String text = Files.readString(file);
            result = Toml.parse(text.startsWith("\uFEFF") ? text.substring(1) : text);
        } catch (NoSuchFileException e) {
            throw new ConfigException(file + " does not exist");
        } catch (CharacterCodingException e) {
            throw new ConfigException(file + " is not UTF-8 text, which TOML must be: save it again as UTF-8");
        } catch (IOException e) {
            throw new ConfigException(file + " cannot be read: " + e);
        }
        if (result.hasErrors()) {
            TomlParseError error = result.errors().getFirst();
            throw new ConfigException("%s:%d: this is not valid TOML: %s"
                    .formatted(file, error.position().line(), Labels.printable(String.valueOf(error.getMessage()))));
        }
        return result;
    }

    private static NodeConfig.Web web(Section top, Section tls, Address taken) {
        Section web =
                top.section("web", "listen", "tls", "certificate", "key", "threads", "max_connections", "idle_timeout");
        Address listen = web.address("listen");
        if (listen.equals(taken)) {
            throw web.mistake("listen", "is where this node listens for its peers: the web port needs another");
        }
        boolean isSecure = web.flag("tls", true);
        Section files = web.has("certificate") || web.has("key") ? web : tls;
        if (!isSecure && files == web) {
            throw web.mistake("tls", "is false, so web.certificate and web.key would not be used");
        }
        return new NodeConfig.Web(
                listen,
                isSecure ? new NodeConfig.Identity(files.readableFile("certificate"), files.readableFile("key")) : null,
                web.number("threads", Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4), 1, MAX_THREADS),
                web.number("max_connections", USUAL_WEB_CONNECTIONS, 1, Integer.MAX_VALUE),
                web.millis("idle_timeout", 75_000, 1000));
    }

    private static NodeConfig.Tracing tracing(Section top, Path file) {
        Section tracing = top.section("tracing", "one_in", "collector", "authorization");
        String authorization = tracing.has("authorization") ? tracing.text("authorization") : null;
        if (authorization != null && !authorization.matches("[ -~]+")) {
            throw tracing.mistake("authorization", "must be one line of ASCII, such as \"Bearer TOKEN\"");
        }
        if (authorization != null) {
            PrivateFiles.requirePrivate(file);
        }
        return new NodeConfig.Tracing(
                // Sampling shows where untraced requests spend their time, and a collector keeps the spans. That gain
                // was not measured. Both are off, since a span costs about 7 µs, up to 1.5% of a core for each loop,
                // and only the operator knows a collector. Turn them on to explain slow chains. See
                // journal/design/monitoring.md.
                tracing.number("one_in", 0, 0, Integer.MAX_VALUE),
                tracing.has("collector") ? collector(tracing) : null,
                authorization);
    }

    private static URI collector(Section tracing) {
        String expected = "must be a URL such as http://localhost:4318, with no user or password in it";
        URI url;
        try {
            url = new URI(tracing.text("collector"));
        } catch (URISyntaxException e) {
            throw tracing.mistake("collector", expected);
        }
        if (url.getHost() == null
                || url.getUserInfo() != null
                || url.getPort() > 65_535
                || !String.valueOf(url.getScheme()).matches("(?i)https?")) {
            throw tracing.mistake("collector", expected);
        }
        return url.getPath().length() > 1 ? url : url.resolve("/v1/traces");
    }

    private static Section cluster(Section top) {
        return top.section(
                "cluster",
                "name",
                "replicas",
                "development",
                "placement",
                "kernels_per_node",
                "id",
                "admin_token_sha256",
                "restored",
                "nodes");
    }

    // Allows one replica, so that one machine can be a cluster. Off, since a lost or old disk then loses confirmed
    // calls.
    // Turn it on for data that you can do without. See journal/design/counts-of-replicas.md.
    private static boolean isDevelopment(Section cluster) {
        return cluster.flag("development", false);
    }

    private static @Nullable String oldDigest(Section cluster) {
        if (!cluster.has("admin_token_sha256")) {
            return null;
        }
        String digest = cluster.text("admin_token_sha256").strip().toLowerCase(Locale.ROOT);
        if (!Tokens.isDigest(digest)) {
            throw cluster.mistake(
                    "admin_token_sha256",
                    "must be the 64 hexadecimal digits that the cluster was founded with. A new cluster needs none");
        }
        return digest;
    }

    private static OptionalLong id(Section cluster, ClusterMetadata founding) {
        if (!cluster.has("id")) {
            return cluster.has("admin_token_sha256") ? OptionalLong.of(founding.fingerprint()) : OptionalLong.empty();
        }
        String text = cluster.text("id").strip();
        long id = text.matches("\\p{XDigit}{16}") ? HexFormat.fromHexDigitsToLong(text) : 0;
        if (!ClusterId.isWhole(id)) {
            throw cluster.mistake("id", "must be the 16 hexadecimal digits that `vatline init` printed");
        }
        if (!ClusterId.mayBecome(founding.fingerprint(), id)) {
            throw cluster.mistake("id", "is of a cluster that was founded with other [cluster] settings than these");
        }
        return OptionalLong.of(id);
    }

    private static @Nullable Origin origin(Section cluster) {
        Origin origin = cluster.has("restored") ? Origin.parse(cluster.text("restored")) : null;
        if (cluster.has("restored") && origin == null) {
            throw cluster.mistake("restored", "must be exactly what `vatline restore --check` prints for the backup");
        }
        return origin;
    }

    private static ClusterMetadata founding(Section top) {
        Section cluster = cluster(top);
        String name = cluster.label("name");
        Layout layout = new Layout(
                // Six outlive any two machines with no operator. Three are the default, since six take twice the disk
                // and more
                // processor time. Choose six for a cluster that holds money. See journal/design/six-replicas.md.
                cluster.number("replicas", 3, 1, 6),
                // With "spread", a destroyed region loses no confirmed call. It is off unless named, since it needs
                // three regions and 20 to 40% more processor time, and saved() then takes a round trip between regions.
                // Turn it on if no call may be lost with a region. See journal/design/regions.md and
                // journal/design/changing-placement.md.
                cluster.choice("placement", Placement.CHOICES),
                cluster.number("kernels_per_node", 1, 1, Layout.MAX_KERNELS_PER_NODE));
        if (!Layout.COUNTS.contains(layout.replicas())) {
            throw cluster.mistake(
                    "replicas",
                    "must be 1, 3 or 6: two replicas stop when either does, and four or five are no safer than three after a power cut");
        }
        String digest = oldDigest(cluster);
        if (isDevelopment(cluster) && layout.replicas() > 1) {
            throw cluster.mistake("development", "is only for a cluster with replicas = 1");
        }
        if (!isDevelopment(cluster) && layout.replicas() == 1 && digest == null) {
            throw cluster.mistake(
                    "replicas",
                    "is 1, so a lost or old disk would lose confirmed calls. Use 3, or add development = true for a cluster that"
                            + " will never gain a node. A cluster that 0.5.0 or earlier founded keeps its admin_token_sha256 instead");
        }
        Origin origin = origin(cluster);
        List<Founder> founders = founders(cluster);
        if (!cluster.has("placement")
                && founders.stream().map(Founder::region).distinct().count() > 1) {
            throw cluster.mistake(
                    "placement",
                    ("must be given, since the nodes are in several regions. With \"region\", %s. With \"spread\", %s."
                                    + " It needs three regions. A cluster that has already run without this setting has"
                                    + " \"region\": add that line, and use `vatline placement` to change it")
                            .formatted(Placement.REGION.terms(), Placement.SPREAD.terms()));
        }
        try {
            return Founding.withoutToken(name, layout, digest, founders, origin);
        } catch (IllegalArgumentException e) {
            throw cluster.mistake("nodes", "cannot hold this cluster: " + e.getMessage());
        }
    }

    private static List<Founder> founders(Section cluster) {
        List<Founder> founders = new ArrayList<>();
        Set<Object> taken = new HashSet<>();
        // Such a cluster has run with its addresses as they are, and can never change its list.
        boolean isOfEarlierRelease = cluster.has("admin_token_sha256");
        for (Section node : cluster.sections("nodes", "name", "region", "zone", "address")) {
            Founder founder = new Founder(
                    node.label("name"),
                    node.label("region"),
                    node.has("zone") ? node.label("zone") : "",
                    node.address("address", isOfEarlierRelease ? Address::ofSaved : Address::parse));
            if (founder.address().isWildcard() && !isOfEarlierRelease) {
                throw node.mistake("address", "must be one that other machines can reach. Put this one in listen");
            }
            if (!taken.add(founder.name())) {
                throw node.mistake("name", "is that of an earlier node");
            }
            if (!taken.add(founder.address())) {
                throw node.mistake("address", "is that of an earlier node");
            }
            founders.add(founder);
        }
        return founders;
    }

    private static Caps caps(Section top) {
        Section limits = top.section("limits", "soft", "hard", "link", "slowest_per_second", "client_references");
        Caps usual = Caps.DEFAULT;
        long softBytes = limits.bytes("soft", usual.softBytes());
        long hardBytes = limits.bytes("hard", usual.hardBytes());
        if (hardBytes < softBytes) {
            throw limits.has("hard")
                    ? limits.mistake("hard", "must not be below limits.soft")
                    : limits.mistake("soft", "must not be above limits.hard");
        }
        return new Caps(
                softBytes,
                hardBytes,
                limits.bytes("link", usual.linkBytes()),
                limits.bytes("slowest_per_second", usual.slowestBytesPerSecond()),
                limits.number("client_references", Math.toIntExact(usual.clientReferences()), 1, Integer.MAX_VALUE));
    }

    private static Section tuningSection(Section top) {
        return top.section(
                "tuning",
                "balance",
                "collect_cycles",
                "dead_after",
                "check_in",
                "warm_nodes",
                "second_copies",
                "run_ahead",
                "sync_gap",
                "other_regions_confirm_time",
                "max_clients",
                "cached_rows",
                "session_lifetime",
                "lasting_session_lifetime",
                "idempotency_lifetime");
    }

    private static Tuning tuning(Section top) {
        Section section = tuningSection(top);
        Tuning usual = Tuning.DEFAULT;
        Settings kernel = usual.kernel();
        return new Tuning(
                        new Settings(
                                section.number("cached_rows", kernel.cachedRows(), 100, Integer.MAX_VALUE),
                                kernel.lazyMillis(),
                                kernel.resendMillis(),
                                section.millis("session_lifetime", kernel.sessionMillis(), 1000),
                                section.millis("lasting_session_lifetime", kernel.lastingSessionMillis(), 1000),
                                section.millis("idempotency_lifetime", kernel.idempotencyMillis(), 1000),
                                caps(top),
                                kernel.convoyMessages(),
                                kernel.blobBytes(),
                                kernel.chunkBytes()),
                        section.millis("check_in", usual.checkInMillis(), 100),
                        section.millis("dead_after", usual.deadAfterMillis(), 1000),
                        section.number("warm_nodes", usual.peers().warmNodes(), 0, Integer.MAX_VALUE),
                        section.flag("second_copies", usual.peers().secondCopies()),
                        section.number("max_clients", usual.maxClients(), 1, Integer.MAX_VALUE))
                .withBalancing(section.flag("balance", usual.balances()))
                // Keeps now() and timers right though a whole region is suspended and sees no sign of it. Off, since a
                // turn that uses time then waits a round trip between regions, and stops while its region is cut off.
                // Turn it on if a region's machines can be suspended together. See
                // journal/design/clocks-of-a-region.md.
                .withOtherRegionsConfirmingTime(
                        section.flag("other_regions_confirm_time", usual.otherRegionsConfirmTime()))
                .withSyncGapMillis(
                        section.millis("sync_gap", usual.peers().syncGapMillis(), 0, LONGEST_SYNC_GAP_MILLIS))
                .withRunningAhead(section.flag("run_ahead", usual.peers().runsAhead()));
    }
}
