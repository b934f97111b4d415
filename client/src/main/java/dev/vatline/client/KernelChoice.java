package dev.vatline.client;

import dev.vatline.platform.Address;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.FromNode;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses the session's kernel, and which node to try next for it. */
final class KernelChoice {
    static final int NO_KERNEL = -1;

    private final ClientOptions options;
    private final RandomGenerator random;
    private volatile @Nullable ClusterMap map;
    private volatile int kernel = NO_KERNEL;

    private @Nullable Address hint;
    private @Nullable Long fingerprint;
    private int attempt;
    private int stranger;

    KernelChoice(ClientOptions options, RandomGenerator random) {
        this.options = options;
        this.random = random;
    }

    ClusterMap map() {
        return Objects.requireNonNull(map, "no node has answered yet");
    }

    int kernel() {
        return kernel;
    }

    long mapVersion() {
        return map == null ? 0 : map().version();
    }

    String cluster() {
        return map == null ? "" : map().cluster();
    }

    /** Whether a node is of the cluster that answered first. One that is restored keeps its name, but not its map. */
    boolean isSameCluster(long nodesFingerprint) {
        if (nodesFingerprint == FromNode.Welcome.BEFORE_INIT) {
            return true;
        }
        fingerprint = Objects.requireNonNullElse(fingerprint, nodesFingerprint);
        return fingerprint == nodesFingerprint;
    }

    void learn(@Nullable ClusterMap newer) {
        if (newer != null && newer.version() > mapVersion()) {
            map = newer;
        }
    }

    void use(int chosen) {
        kernel = map().successorOf(chosen);
        attempt = 0;
        hint = null;
    }

    /** Picks a kernel for a new session, or returns what is wrong with the options. */
    @Nullable
    String choose(int answeringNode) {
        Integer wanted = options.kernel();
        if (wanted != null) {
            use(map().destinationOf(wanted));
            int count = map().kernels().size();
            return wanted < count ? null : "there is no kernel " + wanted + ": the cluster has " + count;
        }
        String region = Objects.requireNonNullElse(
                options.region(), map().node(answeringNode).region());
        List<ClusterMap.ReplicaSet> seats = seatsIn(region);
        if (seats.isEmpty() && options.region() != null) {
            return "there is no region \"" + region + "\": the cluster has " + map().regions();
        }
        List<ClusterMap.ReplicaSet> choices = seats.isEmpty() ? map().openKernels() : seats;
        use(choices.get(random.nextInt(choices.size())).kernel());
        return null;
    }

    /** Whether it has chosen a kernel, and might choose another. */
    boolean hasOtherChoice() {
        String region = options.region();
        return isPlaced()
                && options.kernel() == null
                && (region == null || seatsIn(region).size() > 1);
    }

    /** Whether this node may be leading the session's kernel. */
    boolean isHolder(int node) {
        return isPlaced() && map().kernel(kernel()).holders().contains(node);
    }

    /** Whether most of the kernel's holders are known to be at other addresses than these. */
    boolean hasMajorityOutside(Set<Address> addresses) {
        List<Integer> holders = isPlaced() ? map().kernel(kernel()).holders() : List.of();
        long outside = holders.stream()
                .filter(holder -> !addresses.contains(map().node(holder).address()))
                .count();
        return 2 * outside > holders.size();
    }

    /** Whether a node may be sent the token. Any thread may ask. */
    boolean trusts(String node) {
        return map == null || !map().hasRemoved(node);
    }

    /** Another of the kernel's replicas in a node's region. Only there is a silent leader replaced before a client gives it up. */
    Optional<Address> replicaBeside(int node) {
        return map().kernel(kernel()).replicas().stream()
                .filter(other -> other != node && !map().areApart(node, other))
                .map(other -> map().node(other).address())
                .findFirst();
    }

    boolean isFirstChoice(int node) {
        return isPlaced() && map().kernel(kernel()).holders().indexOf(node) == 0;
    }

    /** Whether its kernel has been abandoned, and the options now lead to another. */
    boolean mustChooseAgain() {
        Integer wanted = options.kernel();
        return isAbandoned() && (wanted == null || map().successorOf(map().destinationOf(wanted)) != kernel);
    }

    boolean isAbandoned() {
        return isPlaced() && map().isAbandoned(kernel());
    }

    @Nullable
    Address addressOf(int node) {
        return map != null && node >= 0 && node < map().nodes().size()
                ? map().node(node).address()
                : null;
    }

    /** If this holder fails, the search goes on with the one after it. */
    void reached(int holder) {
        List<Integer> holders = map().kernel(kernel()).holders();
        attempt = (holders.indexOf(holder) + 1) % holders.size();
    }

    void tryNext(@Nullable Address address) {
        hint = address;
    }

    FoundLeaders.Key key() {
        return new FoundLeaders.Key(fingerprint, kernel);
    }

    /**
     * The kernel's holders in turn. After each round, one other node, which may know that the kernel has moved.
     *
     * @param found where another session is being served, which comes first
     */
    Address next(@Nullable Address found) {
        Address hinted = hint == null ? found : hint;
        hint = null;
        if (hinted != null) {
            return hinted;
        }
        List<Integer> holders = isPlaced() ? map().kernel(kernel()).holders() : List.of();
        int turn = Math.floorMod(attempt++, holders.size() + 1);
        if (turn < holders.size()) {
            return map().node(holders.get(turn)).address();
        }
        List<Address> seeds = options.addresses();
        List<ClusterMap.Member> members = map == null
                ? List.of()
                : map().nodes().stream()
                        .filter(node -> node.standing() != ClusterMap.Standing.REMOVED)
                        .toList();
        int other = Math.floorMod(stranger++, seeds.size() + members.size());
        return other < seeds.size()
                ? seeds.get(other)
                : members.get(other - seeds.size()).address();
    }

    /** If a region's kernels have all been retired, their heirs serve its clients. */
    private List<ClusterMap.ReplicaSet> seatsIn(String region) {
        ClusterMap known = map();
        List<ClusterMap.ReplicaSet> seats = known.openKernels().stream()
                .filter(seat -> seat.region().equals(region))
                .toList();
        return !seats.isEmpty()
                ? seats
                : known.kernels().stream()
                        .filter(seat -> known.isReplaced(seat.kernel())
                                && known.regionWhenOpen(seat.kernel()).equals(region))
                        .map(seat -> known.kernel(known.destinationOf(seat.kernel())))
                        .distinct()
                        .toList();
    }

    private boolean isPlaced() {
        return map != null && kernel != NO_KERNEL && kernel < map().kernels().size();
    }
}
