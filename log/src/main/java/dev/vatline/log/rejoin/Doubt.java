package dev.vatline.log.rejoin;

/** Why a replica cannot go on with the members that answer. */
public enum Doubt {
    NONE,
    /** No note in memory vouches for its disk. */
    OLD_DISK,
    /** Its disk matches its note, but too few peers can say that its node has not run elsewhere. */
    OTHER_MACHINE,
    /** The keepers have not said whether the reserve may have voted. */
    KEEPERS_SILENT,
    TOO_FEW_VOTERS,
    /** The reserve could elect it, but the keepers have not given it the permit. */
    NO_PERMIT
}
