package dev.vatline.audit.cluster;

import static java.util.stream.Collectors.joining;

import dev.vatline.client.ClientOptions;
import dev.vatline.platform.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A local cluster of the audit's own, run only through the launcher. */
public final class Cluster {
    /** The number under which the status lists the map, after all that kernels can have. */
    private static final int MAP_GROUP = 32_768;

    public final Launcher launcher;

    private final Path checkout;
    private final Path folder;
    private final List<Node> everyNode = new CopyOnWriteArrayList<>();
    private final List<Node> members = new CopyOnWriteArrayList<>();
    private final List<Newcomer> newcomers = new CopyOnWriteArrayList<>();
    private volatile List<Integer> kernels = List.of();
    private boolean isStopped;

    public Cluster(Path checkout, Path founder, Path folder) {
        this.checkout = checkout;
        this.folder = folder;
        launcher = new Launcher(founder.resolve("vatline"), folder);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(false)));
    }

    /** Takes the options of {@code cluster up}, and what to add to each node's configuration. */
    public void start(String shape, String settings) {
        up(shape);
        control("stop " + String.join(" ", regions()));
        members.forEach(node -> Disk.write(node.configuration(), Disk.read(node.configuration()) + "\n" + settings));
        control("restart " + String.join(" ", regions()));
        awaitWhole();
    }

    /** Founds another cluster from a backup, in a folder beside it. */
    public Cluster restore(Path backup) {
        Cluster restored = new Cluster(checkout, checkout, Path.of(backup + "-restored"));
        restored.launcher.run("restore", backup);
        restored.up("");
        restored.awaitWhole();
        return restored;
    }

    /** Builds a made-up later release, with the options of {@code testing/audit/next-release/build}. */
    public Launcher buildRelease(String name, String... options) {
        Path home = folder.resolve("releases").resolve(name);
        ProcessBuilder build = new ProcessBuilder(
                checkout.resolve("testing/audit/next-release/build").toString(),
                runningJars().toString(),
                home.toString());
        build.command().addAll(List.of(options));
        build.environment().put("JAVA_HOME", System.getProperty("java.home"));
        Launcher.succeed(build.redirectErrorStream(true));
        return releaseIn(home);
    }

    public Launcher thisRelease() {
        return releaseIn(checkout);
    }

    public Launcher releaseIn(Path home) {
        return launcher.at(home.resolve("vatline"));
    }

    /** Runs {@code vatline cluster} with these words. */
    public void control(String words) {
        launcher.run((Object[]) ("cluster " + words).strip().split(" ", -1));
    }

    /** Waits until nothing is wrong, and throws if that does not come. */
    public void awaitWhole() {
        launcher.run("status", "--wait", Waiting.PATIENCE.toSeconds());
    }

    /** The status, whatever is wrong. It has no fields if the cluster cannot be reached. */
    public JsonNode status() {
        return launcher.json("status", "--json");
    }

    /** The nodes that hold the map's replicas. */
    public List<String> keepers() {
        return status().required("nodes")
                .valueStream()
                .filter(node -> node.findValues("group").stream().anyMatch(group -> group.asInt() == MAP_GROUP))
                .map(node -> node.required("name").asString())
                .toList();
    }

    public int kernels() {
        return kernels.size();
    }

    public int anyKernel(Random random) {
        List<Integer> numbers = kernels;
        return numbers.get(random.nextInt(numbers.size()));
    }

    /** The status of each kernel that has not been abandoned. */
    public Stream<JsonNode> liveKernels() {
        return status().path("kernels")
                .valueStream()
                .filter(kernel -> !kernel.required("replicas").isEmpty());
    }

    /** Lets trials use the kernels that have been added. */
    public void countKernels() {
        kernels = liveKernels().map(kernel -> kernel.required("kernel").asInt()).toList();
    }

    public List<Node> members() {
        return List.copyOf(members);
    }

    /** Those that have left too. */
    public List<Node> everyNode() {
        return List.copyOf(everyNode);
    }

    public Node node(String name) {
        return everyNode.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    public List<String> regions() {
        return members.stream().map(Node::region).distinct().toList();
    }

    /** Gives a new node its certificate and configuration. The cluster is not told of it. */
    public Newcomer prepare(String name, String region) {
        Newcomer newcomer = new Newcomer(this, name, region);
        newcomers.add(newcomer);
        return newcomer;
    }

    /** Gives a node's address to later clients and commands. */
    public void join(Node node) {
        everyNode.add(node);
        members.add(node);
        pointCommands();
    }

    public void leave(String name) {
        members.remove(node(name));
        pointCommands();
    }

    /** For a client that crosses the same delays and partitions as the nodes of its region. */
    public ClientOptions clientOptions(String region) {
        List<Address> addresses =
                members.stream().map(node -> Address.parse(node.address())).toList();
        return ClientOptions.of(addresses, authority(), adminToken())
                .inRegion(region)
                .withConditions(folder.resolve("cluster/conditions"))
                .withPatience(Waiting.PATIENCE);
    }

    public Web newWeb() {
        return new Web(authority(), checkout.resolve("testing/audit/js/caller.js"));
    }

    private String adminToken() {
        return Disk.read(folder.resolve("cluster/token")).strip();
    }

    /** Returns the secret of a token that cannot administer. */
    public String createToken(String name, String holder, String names) {
        launcher.run("token", "create", name, tokenFile(name), "--holder", holder, "--names", names);
        return Disk.read(tokenFile(name)).strip();
    }

    public Path tokenFile(String name) {
        return folder.resolve(name + ".token");
    }

    public Path folder() {
        return folder;
    }

    /** Ends every node, and deletes the logs and data if so told. */
    public synchronized void stop(boolean delete) {
        if (isStopped) {
            return;
        }
        isStopped = true;
        newcomers.forEach(Newcomer::kill);
        control(delete ? "down --delete" : "down");
        if (delete) {
            Disk.delete(folder.resolve("newcomers"));
            Disk.delete(folder.resolve("releases"));
        }
    }

    public Path authority() {
        return folder.resolve("cluster/authority.pem");
    }

    private void up(String shape) {
        control("up " + shape);
        launcher.set("VATLINE_AUTHORITY", authority());
        launcher.set("VATLINE_TOKEN", adminToken());
        for (JsonNode node : launcher.json("cluster", "status", "--json").required("nodes")) {
            String name = node.required("name").asString();
            join(new Node(
                    name,
                    node.required("region").asString(),
                    node.required("address").asString(),
                    node.required("web").asString(),
                    folder.resolve("cluster/nodes").resolve(name)));
        }
        countKernels();
    }

    private Path runningJars() {
        return Pattern.compile("-Djava.library.path=([^\"]+)")
                .matcher(Disk.read(folder.resolve("cluster/java.options")))
                .results()
                .map(found -> Path.of(found.group(1)))
                .findFirst()
                .orElseThrow();
    }

    private void pointCommands() {
        launcher.set("VATLINE_CONNECT", members.stream().map(Node::address).collect(joining(",")));
    }
}
