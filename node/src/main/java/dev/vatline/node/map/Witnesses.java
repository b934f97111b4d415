package dev.vatline.node.map;

import dev.vatline.node.charter.Charter;

/**
 * What others have said of the charter since this process began. A group's only founder needs no vote, so nobody in the
 * group can stop it from starting afresh one that has moved away. A node that has lost its charter would do just that.
 * The first loop changes this, and any may read it.
 */
final class Witnesses {
    private static final long UNHEARD = Long.MAX_VALUE;

    private volatile long keepersVersion = UNHEARD;
    private volatile long peersVersion = UNHEARD;

    /** Returns whether this is the leading keeper's first word. */
    boolean keeperHas(long version) {
        boolean isFirst = keepersVersion == UNHEARD;
        if (isFirst) {
            keepersVersion = version;
        }
        return isFirst;
    }

    /** Returns whether this is the first word of any other node. */
    boolean peerHas(long version) {
        boolean isFirst = peersVersion == UNHEARD;
        if (isFirst) {
            peersVersion = version;
        }
        return isFirst;
    }

    /** Whether a charter is recent enough to name every node that could have a group's history. */
    boolean allowFounding(Charter charter, int group) {
        if (charter.firstMembers(group).size() > 1) {
            return true;
        }
        return group == Charter.KEEPERS
                ? charter.map().nodes().size() == 1 || charter.version() >= peersVersion
                : charter.version() >= keepersVersion;
    }
}
