package dev.vatline.cluster;

import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.Placement;
import dev.vatline.node.metadata.Zones;
import dev.vatline.platform.Address;
import dev.vatline.platform.inject.Conditions;
import dev.vatline.platform.inject.Party;
import dev.vatline.platform.inject.Rule;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link LocalCluster} is to be: {@code ClusterPlan.of(9).conditions(Conditions.NONE.withDelayMillis(40))}.
 *
 * <p>Nodes are named {@code eu-1}, {@code eu-2} and so on, and numbered region by region. Kernel {@code k} is led by
 * node {@code k / kernelsPerNode}.
 */
public final class ClusterPlan {
    public static final int MOST_NODES = 1000;
    public static final List<String> USUAL_REGIONS = List.of("eu", "us", "asia");
    private static final Set<String> RESERVED_WORDS = Set.of(Rule.ANYONE, Rule.ELSEWHERE, "client");
    private static final int LEAST_HEAP_MEBIBYTES = 64;

    private final int nodes;
    private @Nullable List<String> regions;
    private int zones;
    private int replicas;
    private boolean spread;
    private int kernelsPerNode = 1;
    private int heapMebibytes = 512;
    private String settings = "";
    private Conditions conditions = Conditions.NONE;

    private List<String> javaOptions = List.of();

    private ClusterPlan(int nodes) {
        this.nodes = nodes;
        this.replicas = nodes < 3 ? 1 : 3;
    }

    /** By default: three replicas if there are three nodes, in as many of the three usual regions as they can fill. */
    public static ClusterPlan of(int nodes) {
        require(nodes >= 1 && nodes <= MOST_NODES, "a local cluster has 1 to " + MOST_NODES + " nodes, not " + nodes);
        return new ClusterPlan(nodes);
    }

    public ClusterPlan regions(List<String> names) {
        for (String name : names) {
            require(
                    name.matches("[a-z][a-z0-9-]{0,30}") && !RESERVED_WORDS.contains(name),
                    "\"" + name + "\" cannot name a region: use lower-case letters, digits and dashes,"
                            + " and not any, elsewhere or client");
        }
        require(!names.isEmpty() && Set.copyOf(names).size() == names.size(), "name each region once");
        regions = List.copyOf(names);
        return this;
    }

    /** The usual regions first, and then {@code r4}, {@code r5} and so on. */
    public ClusterPlan regions(int count) {
        require(count >= 1, "a cluster needs at least one region");
        return regions(IntStream.range(0, count)
                .mapToObj(index -> index < USUAL_REGIONS.size() ? USUAL_REGIONS.get(index) : "r" + (index + 1))
                .toList());
    }

    /** Deals each region's nodes in turn to this many zones, named {@code a}, {@code b} and so on. There are none unless set. */
    public ClusterPlan zones(int count) {
        require(
                count >= 0 && count <= Zones.MOST_LETTERED,
                "a local region has 0 to " + Zones.MOST_LETTERED + " zones, not " + count);
        zones = count;
        return this;
    }

    public ClusterPlan replicas(int count) {
        require(Layout.COUNTS.contains(count), "a kernel has 1, 3 or 6 replicas, not " + count);
        replicas = count;
        return this;
    }

    /** Puts a kernel's replicas in different regions. */
    public ClusterPlan spread(boolean acrossRegions) {
        spread = acrossRegions;
        return this;
    }

    /** Has spread kernels run ahead. See {@link #tune}. */
    public ClusterPlan runningAhead(boolean isOn) {
        require(spread || !isOn, "only kernels that are spread can run ahead");
        return isOn ? tune("run_ahead = true") : this;
    }

    /** Adds a line to the table {@code [tuning]}, which must be the last of any {@link #settings}. */
    public ClusterPlan tune(String line) {
        return settings((settings.isEmpty() ? "[tuning]\n" : settings) + line + "\n");
    }

    public ClusterPlan kernelsPerNode(int count) {
        require(count >= 1 && count <= 64, "a node leads 1 to 64 kernels, not " + count);
        kernelsPerNode = count;
        return this;
    }

    /** Each node's largest heap; 512 unless set. */
    public ClusterPlan heapMebibytes(int size) {
        require(size >= LEAST_HEAP_MEBIBYTES, "a node needs a heap of at least " + LEAST_HEAP_MEBIBYTES + " MiB");
        heapMebibytes = size;
        return this;
    }

    public ClusterPlan conditions(Conditions first) {
        conditions = first;
        return this;
    }

    /** More tables of TOML for a new cluster's configuration files, such as {@code [tracing]}. */
    public ClusterPlan settings(String toml) {
        settings = toml;
        return this;
    }

    /** For each node's JVM. They come after the usual ones, and so override them. */
    public ClusterPlan javaOptions(List<String> options) {
        javaOptions = List.copyOf(options);
        return this;
    }

    public int nodes() {
        return nodes;
    }

    public List<String> regions() {
        if (regions != null) {
            return regions;
        }
        return USUAL_REGIONS.subList(0, Math.clamp(nodes / nodesPerRegion(), 1, USUAL_REGIONS.size()));
    }

    public int replicas() {
        return replicas;
    }

    public boolean isSpread() {
        return spread;
    }

    public int kernelsPerNode() {
        return kernelsPerNode;
    }

    public int heapMebibytes() {
        return heapMebibytes;
    }

    public Conditions conditions() {
        return conditions;
    }

    public String settings() {
        return settings;
    }

    public List<String> javaOptions() {
        return javaOptions;
    }

    /** In words, all that is fixed when a cluster is founded. */
    public String describe() {
        return "%s in %s, with %s and %s a node"
                .formatted(
                        counted(nodes, "node"),
                        String.join(", ", regions()) + (zones == 0 ? "" : " (" + counted(zones, "zone") + " a region)"),
                        counted(replicas, "replica") + (spread ? " across regions" : ""),
                        counted(kernelsPerNode, "kernel"));
    }

    /** Refuses a plan whose parts do not fit together, or that does not fit on this machine, and says what would. */
    public void check() {
        List<String> names = regions();
        int needed = names.size() * nodesPerRegion();
        require(
                nodes >= needed,
                "%s in %s need at least %d nodes: add nodes, or use fewer regions or one replica"
                        .formatted(counted(replicas, "replica"), counted(names.size(), "region"), needed));
        int regions = Math.min(replicas, Placement.SPREAD_REGIONS);
        require(!spread || names.size() >= regions, "replicas that are spread need " + regions + " regions");
        Room.here().check(this);
    }

    /** The shape as one line, which {@link #parse} reads. */
    String shapeLine() {
        return nodes + " " + String.join(",", regions()) + " " + replicas + " " + spread + " " + kernelsPerNode
                + (zones == 0 ? "" : " " + zones);
    }

    static ClusterPlan parse(String shapeLine) {
        String[] words = shapeLine.split(" ", -1);
        require(words.length == 5 || words.length == 6, "\"" + shapeLine + "\" is not a cluster's shape");
        return of(Integer.parseInt(words[0]))
                .regions(List.of(words[1].split(",", -1)))
                .zones(words.length == 6 ? Integer.parseInt(words[5]) : 0)
                .replicas(Integer.parseInt(words[2]))
                .spread(Boolean.parseBoolean(words[3]))
                .kernelsPerNode(Integer.parseInt(words[4]));
    }

    /** Checks the plan, and gives each node a free port. */
    Map<Address, Party> place() {
        check();
        Iterator<Address> addresses = Ports.free(nodes).iterator();
        Map<Address, Party> places = new LinkedHashMap<>();
        members().forEach(member -> places.put(addresses.next(), member));
        return places;
    }

    /** The nodes' names and regions, in order. */
    List<Party> members() {
        List<String> names = regions();
        List<Party> members = new ArrayList<>();
        for (int index = 0; index < names.size(); index++) {
            int size = nodes / names.size() + (index < nodes % names.size() ? 1 : 0);
            for (int rank = 1; rank <= size; rank++) {
                members.add(new Party(names.get(index) + "-" + rank, names.get(index)));
            }
        }
        return members;
    }

    /** It follows from the number that ends the node's name. */
    String zoneOf(Party node) {
        return Zones.inTurn(Integer.parseInt(node.name().substring(node.region().length() + 1)) - 1, zones);
    }

    private int nodesPerRegion() {
        return spread ? Placement.shareOfRegion(replicas) : replicas;
    }

    private static String counted(int count, String noun) {
        return count + " " + noun + (count == 1 ? "" : "s");
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
