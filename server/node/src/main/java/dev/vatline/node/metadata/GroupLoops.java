package dev.vatline.node.metadata;

import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Says which of a node's loops has each group. Any loop may ask.
 *
 * <p>The loops form one set, or one set for each region of a spread cluster. A kernel is in the set of its own region on every
 * node. So followers never wait behind turns, a lost region's kernels get loops to themselves, and logs' packets and notices
 * reach their loops with no hand-off. Beside several sets there is a spare loop. A kernel that this node is given to lead takes
 * that, or else another that has no leader, if its usual loop has one. So does a spread kernel that it follows in the leader's own
 * region, since it is next in line to lead that. See journal/design/loops-for-followers.md.
 *
 * <p>A group keeps its loop until the process ends, whatever becomes of the map. Two loops could otherwise open one folder.
 */
public final class GroupLoops {
    private final Supplier<ClusterMap> map;
    private final IntSupplier self;
    private final int sets;
    private final int loopsOfSet;
    private final Map<Integer, Integer> fixed = new ConcurrentHashMap<>();

    /** @param loops as {@link #count} gives it */
    public GroupLoops(Supplier<ClusterMap> map, IntSupplier self, int loops, int sets) {
        this.map = map;
        this.self = self;
        this.sets = sets;
        loopsOfSet = loops / sets;
    }

    /** How many loops a node needs. */
    public static int count(int sets, int loopsOfSet) {
        return sets * loopsOfSet + (sets > 1 ? 1 : 0);
    }

    /** For a group whose folder this node is to open. */
    public int fix(int group) {
        Integer known = fixed.get(group);
        if (known != null) {
            return known;
        }
        synchronized (this) {
            ClusterMap now = map.get();
            // Leaders choose first, since a usual loop spares them the hand-offs.
            now.liveKernels().stream().filter(this::isLedHere).forEach(seat -> fix(now, seat.kernel()));
            return fix(now, group);
        }
    }

    /** A message can name a kernel before the map puts it on this node. That goes to its usual loop, and fixes nothing. */
    public int of(int group) {
        Integer known = fixed.get(group);
        if (known != null) {
            return known;
        }
        ClusterMap now = map.get();
        boolean isHeld = group == ClusterMetadata.KEEPERS
                || (isKernel(now, group) && now.kernel(group).holders().contains(self.getAsInt()));
        return isHeld ? fix(group) : usualLoop(now, group);
    }

    private int fix(ClusterMap now, int group) {
        return fixed.computeIfAbsent(group, _ -> choose(now, group));
    }

    private int choose(ClusterMap now, int group) {
        int usual = usualLoop(now, group);
        Predicate<ReplicaSet> mayLead = seat -> isLedHere(seat) || isNextInLine(now, seat);
        if (sets == 1 || !isKernel(now, group) || !mayLead.test(now.kernel(group))) {
            return usual;
        }
        List<Integer> taken = now.liveKernels().stream()
                .filter(isLedHere(now.kernel(group)) ? this::isLedHere : mayLead)
                .flatMap(seat -> Stream.ofNullable(fixed.get(seat.kernel())))
                .toList();
        int first = usual - usual % loopsOfSet;
        int spare = sets * loopsOfSet;
        return IntStream.concat(
                        IntStream.of(usual, spare),
                        IntStream.range(first, first + spare).map(loop -> loop % spare))
                .boxed()
                .min(Comparator.comparingInt(loop -> Collections.frequency(taken, loop)))
                .orElseThrow();
    }

    private int usualLoop(ClusterMap now, int group) {
        int region = isKernel(now, group)
                ? Math.max(0, now.regions().indexOf(now.kernel(group).region()))
                : 0;
        return region % sets * loopsOfSet + ClusterMetadata.loopOf(group, loopsOfSet);
    }

    private boolean isLedHere(ReplicaSet seat) {
        return seat.replicas().indexOf(self.getAsInt()) == 0;
    }

    /** Whether this node is the only follower in its leader's region. */
    private boolean isNextInLine(ClusterMap now, ReplicaSet seat) {
        return seat.replicas().stream()
                .skip(1)
                .filter(node ->
                        now.regionOf(node).equals(now.regionOf(seat.replicas().getFirst())))
                .toList()
                .equals(List.of(self.getAsInt()));
    }

    private static boolean isKernel(ClusterMap now, int group) {
        return group < now.kernels().size();
    }
}
