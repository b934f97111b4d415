package dev.vatline.base;

/** Sizes that are the same in every cluster. Input past one is refused, and changes nothing. */
public final class Limits {
    /** One message, result, row or object's fields. */
    public static final int VALUE_BYTES = 16 << 20;

    /** One frame: a chain's messages, and the values of the settled promises that they mention. */
    public static final int FRAME_BYTES = 32 << 20;

    /** All that one turn or one client request sends and saves. */
    public static final int TURN_BYTES = 48 << 20;

    /** The references in one entry of a feed. Their copies fit in a frame beside the largest value. */
    public static final int FEED_REFERENCES = 200_000;

    /** The promises among them. The step that reads the entry may have to make a new one for each. */
    public static final int FEED_PROMISES = 50_000;

    /** One packet between kernels, or between a client and a kernel. */
    public static final int PACKET_BYTES = 64 << 20;

    /** A larger value is stored and sent in parts of this size. */
    public static final int PART_BYTES = 128 << 10;

    /** Many messages can mention a settled promise's value without a copy each, so it counts as at most this much in a turn. */
    public static final int SHARED_BYTES = 512;

    /** The acts of one turn or one client request. */
    public static final int TURN_ACTS = 100_000;

    /** One read of an object's rows ends with the row that brings it to this size. */
    public static final int PAGE_BYTES = 4 << 20;

    /** A row's key, a session's name, a label or an idempotency key. */
    public static final int KEY_BYTES = 4096;

    /** The promises, each resolved to the next and each held by a program, that a call or a watch can go through. */
    public static final int PATH_PROMISES = 4096;

    private Limits() {}
}
