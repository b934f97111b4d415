package dev.vatline.node.map;

import dev.vatline.node.charter.Charter;
import java.util.BitSet;

/**
 * What others have said of the charter since this process began. A group's only founder needs no vote, so nobody in the
 * group can stop it from starting afresh one that has moved away. A node that has lost its charter would do just that.
 * And founders that have all lost their disks look to each other like a new group, so only the keepers can stop them.
 * The first loop changes this, and any may read it.
 */
final class Witnesses {
    private static final long UNHEARD = Long.MAX_VALUE;

    private volatile long keepersVersion = UNHEARD;
    private volatile long peersVersion = UNHEARD;
    private volatile BitSet startedKernels = new BitSet();

    /** Notes the first answer from the map's leader, and returns whether this is it. */
    boolean keeperHas(long version, byte[] started) {
        boolean isFirst = keepersVersion == UNHEARD;
        if (isFirst) {
            startedKernels = BitSet.valueOf(started);
            keepersVersion = version;
        }
        return isFirst;
    }

    /** Notes the first version heard from any other node, and returns whether this is it. */
    boolean peerHas(long version) {
        boolean isFirst = peersVersion == UNHEARD;
        if (isFirst) {
            peersVersion = version;
        }
        return isFirst;
    }

    /** Whether a group is not known to have served, and a charter is recent enough to name all who could have its history. */
    boolean allowFounding(Charter charter, int group) {
        int founders = charter.firstMembers(group).size();
        if (founders > 1) {
            boolean hasNoWitness =
                    group == Charter.KEEPERS || charter.map().nodes().size() == founders;
            return hasNoWitness || (keepersVersion != UNHEARD && !startedKernels.get(group));
        }
        return group == Charter.KEEPERS
                ? charter.map().nodes().size() == 1 || charter.version() >= peersVersion
                : charter.version() >= keepersVersion;
    }
}
