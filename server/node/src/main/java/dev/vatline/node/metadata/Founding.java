package dev.vatline.node.metadata;

import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.platform.Address;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.platform.wire.ClusterMap.Standing;
import dev.vatline.runtime.Grant;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Works out a cluster's first metadata. Every founder does this alone from the same configuration, so no node
 * must start first.
 */
public final class Founding {
    /** The name of the first token. */
    public static final String ADMIN = "admin";

    public static final String ALREADY = "the cluster is already founded, so nothing was changed";

    /** What an operator is told by nodes that have no token. */
    public static final String NO_TOKEN =
            "this node knows no token. If the cluster is new or restored, run `vatline init`."
                    + " If it has run before, stop its nodes, put their data folders back or mount their volumes, and start them again";

    /** A node that a cluster starts with. Its zone may be empty. */
    public record Founder(String name, String region, String zone, Address address) {
        public Founder(String name, String region, Address address) {
            this(name, region, "", address);
        }
    }

    private final Layout layout;
    private final List<Member> nodes = new ArrayList<>();
    private final Map<String, List<Integer>> nodesByRegion = new LinkedHashMap<>();
    private final Zones zones = new Zones(nodes);
    private final int[] followersOn;

    private Founding(Layout layout, List<Founder> founders) {
        this.layout = layout;
        followersOn = new int[founders.size()];
        for (Founder founder : founders) {
            int id = nodes.size();
            nodes.add(new Member(id, founder.name, founder.region, founder.zone, founder.address, Standing.ACTIVE));
            nodesByRegion
                    .computeIfAbsent(founder.region, _ -> new ArrayList<>())
                    .add(id);
        }
    }

    /**
     * What a node starts from. It has no token: {@code init} gives the first. Nodes are numbered in the order given, and kernel {@code k} is led by
     * node {@code k / kernelsPerNode}. A cluster with an origin has that backup's kernels, dealt out among the nodes of their regions.
     *
     * @param oldDigest the first token's, if a release up to 0.5.0 founded the cluster. It only goes into the id.
     * @throws IllegalArgumentException if these nodes cannot hold that layout
     */
    public static ClusterMetadata withoutToken(
            String cluster,
            Layout layout,
            @Nullable String oldDigest,
            List<Founder> founders,
            @Nullable Origin origin) {
        ClusterMetadata full = metadata(cluster, layout, oldDigest == null ? "" : oldDigest, founders, origin);
        boolean isIdDrawn = oldDigest == null && (origin == null || origin.isIdDrawn());
        long id = isIdDrawn ? ClusterId.settingsOf(full.fingerprint()) : full.fingerprint();
        return new ClusterMetadata(
                id, layout, full.map(), full.keepers(), full.firstMembers(), List.of(), full.restoredKernels());
    }

    public static Token firstToken(String digest) {
        return new Token(ADMIN, digest, Grant.everything(ADMIN));
    }

    /** The first metadata as releases up to 0.5.0 made it, with the first token in it. */
    public static ClusterMetadata metadata(
            String cluster, Layout layout, String adminTokenDigest, List<Founder> founders) {
        return metadata(cluster, layout, adminTokenDigest, founders, null);
    }

    public static ClusterMetadata metadata(
            String cluster, Layout layout, String adminTokenDigest, List<Founder> founders, @Nullable Origin origin) {
        Founding founding = new Founding(layout, founders);
        founding.check();
        List<ReplicaSet> seats = founding.seats(origin == null ? founding.usualRegions() : origin.regions());
        ReplicaSet keepers = founding.keepers();
        List<List<Integer>> firstMembers = new ArrayList<>(List.of(keepers.replicas()));
        seats.forEach(seat -> firstMembers.add(seat.replicas()));
        ClusterMap map = new ClusterMap(
                cluster,
                1,
                origin == null ? seats.size() : origin.directoryKernels(),
                founding.nodes,
                seats,
                origin == null ? List.of() : origin.heirs(),
                origin == null ? new TreeMap<>() : origin.aliases());
        List<Token> tokens = List.of(firstToken(adminTokenDigest));
        int restored = origin == null ? 0 : seats.size();
        long fingerprint =
                fingerprint(new ClusterMetadata(0, layout, map, keepers, firstMembers, tokens, restored), origin);
        return new ClusterMetadata(fingerprint, layout, map, keepers, firstMembers, tokens, restored);
    }

    /**
     * It covers the origin's numbers, so a restored cluster refuses the nodes of the old one and of any other restore. Data folders
     * hold it, so the bytes that it digests must never change.
     */
    private static long fingerprint(ClusterMetadata of, @Nullable Origin origin) {
        Encoder out = new Encoder(1024).tag(1).number(origin == null ? 0 : origin.backup() ^ origin.attempt());
        of.layout().write(out);
        if (of.map().hasZones()) {
            of.map().write(out);
        } else {
            of.map().writeWithoutZones(out);
        }
        of.keepers().write(out);
        out.list(of.firstMembers(), (members, to) -> to.list(members, (node, _) -> to.number(node)));
        out.list(of.tokens(), Token::write).number(of.restoredKernels());
        return ByteBuffer.wrap(Tokens.sha256(out.finish())).getLong();
    }

    private void check() {
        if (nodes.isEmpty()) {
            throw new IllegalArgumentException("a cluster needs at least one node");
        }
        if ((long) nodes.size() * layout.kernelsPerNode() > Names.MAX_KERNELS) {
            throw new IllegalArgumentException("a cluster can have at most " + Names.MAX_KERNELS + " kernels");
        }
        int regions = Math.min(layout.replicas(), Placement.SPREAD_REGIONS);
        if (layout.placement() == Placement.SPREAD && nodesByRegion.size() < regions) {
            throw new IllegalArgumentException("replicas that are spread need %d regions, and there are %d"
                    .formatted(regions, nodesByRegion.size()));
        }
        zones.describeGap().ifPresent(gap -> {
            throw new IllegalArgumentException(gap);
        });
        nodesByRegion.forEach((region, members) -> {
            if (members.size() < layout.nodesPerRegion()) {
                throw new IllegalArgumentException(
                        "%d replicas need %d nodes in each region, and %s has %d: add nodes, or set %s"
                                .formatted(
                                        layout.replicas(),
                                        layout.nodesPerRegion(),
                                        region,
                                        members.size(),
                                        layout.replicas() > 3
                                                ? "replicas = 3"
                                                : "replicas = 1 and development = true"));
            }
        });
    }

    private List<String> usualRegions() {
        return nodes.stream()
                .flatMap(node -> Collections.nCopies(layout.kernelsPerNode(), node.region()).stream())
                .toList();
    }

    /** Followers are the next nodes of the region, or the nodes of the same rank in the next regions and then the ones after those. */
    private List<ReplicaSet> seats(List<String> kernelRegions) {
        List<String> regions = List.copyOf(nodesByRegion.keySet());
        Map<String, Integer> dealt = new HashMap<>();
        List<ReplicaSet> seats = new ArrayList<>();
        for (String region : kernelRegions) {
            if (Origin.isGone(region)) {
                seats.add(new ReplicaSet(seats.size(), "", List.of(), List.of()));
                continue;
            }
            if (!regions.contains(region)) {
                throw new IllegalArgumentException(
                        "the backup has kernels in the region " + Labels.printable(region) + ", and no node is there");
            }
            int rank = (dealt.merge(region, 1, Integer::sum) - 1) / layout.kernelsPerNode();
            int regionRank = regions.indexOf(region);
            List<Integer> replicas = new ArrayList<>();
            for (int step = 0; step < layout.replicas(); step++) {
                replicas.add(
                        switch (layout.placement()) {
                            case REGION ->
                                step == 0 ? around(membersOf(region), rank) : follower(region, rank + step, replicas);
                            case SPREAD, SPREADING -> {
                                String there = around(regions, regionRank + step % Placement.SPREAD_REGIONS);
                                yield step < Placement.SPREAD_REGIONS
                                        ? around(membersOf(there), rank)
                                        : follower(there, rank + 1, replicas);
                            }
                        });
            }
            seats.add(new ReplicaSet(seats.size(), region, replicas, List.of()));
        }
        return seats;
    }

    /** Of the nodes that the zones allow, the one that follows the fewest kernels, so that the founders' order does not matter. */
    private int follower(String region, int rank, List<Integer> replicas) {
        List<Integer> members = membersOf(region);
        if (!zones.areUsedIn(region)) {
            return around(members, rank);
        }
        int follower = IntStream.range(rank, rank + members.size())
                .mapToObj(index -> around(members, index))
                .filter(node -> !replicas.contains(node))
                .filter(zones.mayJoin(replicas, region))
                .min(Comparator.comparingInt(node -> followersOn[node]))
                .orElseThrow();
        followersOn[follower]++;
        return follower;
    }

    /** The keepers are in as many regions as there are, so that the metadata outlives any one of three. Of two, the first has most. */
    private ReplicaSet keepers() {
        List<Integer> keepers = new ArrayList<>();
        for (int rank = 0; rank < layout.replicas(); rank++) {
            for (List<Integer> members : nodesByRegion.values()) {
                boolean mayHaveMore = rank < Placement.shareOfRegion(layout.replicas()) || members.contains(0);
                if (rank < members.size() && keepers.size() < layout.replicas() && mayHaveMore) {
                    keepers.add(members.stream()
                            .filter(node -> !keepers.contains(node))
                            .filter(zones.mayJoin(
                                    keepers, nodes.get(members.getFirst()).region()))
                            .findFirst()
                            .orElseThrow());
                }
            }
        }
        return new ReplicaSet(ClusterMetadata.KEEPERS, nodes.getFirst().region(), keepers, List.of());
    }

    private List<Integer> membersOf(String region) {
        return nodesByRegion.getOrDefault(region, List.of());
    }

    private static <T> T around(List<T> ring, int index) {
        return ring.get(index % ring.size());
    }
}
