package dev.vatline.kernel;

/** How far a kernel is from being retired. */
public enum MergeProgress {
    HAS_VATS,
    /** It has only its host, its sessions and its promises, which a merge takes along. */
    EMPTY,
    /** Those rows are on their way to its heir, so it serves no clients. */
    MERGING,
    /** Its heir has all its rows, and serves its clients. */
    MERGED,
    /** No kernel needs anything more of it. */
    DONE,
    /** As {@link #DONE}, but some fences name frames that were stranded in it. Kernels that are made later are not told which. */
    DONE_WITH_STRANDED
}
