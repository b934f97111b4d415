package dev.vatline.node.map;

import dev.vatline.node.metadata.ClusterMetadata;

/**
 * What others have said of the metadata since this process began. A group's only founder needs no vote, so nobody in the
 * group can stop it from starting afresh one that has moved away. A node that has lost its metadata would do just that.
 * And founders that have all lost their disks look to each other like a new group, so only the keepers can stop them.
 * The first loop changes this, and any may read it.
 */
final class Witnesses {
    private static final long UNHEARD = Long.MAX_VALUE;

    private volatile long keepersVersion = UNHEARD;
    private volatile long peersVersion = UNHEARD;
    private volatile int provenKernels;

    /** Notes the first answer from the map's leader, and returns whether this is it. */
    boolean keeperHas(long version) {
        boolean isFirst = keepersVersion == UNHEARD;
        if (isFirst) {
            keepersVersion = version;
        }
        return isFirst;
    }

    /** Notes that the keepers have answered for a map of so many kernels, and returns whether those are more than before. */
    boolean keepersKnow(int kernels) {
        boolean areMore = kernels > provenKernels;
        if (areMore) {
            provenKernels = kernels;
        }
        return areMore;
    }

    /** Whether they have answered for a kernel. Keepers that lost their disks may not have known of it when they last did. */
    boolean covers(int kernel) {
        return kernel < provenKernels;
    }

    /** Notes the first version heard from any other node, and returns whether this is it. */
    boolean peerHas(long version) {
        boolean isFirst = peersVersion == UNHEARD;
        if (isFirst) {
            peersVersion = version;
        }
        return isFirst;
    }

    /** Whether the metadata is recent enough to name all who could have a group's history, and the keepers have had their say. */
    boolean allowFounding(ClusterMetadata metadata, int group) {
        if (metadata.firstMembers(group).size() > 1) {
            return group == ClusterMetadata.KEEPERS || keepersVersion != UNHEARD;
        }
        return group == ClusterMetadata.KEEPERS
                ? metadata.map().nodes().size() == 1 || metadata.version() >= peersVersion
                : metadata.version() >= keepersVersion;
    }
}
