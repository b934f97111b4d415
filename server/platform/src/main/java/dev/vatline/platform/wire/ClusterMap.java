package dev.vatline.platform.wire;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import dev.vatline.platform.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which nodes a cluster has, and which of them hold each kernel. It does not say who leads: that changes too often, and
 * is learned from the replicas.
 *
 * @param version grows with every change
 * @param directoryKernels kernels below this number existed when the cluster was founded. It never changes, so names
 *     can be hashed over them.
 * @param nodes by number. A node that has left keeps its entry, and no number is used twice.
 * @param kernels by number. A kernel keeps its entry, and changes its region only while it is retired.
 * @param heirs one for each abandoned kernel, in their order
 * @param replaced by kernel
 */
public record ClusterMap(
        String cluster,
        long version,
        int directoryKernels,
        List<Member> nodes,
        List<ReplicaSet> kernels,
        List<Heir> heirs,
        SortedMap<Integer, Replaced> replaced) {
    /** In place of a node's number. */
    public static final int NOBODY = -1;

    /** Whether a node may be given replicas. */
    public enum Standing {
        ACTIVE,
        /** Its replicas are moving elsewhere, and then it is removed. */
        DRAINING,
        REMOVED
    }

    /**
     * One node.
     *
     * @param zone the part of its region with which it may fail, or empty if it has been given none
     */
    public record Member(int id, String name, String region, String zone, Address address, Standing standing) {
        /** With no zone. */
        public Member(int id, String name, String region, Address address, Standing standing) {
            this(id, name, region, "", address, standing);
        }

        public Member inZone(String next) {
            return new Member(id, name, region, next, address, standing);
        }

        public boolean sharesZoneWith(Member other) {
            return !zone.isEmpty() && zone.equals(other.zone) && region.equals(other.region);
        }

        /** As operators read it: {@code eu/a}, or {@code eu} if it has no zone. */
        public String place() {
            return zone.isEmpty() ? region : region + "/" + zone;
        }

        public Member with(Standing next) {
            return new Member(id, name, region, zone, address, next);
        }

        private void write(Encoder out) {
            out.number(id).text(name).text(region).text(address.host()).number(address.port());
            out.text(standing.name());
        }

        private static Member read(Decoder in) {
            return new Member(
                    in.count(),
                    in.text(),
                    in.text().intern(),
                    new Address(in.text(), in.below(1 << 16)),
                    constant(Standing.class, in));
        }
    }

    /**
     * Where one kernel lives.
     *
     * @param replicas the nodes that should hold it. The first leads whenever it can. An abandoned kernel or an alias has none.
     * @param leaving nodes that hold it until the replicas that replace them have caught up
     */
    public record ReplicaSet(int kernel, String region, List<Integer> replicas, List<Integer> leaving) {
        public ReplicaSet {
            replicas = List.copyOf(replicas);
            leaving = List.copyOf(leaving);
        }

        public boolean isGone() {
            return replicas.isEmpty();
        }

        /** Every node that may be leading it, the likeliest first. */
        public List<Integer> holders() {
            return leaving.isEmpty()
                    ? replicas
                    : Stream.concat(replicas.stream(), leaving.stream()).toList();
        }

        public void write(Encoder out) {
            out.number(kernel).text(region);
            out.list(replicas, (node, to) -> to.number(node)).list(leaving, (node, to) -> to.number(node));
        }

        public static ReplicaSet read(Decoder in) {
            return new ReplicaSet(in.count(), in.text().intern(), in.list(Decoder::count), in.list(Decoder::count));
        }
    }

    /**
     * The kernel that gets an abandoned one's part of the directory.
     *
     * @param isRepaired whether it has that part by now, and nothing waits for the abandoned kernel any more
     */
    public record Heir(int abandoned, int kernel, boolean isRepaired) {}

    public ClusterMap {
        nodes = List.copyOf(nodes);
        kernels = List.copyOf(kernels);
        heirs = List.copyOf(heirs);
        replaced = Collections.unmodifiableSortedMap(new TreeMap<>(replaced));
    }

    /** With no abandoned or retiring kernel. */
    public ClusterMap(
            String cluster, long version, int directoryKernels, List<Member> nodes, List<ReplicaSet> kernels) {
        this(cluster, version, directoryKernels, nodes, kernels, List.of(), new TreeMap<>());
    }

    /** The kernels that have replicas, retired ones too. */
    public List<ReplicaSet> liveKernels() {
        return heirs.isEmpty() && replaced.isEmpty()
                ? kernels
                : kernels.stream().filter(seat -> !seat.isGone()).toList();
    }

    public List<Integer> liveKernelIds() {
        return liveKernels().stream().map(ReplicaSet::kernel).toList();
    }

    /** The kernels that take new vats and sessions. */
    public List<ReplicaSet> openKernels() {
        return liveKernels().stream().filter(seat -> !isReplaced(seat.kernel)).toList();
    }

    /** Whether a name is that of a former node. Its certificate is still valid, but must no longer be believed. */
    public boolean hasRemoved(String name) {
        return nodes.stream()
                .anyMatch(node ->
                        node.standing() == Standing.REMOVED && node.name().equals(name));
    }

    public long removedNodes() {
        return (long) nodes.size() - members().size();
    }

    public boolean isAbandoned(int kernel) {
        return kernel < kernels.size() && kernel(kernel).isGone() && !isReplaced(kernel);
    }

    public boolean isReplaced(int kernel) {
        return replaced.containsKey(kernel);
    }

    /** Whether a kernel's retirement is over: its vats have left, and it is in its heir's region. */
    public boolean isRetired(int kernel) {
        Replaced entry = replaced.get(kernel);
        return entry instanceof Retiree it
                ? it.isClosed() && kernel(kernel).region.equals(kernel(it.heir()).region)
                : entry instanceof Alias;
    }

    public boolean isBeingRetired(int kernel) {
        return isReplaced(kernel) && !isRetired(kernel);
    }

    public List<Alias> aliases() {
        return replaced.values().stream()
                .filter(Alias.class::isInstance)
                .map(Alias.class::cast)
                .toList();
    }

    /** The kernel that a number stands for, which is another only for an {@link Alias}. */
    public int successorOf(int kernel) {
        return replaced.get(kernel) instanceof Alias alias ? successorOf(alias.heir()) : kernel;
    }

    /** The open kernel that gets the new vats and sessions that ask for this one. */
    public int destinationOf(int kernel) {
        Replaced entry = replaced.get(kernel);
        return entry == null ? kernel : destinationOf(entry.heir());
    }

    /** The region in which a kernel last took new vats. */
    public String regionWhenOpen(int kernel) {
        String region = kernel(kernel).region;
        return replaced.get(kernel) instanceof Retiree retiree ? retiree.formerRegionOr(region) : region;
    }

    /** The kernels that cannot go on without a region, since it has most of their replicas. */
    public List<Integer> kernelsLostWith(String region) {
        return kernelsLostWith(node -> node.region.equals(region));
    }

    public List<Integer> kernelsLostWith(Predicate<Member> isLost) {
        return liveKernels().stream()
                .filter(seat -> 2
                                * seat.holders().stream()
                                        .filter(id -> !isLost.test(node(id)))
                                        .count()
                        <= seat.replicas().size())
                .map(ReplicaSet::kernel)
                .toList();
    }

    /** The kernels that have been abandoned, and not yet repaired. */
    public List<Integer> unrepaired() {
        return heirs.stream()
                .filter(heir -> !heir.isRepaired)
                .map(Heir::abandoned)
                .toList();
    }

    /** The parts of the directory whose kernels are in a region. */
    public List<Integer> shardsIn(String region) {
        List<Integer> kernels = shardKernels(false);
        return IntStream.range(0, kernels.size())
                .filter(shard -> kernel(kernels.get(shard)).region().equals(region))
                .boxed()
                .toList();
    }

    /** The kernel that has each shard of the directory: now, or once every abandoned kernel has been repaired. */
    public List<Integer> shardKernels(boolean isAfterRepairs) {
        Map<Integer, Integer> next = new HashMap<>();
        heirs.stream()
                .filter(heir -> heir.isRepaired || isAfterRepairs)
                .forEach(heir -> next.put(heir.abandoned, heir.kernel));
        List<Integer> shards = new ArrayList<>();
        for (int shard = 0; shard < directoryKernels; shard++) {
            int kernel = shard;
            for (int steps = 0; steps < next.size() && next.containsKey(kernel); steps++) {
                kernel = next.get(kernel);
            }
            shards.add(kernel);
        }
        return List.copyOf(shards);
    }

    public Member node(int id) {
        return nodes.get(id);
    }

    /** The nodes that have not been removed. */
    public List<Member> members() {
        return nodes.stream().filter(node -> node.standing != Standing.REMOVED).toList();
    }

    /** A node's name, also when its number is newer than this map. */
    public String nameOf(int node) {
        return node >= 0 && node < nodes.size() ? node(node).name : "node " + node;
    }

    /** Empty for a number that this map does not have. */
    public String regionOf(int node) {
        return node >= 0 && node < nodes.size() ? node(node).region : "";
    }

    /** Whether two nodes are known to be in different regions. */
    public boolean areApart(int one, int other) {
        return !regionOf(one).isEmpty()
                && !regionOf(other).isEmpty()
                && !regionOf(one).equals(regionOf(other));
    }

    public ReplicaSet kernel(int id) {
        return kernels.get(id);
    }

    /** The node with this name that has not been removed. */
    public @Nullable Member named(String name) {
        for (Member node : nodes) {
            if (node.standing != Standing.REMOVED && node.name.equals(name)) {
                return node;
            }
        }
        return null;
    }

    /** The regions that have kernels, in the order of their first kernel. */
    public List<String> regions() {
        return liveKernels().stream().map(ReplicaSet::region).distinct().toList();
    }

    public boolean hasZones() {
        return nodes.stream().anyMatch(node -> !node.zone.isEmpty());
    }

    public void write(Encoder out) {
        writeWithoutZones(out);
        out.list(hasZones() ? nodes : List.<Member>of(), (node, to) -> to.text(node.zone));
    }

    /** Fingerprints digest these bytes, and the first three releases stored them, so they must never change. */
    public void writeWithoutZones(Encoder out) {
        out.text(cluster).number(version);
        if (!replaced.isEmpty()) {
            // No directory has zero kernels, so this says that these come first.
            out.number(0).list(List.copyOf(replaced.values()), Replaced::write);
        }
        out.number(directoryKernels);
        out.list(nodes, Member::write).list(kernels, ReplicaSet::write);
        heirs.forEach(heir -> out.number(heir.kernel).flag(heir.isRepaired));
    }

    public static ClusterMap read(Decoder in) {
        ClusterMap map = readWithoutZones(in);
        List<String> zones = in.list(from -> from.text().intern());
        if (zones.isEmpty()) {
            return map;
        }
        if (zones.size() != map.nodes.size()) {
            throw new MalformedException("the map's zones do not match its nodes");
        }
        List<Member> nodes =
                map.nodes.stream().map(node -> node.inZone(zones.get(node.id))).toList();
        return new ClusterMap(
                map.cluster, map.version, map.directoryKernels, nodes, map.kernels, map.heirs, map.replaced);
    }

    public static ClusterMap readWithoutZones(Decoder in) {
        String cluster = in.text();
        long version = in.number();
        int first = in.count();
        SortedMap<Integer, Replaced> replaced = new TreeMap<>();
        if (first == 0) {
            in.list(Replaced::read).forEach(entry -> replaced.put(entry.kernel(), entry));
        }
        int directoryKernels = first == 0 ? in.count() : first;
        List<Member> nodes = in.list(Member::read);
        List<ReplicaSet> seats = in.list(ReplicaSet::read);
        List<Heir> heirs = new ArrayList<>();
        for (ReplicaSet seat : seats) {
            if (seat.isGone() && !replaced.containsKey(seat.kernel)) {
                heirs.add(new Heir(seat.kernel, in.below(seats.size()), in.flag()));
            }
        }
        ClusterMap map = new ClusterMap(cluster, version, directoryKernels, nodes, seats, heirs, replaced);
        for (int id = 0; id < map.nodes.size(); id++) {
            if (map.node(id).id != id) {
                throw new MalformedException("the map's nodes are out of order");
            }
        }
        for (int id = 0; id < map.kernels.size(); id++) {
            ReplicaSet seat = map.kernel(id);
            if (seat.kernel != id || seat.holders().stream().anyMatch(node -> node >= map.nodes.size())) {

                throw new MalformedException("the map's entry for kernel " + id + " is not valid");
            }
        }
        if (!map.hasValidHeirs()) {
            throw new MalformedException("the map's retired kernels do not lead to others");
        }
        return map;
    }

    /** Whether the heirs of each retiring kernel end at one that stays. */
    private boolean hasValidHeirs() {
        for (int kernel : replaced.keySet()) {
            int next = kernel;
            for (int steps = 0; steps < replaced.size() && replaced.containsKey(next); steps++) {
                next = Objects.requireNonNull(replaced.get(next)).heir();
            }
            if (Math.max(kernel, next) >= kernels.size() || replaced.containsKey(next)) {
                return false;
            }
        }
        return true;
    }

    /** Reads a constant that was written as its name. */
    public static <E extends Enum<E>> E constant(Class<E> type, Decoder in) {
        String name = in.text();
        for (E constant : type.getEnumConstants()) {
            if (constant.name().equals(name)) {
                return constant;
            }
        }
        throw new MalformedException("unknown kind of " + type.getSimpleName());
    }
}
