package dev.vatline.kernel.frame;

/** What a kernel knows of a merge. It only ever learns a later stage. Stored by position. */
public enum MergeStage {
    /** No vat may move to the retiring kernel. */
    ANNOUNCED,
    /** Its rows are going to its heir, and it passes every frame on. Only those two know this stage. */
    HANDING_OVER,
    /** Its heir has its rows, so frames go there. Those that must follow one to the retiring kernel need a splice. */
    MERGED,
    /** All that was sent to it has passed, and all that it sent. */
    FLUSHED,
    /** It has stopped for good. */
    GONE
}
