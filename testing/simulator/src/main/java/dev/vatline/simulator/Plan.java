package dev.vatline.simulator;

import dev.vatline.base.Rows;
import dev.vatline.base.Versions;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.log.LogTuning;
import dev.vatline.node.Tuning;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.metadata.Placement;
import dev.vatline.simulator.machine.Costs;
import dev.vatline.simulator.network.Delays;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link World} will be. Unless told otherwise: three nodes in each of east, west and south, which are 40 ms apart
 * one way, with one kernel a node and three replicas of each.
 */
public final class Plan {
    /** Stands in for {@link Kernel#open}. */
    public interface Opener {
        Kernel open(int id, Rows rows, Programs programs, Settings settings);
    }

    long seed = 1;
    List<String> regions = List.of("east", "west", "south");
    int nodesPerRegion = 3;
    int zones;
    int replicas = 3;
    boolean isDevelopment;
    boolean widensMap = true;
    int kernelsPerNode = 1;
    int loopSets = 1;
    private boolean isFoundedByInit;
    int clusterVersion = Versions.OF_RELEASE.newest();
    Placement placement = Placement.REGION;
    Delays delays = new Delays(Duration.ofNanos(100_000), Duration.ofMillis(40), 2);
    Duration fastestSync = Duration.ofNanos(200_000);
    Duration slowestSync = Duration.ofMillis(1);
    Duration loadTime = Duration.ofMillis(30);
    Function<Delivery, Duration> turnTimes = _ -> Duration.ZERO;
    Function<String, Costs> costs = _ -> Costs.FREE;
    Instant startTime = Instant.parse("2030-01-01T00:00:00Z");
    Tuning tuning = Tuning.DEFAULT;
    Function<String, LogTuning> logTuning = _ -> LogTuning.DEFAULT;

    @Nullable
    ClassLoader programs = Thread.currentThread().getContextClassLoader();

    Opener opener = Kernel::open;

    @Nullable
    Restore backup;

    Plan() {}

    /** Decides everything that is left to chance. */
    public Plan seed(long value) {
        seed = value;
        return this;
    }

    public Plan regions(String... names) {
        regions = List.of(names);
        return this;
    }

    /** Nodes are named after their region: east-0, east-1 and so on. */
    public Plan nodesPerRegion(int count) {
        nodesPerRegion = count;
        return this;
    }

    /** Deals each region's nodes in turn to this many zones, named a, b and so on. */
    public Plan zones(int count) {
        zones = count;
        return this;
    }

    /** One, three or six. Six that are spread need two nodes in each of three regions, and otherwise six nodes in a region. */
    public Plan replicas(int count) {
        replicas = count;
        return this;
    }

    /** One replica, in a cluster that never gains a node. With {@code replicas(1)} alone it is as one that 0.5.0 founded. */
    public Plan development() {
        isDevelopment = true;
        return replicas(1);
    }

    /**
     * Keeps the map on the three nodes that founded it, as in a cluster that has no places for six or is not yet at version 6.
     * Otherwise it grows to six replicas where the nodes allow, as a real cluster's does.
     */
    public Plan mapOfThree() {
        widensMap = false;
        return this;
    }

    public Plan kernelsPerNode(int count) {
        kernelsPerNode = count;
        return this;
    }

    /** As {@code separate_followers}: each node has loops of their own for each region's kernels. */
    public Plan separateFollowers(boolean areSeparate) {
        loopSets = areSeparate ? Placement.SPREAD_REGIONS : 1;
        return this;
    }

    /** Begins at an earlier version than the newest, as a cluster is that has been upgraded and not yet raised. */
    public Plan clusterVersion(int version) {
        clusterVersion = version;
        return this;
    }

    /** Starts the nodes with no token, and runs {@code init}. Otherwise a new cluster begins with its token, which is quicker. */
    public Plan foundedByInit() {
        isFoundedByInit = true;
        return this;
    }

    boolean needsInit() {
        return isFoundedByInit || backup != null;
    }

    /** Puts a third of each kernel's replicas in each of three regions. */
    public Plan spreadReplicas() {
        placement = Placement.SPREAD;
        return this;
    }

    /** The one-way delays. A new connection first spends two round trips on its handshake. */
    public Plan delays(Duration withinRegion, Duration betweenRegions) {
        delays = new Delays(withinRegion, betweenRegions, delays.handshakeRoundTrips());
        return this;
    }

    /** Each sync takes a time in this range. */
    public Plan syncTimes(Duration fastest, Duration slowest) {
        fastestSync = fastest;
        slowestSync = slowest;
        return this;
    }

    /** Makes syncs free, as computing is by default. Every time is then a sum of network delays. */
    public Plan instantDisks() {
        return syncTimes(Duration.ZERO, Duration.ZERO);
    }

    /** How long a node takes to load a deployed jar beside its kernels' turns. */
    public Plan loadTime(Duration time) {
        loadTime = time;
        return this;
    }

    /** How long each turn takes. Its loop does nothing else meanwhile. */
    public Plan turnTimes(Function<Delivery, Duration> value) {
        turnTimes = value;
        return this;
    }

    /** Gives the nodes' machines a finite processor. Without it, packets, handshakes and turns take no time. */
    public Plan costs(Costs value) {
        return costsByNode(_ -> value);
    }

    /** The same for each node, by its name. */
    public Plan costsByNode(Function<String, Costs> value) {
        costs = value;
        return this;
    }

    /** What the wall clocks read when the nodes start. */
    public Plan startingAt(Instant time) {
        startTime = time;
        return this;
    }

    public Plan settings(Settings settings) {
        return tuning(tuning.with(settings));
    }

    public Plan tuning(Tuning value) {
        tuning = value;
        return this;
    }

    /** {@link LogTuning#TINY} brings checkpoints and snapshots into short runs. */
    public Plan logTuning(LogTuning value) {
        return logTuningByNode(_ -> value);
    }

    /** The same for each node, by its name. */
    public Plan logTuningByNode(Function<String, LogTuning> value) {
        logTuning = value;
        return this;
    }

    /** Where the classes of vats are found, if not by the thread's context class loader. */
    public Plan programs(ClassLoader loader) {
        programs = loader;
        return this;
    }

    /** Nodes that start from now on run only deployed programs, as real ones do. */
    public Plan withoutClassPath() {
        programs = null;
        return this;
    }

    /** Opens kernels with this instead of {@link Kernel#open}, to watch or to sabotage them. */
    public Plan wrapKernels(Opener value) {
        opener = value;
        return this;
    }

    /** Founds the cluster from a backup. It needs that backup's regions. */
    public Plan restoring(Restore value) {
        backup = value;
        return this;
    }

    /** Starts the nodes, and returns once every kernel has a leader and all its replicas. */
    public World start() {
        World world = new World(this);
        if (needsInit()) {
            world.initFirst();
        }
        world.awaitStart();
        return world;
    }
}
