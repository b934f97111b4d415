package dev.vatline.node.metadata;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.node.access.Holders;
import dev.vatline.node.access.Token;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.runtime.Callers;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Role;
import dev.vatline.values.directory.AuditEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a cluster has agreed about itself: its map and its tokens. A replicated group of its own, the keepers, decides
 * each version. Every node has a copy on disk, so no call waits for them.
 *
 * <p>A <em>group</em> is one replicated log: a kernel's, under the kernel's number, or the keepers'.
 *
 * @param fingerprint the {@link ClusterId}
 * @param firstMembers the members that each group started with: the keepers', and then each kernel's
 * @param restoredKernels kernels below this number came from a backup, so they must never start empty
 * @param changes the audit log's entries for the latest amendments. A node's copy can outlive the keepers' log, and its changes
 *     must not outlive their entries.
 * @param pastRights for each holder, those of its tokens that are gone
 * @param clusterVersion see {@link ClusterVersion}
 * @param unclearNames records' components whose meaning an earlier release let a migration change. The raise to version 6 finds them.
 * @param historyDays how long a recorded turn is kept
 * @param paused the vats that take no turn: names, or prefixes that end in {@code *}
 */
public record ClusterMetadata(
        long fingerprint,
        Layout layout,
        ClusterMap map,
        ReplicaSet keepers,
        List<List<Integer>> firstMembers,
        List<Token> tokens,
        int restoredKernels,
        List<AuditEntry> changes,
        List<Grant> pastRights,
        int clusterVersion,
        List<Quota> quotas,
        List<String> unclearNames,
        Callers callers,
        int historyDays,
        List<String> paused) {
    /** The number of the keepers' group. */
    public static final int KEEPERS = Names.MAX_KERNELS;

    /** The file in which a node keeps its copy. */
    public static final String FILE = "charter";

    /** A stored metadata may be in an earlier one, so it is read through its migrations. */
    public static final int FORMAT = 4;

    /** The version skips at least this far when the keepers may have lost some. */
    public static final long LEAST_SKIP = 1_000_000;

    private static final int USUAL_HISTORY_DAYS = 30;

    public ClusterMetadata {
        firstMembers = List.copyOf(firstMembers);
        tokens = List.copyOf(tokens);
        changes = List.copyOf(changes);
        pastRights = List.copyOf(pastRights);
        quotas = List.copyOf(quotas);
        unclearNames = List.copyOf(unclearNames);
        paused = List.copyOf(paused);
    }

    /** One that nobody has amended. It has the oldest version, since a node with an empty folder starts from it in any cluster. */
    public ClusterMetadata(
            long fingerprint,
            Layout layout,
            ClusterMap map,
            ReplicaSet keepers,
            List<List<Integer>> firstMembers,
            List<Token> tokens,
            int restoredKernels) {
        this(
                fingerprint,
                layout,
                map,
                keepers,
                firstMembers,
                tokens,
                restoredKernels,
                List.of(),
                List.of(),
                Versions.OF_RELEASE.oldest(),
                List.of(),
                List.of(),
                Callers.NONE,
                USUAL_HISTORY_DAYS,
                List.of());
    }

    /** The same version, listing this change and the latest of its others, {@code most} in all. */
    public ClusterMetadata withChange(AuditEntry change, int most) {
        List<AuditEntry> latest =
                new ArrayList<>(changes.subList(Math.max(0, changes.size() + 1 - most), changes.size()));
        latest.add(change);
        return new ClusterMetadata(
                fingerprint,
                layout,
                map,
                keepers,
                firstMembers,
                tokens,
                restoredKernels,
                latest,
                pastRights,
                clusterVersion,
                quotas,
                unclearNames,
                callers,
                historyDays,
                paused);
    }

    public ClusterMetadata withFingerprint(long other) {
        return new ClusterMetadata(
                other,
                layout,
                map,
                keepers,
                firstMembers,
                tokens,
                restoredKernels,
                changes,
                pastRights,
                clusterVersion,
                quotas,
                unclearNames,
                callers,
                historyDays,
                paused);
    }

    public ClusterMetadata withClusterVersion(int other) {
        return new ClusterMetadata(
                fingerprint,
                layout,
                map,
                keepers,
                firstMembers,
                tokens,
                restoredKernels,
                changes,
                pastRights,
                other,
                quotas,
                unclearNames,
                callers,
                historyDays,
                paused);
    }

    public ClusterMetadata withVersion(long version) {
        return new ClusterMetadata(
                fingerprint,
                layout,
                new ClusterMap(
                        map.cluster(),
                        version,
                        map.directoryKernels(),
                        map.nodes(),
                        map.kernels(),
                        map.heirs(),
                        map.replaced()),
                keepers,
                firstMembers,
                tokens,
                restoredKernels,
                changes,
                pastRights,
                clusterVersion,
                quotas,
                unclearNames,
                callers,
                historyDays,
                paused);
    }

    /** Whether it may have gone on without versions that were lost. */
    public boolean hasSkipped() {
        return version() > LEAST_SKIP;
    }

    /** Whether it has this node under this number, even as one that has been removed. */
    public boolean lists(int node, String name) {
        return node < map.nodes().size() && map.node(node).name().equals(name);
    }

    public Holders holders() {
        return new Holders(tokens, pastRights);
    }

    public long version() {
        return map.version();
    }

    /** Null for a group that this version does not know. */
    public @Nullable ReplicaSet seat(int group) {
        if (group == KEEPERS) {
            return keepers;
        }
        return group >= 0 && group < map.kernels().size() ? map.kernel(group) : null;
    }

    /** Every group: the keepers, and then the kernels. */
    public List<ReplicaSet> seats() {
        List<ReplicaSet> seats = new ArrayList<>(map.kernels().size() + 1);
        seats.add(keepers);
        seats.addAll(map.kernels());
        return seats;
    }

    /** The region that has most of the keepers, but not all. There is one where the cluster has two regions. */
    public @Nullable String mainRegion() {
        return mainRegion(keepers, map);
    }

    public static @Nullable String mainRegion(ReplicaSet keepers, ClusterMap map) {
        List<String> regions =
                keepers.replicas().stream().map(node -> map.node(node).region()).toList();
        for (String region : regions) {
            int held = Collections.frequency(regions, region);
            if (2 * held > regions.size() && held < regions.size()) {
                return region;
            }
        }
        return null;
    }

    public List<Integer> firstMembers(int group) {
        return firstMembers.get(group == KEEPERS ? 0 : group + 1);
    }

    /**
     * The kernels to retire when a node leaves its region, or has left: at most one node's share. Those that it leads come first, and
     * then those of the nodes that lead the most, so that the leads stay even. Of those, the idlest is taken.
     */
    public List<Integer> kernelsTooManyWithout(String name, IntToDoubleFunction work) {
        ClusterMap.Member leaving = map.nodes().stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElse(null);
        if (leaving == null) {
            return List.of();
        }
        long others = map.nodes().stream()
                .filter(node -> node.region().equals(leaving.region())
                        && node.standing() == ClusterMap.Standing.ACTIVE
                        && node.id() != leaving.id())
                .count();
        List<ReplicaSet> staying = map.openKernels().stream()
                .filter(seat -> seat.region().equals(leaving.region()))
                .collect(Collectors.toCollection(ArrayList::new));
        long surplus = others == 0 ? 0 : staying.size() - (others + sharesKeptAfter(leaving)) * layout.kernelsPerNode();
        List<Integer> retiring = new ArrayList<>();
        while (retiring.size() < Math.clamp(surplus, 0, layout.kernelsPerNode())) {
            List<Integer> leaders =
                    staying.stream().map(seat -> seat.replicas().getFirst()).toList();
            ReplicaSet next = Collections.min(
                    staying,
                    Comparator.<ReplicaSet, Boolean>comparing(
                                    seat -> seat.replicas().getFirst() != leaving.id())
                            .thenComparingInt(seat -> -Collections.frequency(
                                    leaders, seat.replicas().getFirst()))
                            .thenComparingDouble(seat -> work.applyAsDouble(seat.kernel())));
            staying.remove(next);
            retiring.add(next.kernel());
        }
        return retiring;
    }

    /** How many drains in a node's region came after its own, and retired nothing. Their shares are not its to retire. */
    private int sharesKeptAfter(ClusterMap.Member drained) {
        int kept = 0;
        boolean hasRetired = false;
        for (AuditEntry change : changes.reversed()) {
            if (isDrainOf(drained, change)) {
                return kept;
            }
            if (change.action().equals(AuditEntries.DRAIN)) {
                boolean isNeighbour = map.nodes().stream()
                        .anyMatch(node -> node.region().equals(drained.region()) && isDrainOf(node, change));
                kept += isNeighbour && !hasRetired ? 1 : 0;
                hasRetired = false;
            }
            hasRetired |= change.action().equals(AuditEntries.RETIRE)
                    && change.detail().isEmpty();
        }
        // A node that left before all the listed changes has no share left.
        return drained.standing() == ClusterMap.Standing.REMOVED ? map.kernels().size() : 0;
    }

    private static boolean isDrainOf(ClusterMap.Member node, AuditEntry change) {
        return change.action().equals(AuditEntries.DRAIN) && change.subject().equals(node.name());
    }

    /** The key of the keepers' row that holds it. */
    public static byte[] rowKey() {
        return new byte[] {0};
    }

    /** Every node puts a group on the same loop's number, so that its log's packets need no hand-off. */
    public static int loopOf(int group, int loops) {
        return group == KEEPERS ? 0 : group % loops;
    }

    /** A group as operators read it. */
    public static String show(int group) {
        return group == KEEPERS ? "the map" : "kernel " + group;
    }

    /** What a data folder is marked with. Folders hold this text, so it is part of their format. */
    public String identity() {
        return "%s (whose [cluster] settings have the fingerprint %016x)".formatted(map.cluster(), fingerprint);
    }

    /** Whether release 0.5.0 cannot decode it. */
    public boolean needsVersionSix() {
        return hasTail()
                || tokens.stream().anyMatch(token -> token.callsPerSecond().isPresent())
                || Stream.concat(tokens.stream().map(Token::grant), pastRights.stream())
                        .anyMatch(grant ->
                                grant.keyShards().isPresent() || grant.roles().contains(Role.HISTORY));
    }

    private boolean hasTail() {
        return !unclearNames.isEmpty()
                || !callers.equals(Callers.NONE)
                || historyDays != USUAL_HISTORY_DAYS
                || !paused.isEmpty();
    }

    /** The format and the cluster's version keep their places in every later format. */
    public byte[] encode() {
        Encoder out = new Encoder(1024).tag(FORMAT).number(clusterVersion).number(fingerprint);
        layout.write(out);
        map.write(out);
        keepers.write(out);
        out.list(firstMembers, (members, to) -> to.list(members, (node, _) -> to.number(node)));
        out.list(tokens, Token::write).number(restoredKernels);
        out.list(changes, AuditEntries::write);
        out.list(pastRights, (rights, to) -> to.bytes(rights.encode()));
        out.list(quotas, Quota::write);
        if (hasTail()) {
            out.list(unclearNames, (name, to) -> to.text(name));
            callers.write(out);
            out.number(historyDays).list(paused, (vats, to) -> to.text(vats));
        }
        return out.finish();
    }

    /**
     * It reads that of a later cluster version too, if the format is the same, so that the last release's commands go on
     * working. The metadata of version 4 opens as one of version 5.
     */
    public static ClusterMetadata decode(byte[] bytes) {
        int clusterVersion = ClusterVersion.of(bytes);
        if (bytes[0] != FORMAT) {
            throw new MalformedException(ClusterVersion.explainLack(clusterVersion));
        }
        ClusterMetadata metadata = Decoder.whole(bytes, in -> {
            in.tag();
            in.count();
            return new ClusterMetadata(
                    in.number(),
                    Layout.read(in),
                    ClusterMap.read(in),
                    ReplicaSet.read(in),
                    in.list(from -> List.copyOf(from.list(Decoder::count))),
                    in.list(Token::read),
                    in.count(),
                    in.list(AuditEntries::read),
                    in.list(from -> Grant.decode(from.bytes())),
                    Math.max(clusterVersion, Versions.V5),
                    in.list(Quota::read),
                    in.remaining() > 0 ? in.list(Decoder::text) : List.of(),
                    in.remaining() > 0 ? Callers.read(in) : Callers.NONE,
                    in.remaining() > 0 ? in.count() : USUAL_HISTORY_DAYS,
                    in.remaining() > 0 ? in.list(Decoder::text) : List.of());
        });
        int nodes = metadata.map.nodes().size();
        if (metadata.firstMembers.size() != metadata.map.kernels().size() + 1
                || metadata.keepers.kernel() != KEEPERS
                || metadata.keepers.replicas().isEmpty()
                || metadata.keepers.holders().stream().anyMatch(node -> node >= nodes)) {
            throw new MalformedException("the charter's groups do not match its map");
        }
        return metadata;
    }
}
