package dev.vatline.node.map;

import dev.vatline.node.peer.Progress;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.Standing;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Which nodes the leading keeper hears from. A node's absence counts only while most of its region is present: when a
 * region is cut off, or the keeper is, nobody has died, and nobody looks dead in the moments after it heals. When the first node of a
 * dark zone returns, the absence of the others counts from then.
 */
final class CheckIns {
    private static final int MISSED_CHECK_INS = 3;
    private static final long CATCHING_UP_MILLIS = 20_000;

    private final long startedMillis;
    private final long silentAfterMillis;
    private final long deadAfterMillis;
    private final Map<Integer, Long> heardMillis = new HashMap<>();
    private final Map<Integer, Long> absentSinceMillis = new HashMap<>();
    private final Map<Integer, Long> ledMillis = new HashMap<>();
    private final Map<Integer, Long> refusedMillis = new HashMap<>();
    private final Map<Integer, Long> undecidedMillis = new HashMap<>();
    private final Map<Integer, Integer> roomForKernels = new HashMap<>();
    private final Set<Integer> newFolders = new HashSet<>();
    private final Set<Integer> posting = new HashSet<>();
    private final Map<Integer, List<Integer>> expelled = new HashMap<>();
    private final FolderDoubts folders;
    private Set<String> presentRegions = Set.of();
    private Set<String> presentZones = Set.of();
    private long regionReturnedMillis;
    private long nowMillis;

    CheckIns(long nowMillis, long checkInMillis, long deadAfterMillis, FolderDoubts folders) {
        this.folders = folders;
        this.nowMillis = nowMillis;
        this.startedMillis = nowMillis;
        this.silentAfterMillis = MISSED_CHECK_INS * checkInMillis;
        this.deadAfterMillis = deadAfterMillis;
    }

    void heard(int node, long atMillis) {
        heardMillis.put(node, atMillis);
        absentSinceMillis.remove(node);
    }

    void setPosting(int node, boolean isPosting) {
        if (isPosting) {
            posting.add(node);
        } else {
            posting.remove(node);
        }
    }

    /** Whether it has posts under way, whose answers nobody would take from a removed node. */
    boolean isPosting(int node) {
        return isPresent(node) && posting.contains(node);
    }

    void hasRoom(int node, int kernels) {
        roomForKernels.put(node, kernels);
    }

    /** How many kernels each active node has room to lead. It is zero until all have said. */
    int leastRoom(List<Member> nodes) {
        return nodes.stream()
                .filter(node -> node.standing() == Standing.ACTIVE)
                .mapToInt(node -> roomForKernels.getOrDefault(node.id(), 0))
                .min()
                .orElse(0);
    }

    /** Notes what a kernel's leader has said of it. */
    void led(Progress report, long atMillis) {
        if (report.kind() != Progress.Kind.ECHOED) {
            ledMillis.put(report.kernel(), atMillis);
        }
        if (report.kind() == Progress.Kind.LOST) {
            refusedMillis.put(report.kernel(), atMillis);
        } else if (report.kind() != Progress.Kind.ECHOED) {
            refusedMillis.remove(report.kernel());
        }
    }

    /** The kernel hangs on an abandoned one's batch, whose fate nobody knows. See {@link DoubtedKernels}. */
    void setUndecided(int kernel, long atMillis) {
        undecidedMillis.put(kernel, atMillis);
    }

    void forgetUndecided() {
        undecidedMillis.clear();
    }

    boolean isUndecided(int kernel) {
        Long asked = undecidedMillis.get(kernel);
        return asked != null && nowMillis - asked <= silentAfterMillis;
    }

    /** See {@link FolderDoubts}. */
    boolean mayHaveWrongFolder(int node) {
        return folders.isInDoubt(node, this::hasLostHistory);
    }

    void setNewFolder(int node, boolean isNew) {
        if (isNew) {
            newFolders.add(node);
        } else {
            newFolders.remove(node);
        }
    }

    /** See {@link FolderIds}. */
    boolean hasNewFolder(int node) {
        return newFolders.contains(node);
    }

    void setExpelled(int node, List<Integer> groups) {
        expelled.put(node, groups);
    }

    /** See {@link Expulsions}. */
    List<Integer> expelledFrom(int node) {
        return expelled.getOrDefault(node, List.of());
    }

    boolean isExpelled(int node, int group) {
        return expelledFrom(node).contains(group);
    }

    /** Whether a group may be given these replicas. */
    boolean allows(ClusterMap.ReplicaSet seat) {
        return !couldHide(seat) && seat.replicas().stream().noneMatch(node -> isExpelled(node, seat.kernel()));
    }

    /** Whether a move gives up a sound copy, and leaves most of the replicas on folders that mounting a volume may hide. */
    boolean couldHide(ClusterMap.ReplicaSet seat) {
        return 2 * seat.replicas().stream().filter(this::hasNewFolder).count()
                        > seat.replicas().size()
                && seat.leaving().stream()
                        .anyMatch(node -> isPresent(node) && !hasNewFolder(node) && !mayHaveWrongFolder(node));
    }

    /** Whether a kernel's leader has just said that it refuses to serve for that reason. */
    boolean hasLostHistory(int kernel) {
        Long refused = refusedMillis.get(kernel);
        return refused != null && nowMillis - refused <= silentAfterMillis;
    }

    /**
     * Whether none leads a kernel, and enough of its holders are silent to be most of its voters, as when a loss catches a
     * replica on its way. However many newcomers answer, they may have no votes yet. It is the same if all that answer are empty.
     */
    boolean isStuck(ClusterMap.ReplicaSet seat) {
        long silent = seat.holders().stream().filter(node -> !isPresent(node)).count();
        boolean isEmptied = seat.holders().stream()
                .filter(this::isPresent)
                .allMatch(node -> folders.isEmptied(node, seat.kernel()));
        return (2 * silent >= seat.replicas().size() || isEmptied)
                && nowMillis - ledMillis.getOrDefault(seat.kernel(), startedMillis) > silentAfterMillis;
    }

    void advance(ClusterMap map, long toMillis) {
        nowMillis = toMillis;
        Map<String, Integer> majorityByRegion = new HashMap<>();
        for (Member node : map.nodes()) {
            if (node.standing() != Standing.REMOVED) {
                majorityByRegion.merge(node.region(), isPresent(node.id()) ? 1 : -1, Integer::sum);
            }
        }
        Set<String> present = new HashSet<>(majorityByRegion.keySet());
        present.removeIf(region -> majorityByRegion.getOrDefault(region, 0) <= 0);
        regionReturnedMillis = presentRegions.containsAll(present) ? regionReturnedMillis : nowMillis;
        presentRegions = present;
        Set<String> zones = map.members().stream()
                .filter(node -> isPresent(node.id()))
                .map(Member::place)
                .collect(Collectors.toSet());
        for (Member node : map.nodes()) {
            boolean hasZoneReturned = zones.contains(node.place()) && !presentZones.contains(node.place());
            if (isPresent(node.id()) || hasZoneReturned || majorityByRegion.getOrDefault(node.region(), 0) <= 0) {
                absentSinceMillis.remove(node.id());
            } else {
                absentSinceMillis.putIfAbsent(node.id(), nowMillis);
            }
        }
        presentZones = zones;
    }

    long nowMillis() {
        return nowMillis;
    }

    boolean isPresent(int node) {
        Long heard = heardMillis.get(node);
        return heard != null && nowMillis - heard <= silentAfterMillis;
    }

    boolean isDead(int node) {
        Long since = absentSinceMillis.get(node);
        return since != null && nowMillis - since >= deadAfterMillis;
    }

    /** Whether no region has just come back. Kernels are then working off backlogs, which says little about their load. */
    boolean isCalm() {
        return nowMillis - regionReturnedMillis >= CATCHING_UP_MILLIS;
    }

    /** Whether every node that is up has had time to be heard. */
    boolean isComplete(ClusterMap map) {
        return nowMillis - startedMillis > silentAfterMillis
                || map.nodes().stream().allMatch(node -> node.standing() == Standing.REMOVED || isPresent(node.id()));
    }
}
