package dev.vatline.cluster;

import dev.vatline.node.access.Tokens;
import dev.vatline.platform.Address;
import dev.vatline.platform.Io;
import dev.vatline.platform.PrivateFiles;
import dev.vatline.platform.inject.ConditionsFile;
import dev.vatline.platform.inject.Party;
import dev.vatline.platform.tls.Authority;
import dev.vatline.platform.tls.Tls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * A local cluster's folder. It is all that there is to know about the cluster, so any process can take it up.
 *
 * <pre>
 * shape  conditions  java.options  authority.pem  authority.key  token  origin  unfounded  ports/PORT
 * nodes/NAME/{node.toml, web, NAME.pem, NAME.key, pid, node.log, data/}
 * </pre>
 */
record ClusterFiles(Path folder) {
    private static final String FORMAT = "vatline local cluster 1\n";
    /** A local cluster's token is on the same disk as its nodes' keys, so trusted code gives its holder nothing new. */
    private static final String ALLOW_TRUSTED = "allow_trusted = true";

    /** A backup that is restored here is a trial, and must not repeat what the real cluster does outside. */
    private static final String HOLD_POSTS = "hold_posts = true";

    /** Ends the line in which earlier releases listed the class path's jars. */
    private static final String PROGRAMS_MARK =
            " # Each `vatline cluster up` sets this line, unless this comment is gone.";

    ClusterFiles {
        folder = folder.toAbsolutePath().normalize();
    }

    Path conditions() {
        return folder.resolve("conditions");
    }

    Path authority() {
        return folder.resolve("authority.pem");
    }

    Path tokenFile() {
        return folder.resolve("token");
    }

    /** The setting that names the backup that it was founded from, if it was. */
    Path origin() {
        return folder.resolve("origin");
    }

    /** It is there from when the folder is set up until the cluster has been founded. */
    Path unfounded() {
        return folder.resolve("unfounded");
    }

    Path node(String name) {
        return folder.resolve("nodes").resolve(name);
    }

    Path config(String name) {
        return node(name).resolve("node.toml");
    }

    Tls keyOf(String name) {
        return Tls.forNode(
                authority(), node(name).resolve(name + ".pem"), node(name).resolve(name + ".key"));
    }

    /** The shape is written last, so a folder that has it is complete. */
    boolean exist() {
        return Files.exists(folder.resolve("shape"));
    }

    ClusterPlan shape() {
        String text = read("shape");
        if (!text.startsWith(FORMAT)) {
            throw new IllegalStateException(folder + " is from another version of Vatline");
        }
        return ClusterPlan.parse(text.substring(FORMAT.length()));
    }

    String token() {
        return read("token");
    }

    Address webAddress(String name) {
        return Address.parse(read("nodes/" + name + "/web"));
    }

    void found(ClusterPlan plan, Map<Address, Party> nodes) throws IOException {
        Path unfinished = folder.resolve("unfinished");
        if (Files.exists(unfinished)) {
            Folders.delete(folder);
        }
        PrivateFiles.createFolder(folder);
        if (Folders.walk(folder).size() > 1) {
            throw new IllegalStateException(folder + " is not empty, and holds no cluster");
        }
        Files.createFile(unfinished);
        Instant now = Instant.now();
        Authority authority = Authority.create(folder, now);
        for (Party node : nodes.values()) {
            authority.issue(node.name(), List.of("localhost", Ports.HOST), node(node.name()), now);
        }
        PrivateFiles.create(tokenFile(), Tokens.generate(new SecureRandom()) + "\n");
        configure(plan, nodes);
        Files.createFile(unfounded());
        Files.writeString(unfinished, FORMAT + plan.shapeLine() + "\n");
        Files.move(unfinished, folder.resolve("shape"));
    }

    /** Writes all that may differ from one start of the cluster to the next. */
    void configure(ClusterPlan plan, Map<Address, Party> nodes) throws IOException {
        String founding = founding(plan, nodes);
        for (Address address : nodes.keySet()) {
            reserve(address);
        }
        for (Party node : nodes.values()) {
            reserveWebPort(node.name());
            Path config = config(node.name());
            if (Files.exists(config)) {
                editLines(config, line -> line.endsWith(PROGRAMS_MARK) ? ALLOW_TRUSTED : line);
            } else {
                Files.writeString(config, own(node.name()) + plan.settings() + "\n" + founding);
            }
        }
        Files.write(
                folder.resolve("java.options"),
                NodeJvm.options(plan).stream().map(ClusterFiles::quoted).toList());
        write(new ConditionsFile(nodes, plan.conditions(), RealLoss.isAvailable()));
    }

    /** Sets up a node that joins later, with a copy of a founder's configuration. */
    void addNode(Party node, Address address, String founder) {
        Authority.open(folder).issue(node.name(), List.of("localhost", Ports.HOST), node(node.name()), Instant.now());
        Io.run(folder, "write in", () -> {
            reserve(address);
            reserveWebPort(node.name());
            String copy = Files.readString(config(founder))
                    .replaceFirst(
                            "name = .*",
                            "name = \"%s\"\nregion = \"%s\"\nlisten = \"%s\""
                                    .formatted(node.name(), node.region(), address))
                    .replace('"' + founder + '.', '"' + node.name() + '.')
                    .replace(
                            webAddress(founder).toString(),
                            webAddress(node.name()).toString());
            Files.writeString(config(node.name()), copy);
        });
        ConditionsFile old = ConditionsFile.read(conditions());
        Map<Address, Party> nodes = new LinkedHashMap<>(old.nodes());
        nodes.put(address, node);
        write(new ConditionsFile(nodes, old.conditions(), old.realLoss()));
    }

    void releasePosts(String name) {
        Io.run(config(name), "write", () -> editLines(config(name), line -> line.startsWith(HOLD_POSTS) ? "" : line));
    }

    void write(ConditionsFile file) {
        try {
            if (file.realLoss()) {
                file.write(RealLoss.farLinkConditions());
            }
            file.write(conditions());
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot write " + conditions() + ": " + failure, failure);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    private void reserveWebPort(String name) throws IOException {
        Path web = node(name).resolve("web");
        if (!Files.exists(web)) {
            Files.writeString(web, Ports.free(1).getFirst() + "\n");
        }
        reserve(webAddress(name));
    }

    private void reserve(Address address) throws IOException {
        Ports.reserve(address, folder.resolve("ports"));
    }

    /** The rest of the file is its user's to edit. */
    private static void editLines(Path config, UnaryOperator<String> edit) throws IOException {
        Files.write(config, Files.readAllLines(config).stream().map(edit).toList());
    }

    private String own(String name) {
        return """
                name = "%1$s"
                data = "data"
                conditions = "../../conditions"
                %2$s

                [tls]
                authority = "../../authority.pem"
                certificate = "%1$s.pem"
                key = "%1$s.key"

                [web]
                listen = "%3$s"

                """.formatted(name, ALLOW_TRUSTED + (Files.exists(origin()) ? "\n" + HOLD_POSTS : ""), webAddress(name));
    }

    private String founding(ClusterPlan plan, Map<Address, Party> nodes) {
        String members = nodes.entrySet().stream()
                .map(node -> "  { name = \"%s\", region = \"%s\", %saddress = \"%s\" },"
                        .formatted(
                                node.getValue().name(),
                                node.getValue().region(),
                                zoneSetting(plan.zoneOf(node.getValue())),
                                node.getKey()))
                .collect(Collectors.joining("\n"));
        return """
                [cluster]
                name = "local"
                replicas = %s
                %splacement = "%s"
                kernels_per_node = %s
                %snodes = [
                %s
                ]
                """.formatted(
                        plan.replicas(),
                        plan.replicas() == 1 ? "development = true\n" : "",
                        plan.isSpread() ? "spread" : "region",
                        plan.kernelsPerNode(),
                        Files.exists(origin()) ? read("origin") + "\n" : "",
                        members);
    }

    private static String zoneSetting(String zone) {
        return zone.isEmpty() ? "" : "zone = " + quoted(zone) + ", ";
    }

    /** TOML and Java's argument files quote in the same way. */
    private static String quoted(String text) {
        return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n") + '"';
    }

    private String read(String name) {
        return Io.call(
                folder.resolve(name),
                "read",
                () -> Files.readString(folder.resolve(name)).strip());
    }
}
