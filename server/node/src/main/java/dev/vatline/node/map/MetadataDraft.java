package dev.vatline.node.map;

import dev.vatline.node.access.Token;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.Quota;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.Heir;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.platform.wire.Replaced;
import dev.vatline.runtime.Callers;
import dev.vatline.runtime.Grant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The next version of the metadata, while it is being edited. */
final class MetadataDraft {
    long fingerprint;
    Layout layout;
    int clusterVersion;
    final List<Member> nodes;

    /** The keepers' seat, and then each kernel's. */
    final List<ReplicaSet> seats;

    final List<Token> tokens;
    List<Grant> pastRights;
    final List<Quota> quotas;
    final NavigableSet<String> unclearNames;
    Callers callers;
    final List<String> paused;
    int historyDays;
    final List<Heir> heirs;
    final SortedMap<Integer, Replaced> replaced;

    private final ClusterMetadata base;
    private final List<List<Integer>> firstMembers;

    MetadataDraft(ClusterMetadata base) {
        this.base = base;
        fingerprint = base.fingerprint();
        layout = base.layout();
        clusterVersion = base.clusterVersion();
        nodes = new ArrayList<>(base.map().nodes());
        seats = base.seats();
        tokens = new ArrayList<>(base.tokens());
        pastRights = base.pastRights();
        quotas = new ArrayList<>(base.quotas());
        unclearNames = new TreeSet<>(base.unclearNames());
        callers = base.callers();
        paused = new ArrayList<>(base.paused());
        historyDays = base.historyDays();
        heirs = new ArrayList<>(base.map().heirs());
        replaced = new TreeMap<>(base.map().replaced());
        firstMembers = new ArrayList<>(base.firstMembers());
    }

    /** How many parts the directory has. */
    int shards() {
        return base.map().directoryKernels();
    }

    void put(ReplicaSet seat) {
        seats.set(seat.kernel() == ClusterMetadata.KEEPERS ? 0 : seat.kernel() + 1, seat);
    }

    void put(Member node) {
        nodes.set(node.id(), node);
    }

    String regionOf(int node) {
        return nodes.get(node).region();
    }

    boolean isActive(int node) {
        return nodes.get(node).standing() == ClusterMap.Standing.ACTIVE;
    }

    /** The nodes that are heard from, and are not leaving. */
    Stream<Member> running(CheckIns roll) {
        return nodes.stream().filter(node -> isActive(node.id()) && roll.isPresent(node.id()));
    }

    List<ReplicaSet> kernels() {
        return seats.subList(1, seats.size());
    }

    /** The keepers' seat, and those of the kernels that have replicas. */
    List<ReplicaSet> liveSeats() {
        return seats.stream().filter(seat -> !seat.isGone()).toList();
    }

    List<ReplicaSet> liveKernels() {
        return kernels().stream().filter(seat -> !seat.isGone()).toList();
    }

    void addKernel(String region, List<Integer> replicas) {
        seats.add(new ReplicaSet(seats.size() - 1, region, replicas, List.of()));
        firstMembers.add(List.copyOf(replicas));
    }

    /** The next version, or the very metadata that this began from if nothing differs. */
    ClusterMetadata finish() {
        if (nodes.equals(base.map().nodes())
                && seats.equals(base.seats())
                && tokens.equals(base.tokens())
                && pastRights.equals(base.pastRights())
                && quotas.equals(base.quotas())
                && callers.equals(base.callers())
                && paused.equals(base.paused())
                && historyDays == base.historyDays()
                && List.copyOf(unclearNames).equals(base.unclearNames())
                && heirs.equals(base.map().heirs())
                && replaced.equals(base.map().replaced())
                && clusterVersion == base.clusterVersion()
                && layout.equals(base.layout())) {
            return base;
        }
        ClusterMap old = base.map();
        ClusterMap map = new ClusterMap(
                old.cluster(), old.version() + 1, old.directoryKernels(), nodes, kernels(), heirs, replaced);
        return new ClusterMetadata(
                fingerprint,
                layout,
                map,
                seats.getFirst(),
                firstMembers,
                tokens,
                base.restoredKernels(),
                base.changes(),
                pastRights,
                clusterVersion,
                quotas,
                List.copyOf(unclearNames),
                callers,
                historyDays,
                paused);
    }
}
