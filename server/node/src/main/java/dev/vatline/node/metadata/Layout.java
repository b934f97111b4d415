package dev.vatline.node.metadata;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.platform.wire.ClusterMap;
import java.util.List;

/** How a cluster spreads its kernels. Once it is founded the placement can change, and the two counts can rise. */
public record Layout(int replicas, Placement placement, int kernelsPerNode) {
    public static final int MAX_KERNELS_PER_NODE = 64;

    /** How many replicas a kernel can have. Two stop when either does, and five outlive no more than three: see journal/design/six-replicas.md. */
    public static final List<Integer> COUNTS = List.of(1, 3, 6);

    private static final int MOST_KERNELS_UNASKED = 16;
    private static final long HEAP_BYTES_PER_KERNEL = 512 << 20;

    /** Among more kernels than this, few calls share a packet, and the network needs as many cores as they do. */
    private static final int MANY_KERNELS = 64;

    /** A spread kernel's packets also pass through its followers, and bring notices. See journal/design/kernels-for-cores.md. */
    private static final int MANY_SPREAD_KERNELS = 32;

    /** How many kernels suit a machine among so many. A third of its cores go to syncs, checkpoints and the collector. */
    public static int kernelsFor(int cores, long heapBytes, int nodes, boolean areSpread) {
        int many = areSpread ? MANY_SPREAD_KERNELS : MANY_KERNELS;
        int byCores = Math.clamp(many / nodes, cores / 3, cores * 2 / 3);
        return Math.clamp(Math.min(byCores, heapBytes / HEAP_BYTES_PER_KERNEL), 1, MOST_KERNELS_UNASKED);
    }

    /** With at least this many kernels for each node. */
    public Layout raisedTo(int kernels) {
        return new Layout(replicas, placement, Math.clamp(kernels, kernelsPerNode, MAX_KERNELS_PER_NODE));
    }

    public Layout withReplicas(int count) {
        return new Layout(count, placement, kernelsPerNode);
    }

    public Layout with(Placement next) {
        return new Layout(replicas, next, kernelsPerNode);
    }

    /** Whether no kernel can commit within one region. */
    public boolean spansRegions() {
        return placement == Placement.SPREAD && replicas > 1;
    }

    /** How many nodes a region must have to hold a kernel. */
    public int nodesPerRegion() {
        return placement == Placement.REGION ? replicas : Placement.shareOfRegion(replicas);
    }

    public void write(Encoder out) {
        out.number(replicas).text(placement.name()).number(kernelsPerNode);
    }

    public static Layout read(Decoder in) {
        return new Layout(in.count(), ClusterMap.constant(Placement.class, in), in.count());
    }
}
