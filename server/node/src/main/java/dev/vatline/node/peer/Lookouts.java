package dev.vatline.node.peer;

import dev.vatline.base.Versions;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Self;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Has a node of another region checked by its neighbour. Between regions one lost packet looks like silence for longer than
 * {@link LifeChecks} wait, but here a loss can only delay the verdict. It needs version 6. See journal/faults-when-safe.md.
 */
final class Lookouts {
    private static final long PATIENCE_NANOS = 2 * UsualStalls.LONGEST_MILLIS * 1_000_000;

    private final Loop loop;
    private final Self self;
    private final Channels channels;
    private final Map<Long, Runnable> questions = new HashMap<>();

    /** For each distant holder of this node's groups. */
    private final Map<Integer, Integer> lookouts = new HashMap<>();

    /** The lookouts of distant leaders, and the node whose lookout this one is. */
    private List<Integer> contacts = List.of();

    private long lastQuestion;

    Lookouts(Loop loop, Self self, Channels channels) {
        this.loop = loop;
        this.self = self;
        this.channels = channels;
        // An answer to an earlier process must not match.
        lastQuestion = loop.wallMillis() * 1_000;
    }

    /** Takes the groups that this node holds. */
    void follow(ClusterMetadata metadata, List<ReplicaSet> seats) {
        ClusterMap map = metadata.map();
        List<ReplicaSet> spread = seats.stream()
                .filter(seat -> metadata.clusterVersion() >= Versions.V6 && seat.kernel() != ClusterMetadata.KEEPERS)
                .filter(seat -> seat.holders().stream().anyMatch(holder -> map.areApart(self.id(), holder)))
                .toList();
        lookouts.clear();
        spread.stream()
                .flatMap(seat -> seat.holders().stream())
                .filter(holder -> map.areApart(self.id(), holder))
                .forEach(holder -> beside(map, holder, 1).ifPresent(lookout -> lookouts.put(holder, lookout)));
        contacts = Stream.concat(
                        spread.stream()
                                .flatMap(seat -> Stream.ofNullable(
                                        lookouts.get(seat.replicas().getFirst()))),
                        spread.isEmpty() ? Stream.empty() : beside(map, self.id(), -1).stream())
                .distinct()
                .toList();
    }

    /** A connection takes too long to make when it is needed. */
    void tick() {
        contacts.forEach(node -> channels.warm(node, Lane.CONTROL));
    }

    /** Does nothing unless the node is in another region. */
    void ask(int node, long lateMillis, Runnable ifSilent) {
        Integer lookout = lookouts.get(node);
        if (lookout != null && channels.warm(lookout, Lane.CONTROL)) {
            long question = ++lastQuestion;
            questions.put(question, ifSilent);
            loop.schedule(PATIENCE_NANOS, () -> questions.remove(question));
            channels.send(lookout, Lane.CONTROL, new PeerMessage.Suspicion(question, node, lateMillis), false);
        }
    }

    void take(PeerMessage.Silence verdict) {
        Optional.ofNullable(questions.remove(verdict.question())).ifPresent(Runnable::run);
    }

    /** The member that is so many places on in the ring of a node's region, unless it is alone there. */
    private static Optional<Integer> beside(ClusterMap map, int node, int places) {
        List<Integer> ring = map.members().stream()
                .map(ClusterMap.Member::id)
                .filter(member -> !map.areApart(node, member))
                .toList();
        return ring.size() > 1 && ring.contains(node)
                ? Optional.of(ring.get(Math.floorMod(ring.indexOf(node) + places, ring.size())))
                : Optional.empty();
    }
}
