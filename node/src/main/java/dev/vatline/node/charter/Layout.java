package dev.vatline.node.charter;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.platform.wire.ClusterMap;

/** How a cluster spreads its kernels. Only the placement can change once the cluster is founded. */
public record Layout(int replicas, Placement placement, int kernelsPerNode) {
    public static final int MAX_KERNELS_PER_NODE = 64;

    public Layout with(Placement next) {
        return new Layout(replicas, next, kernelsPerNode);
    }

    /** How many nodes a region must have to hold a kernel. */
    int nodesPerRegion() {
        return placement == Placement.REGION ? replicas : 1;
    }

    public void write(Encoder out) {
        out.number(replicas).text(placement.name()).number(kernelsPerNode);
    }

    public static Layout read(Decoder in) {
        return new Layout(in.count(), ClusterMap.constant(Placement.class, in), in.count());
    }
}
