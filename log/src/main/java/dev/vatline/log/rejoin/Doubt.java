package dev.vatline.log.rejoin;

/** Why a replica cannot go on with the members that answer. */
public enum Doubt {
    NONE,
    /** Its disk could be an old copy. */
    OLD_DISK,
    /** The keepers have not decided whether the reserve may vote. */
    KEEPERS_SILENT,
    TOO_FEW_VOTERS,
    /** The reserve could elect it, but the keepers have not given it the permit. */
    NO_PERMIT
}
