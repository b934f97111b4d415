package dev.vatline.node.metadata;

import dev.vatline.platform.wire.ClusterMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Says which of a node's loops has each group. Any loop may ask.
 *
 * <p>The loops form one set, or one set for each region of a spread cluster. A kernel is in the set of its own region on every
 * node. So followers never wait behind turns, a lost region's kernels get loops to themselves, and logs' packets and notices
 * reach their loops with no hand-off. See journal/loops-for-followers.md.
 *
 * <p>A group keeps its loop until the process ends, whatever becomes of the map. Two loops could otherwise open one folder.
 */
public final class GroupLoops {
    private final Supplier<ClusterMap> map;
    private final int sets;
    private final int loopsOfSet;
    private final Map<Integer, Integer> fixed = new ConcurrentHashMap<>();

    public GroupLoops(Supplier<ClusterMap> map, int loops, int sets) {
        this.map = map;
        this.sets = sets;
        loopsOfSet = loops / sets;
    }

    /** For a group that this node is to hold. */
    public int fix(int group) {
        return fixed.computeIfAbsent(group, this::choose);
    }

    /** A message can name a kernel before the map does. That goes to a loop of the first set, and fixes nothing. */
    public int of(int group) {
        Integer known = fixed.get(group);
        if (known != null) {
            return known;
        }
        return group < map.get().kernels().size() ? fix(group) : ClusterMetadata.loopOf(group, loopsOfSet);
    }

    private int choose(int group) {
        ClusterMap now = map.get();
        int region = group < now.kernels().size()
                ? Math.max(0, now.regions().indexOf(now.kernel(group).region()))
                : 0;
        return region % sets * loopsOfSet + ClusterMetadata.loopOf(group, loopsOfSet);
    }
}
