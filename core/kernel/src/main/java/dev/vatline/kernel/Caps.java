package dev.vatline.kernel;

import dev.vatline.base.Limits;

/**
 * How much one source may have under way. A connection is a client's session, or one vat's traffic to one kernel.
 *
 * @param softBytes past this much undelivered on a connection, its source is slowed
 * @param hardBytes past this much, the connection is cut
 * @param linkBytes past this much unacknowledged on a link, every connection on it is cut
 * @param slowestBytesPerSecond no source is slowed below this
 * @param clientReferences a client that holds more references than this is cut
 * @param heapBytes this kernel's share of its node's heap, from which the limits on memory follow
 * @param nodeBytes what all of the node's kernels have together
 */
public record Caps(
        long softBytes,
        long hardBytes,
        long linkBytes,
        long slowestBytesPerSecond,
        long clientReferences,
        long heapBytes,
        long nodeBytes) {
    public static final Caps DEFAULT = new Caps(64L << 20, 1L << 30, 16L << 30, 64 << 10, 1_000_000);

    /** What a reference that a turn saves takes of the heap, until its batch ends. */
    public static final int REFERENCE_BYTES = 580;

    /** What a node needs for itself, and for buffers whose size is fixed. */
    private static final long NODE_BYTES = 32 << 20;

    public Caps {
        if (softBytes < 1
                || hardBytes < softBytes
                || linkBytes < 1
                || slowestBytesPerSecond < 1
                || clientReferences < 1) {
            throw new IllegalArgumentException(
                    "caps must be positive, and the hard cap must not be below the soft limit");
        }
    }

    /** For a heap that is large enough to lower no limit. */
    public Caps(long softBytes, long hardBytes, long linkBytes, long slowestBytesPerSecond, long clientReferences) {
        this(softBytes, hardBytes, linkBytes, slowestBytesPerSecond, clientReferences, Long.MAX_VALUE, Long.MAX_VALUE);
    }

    /** For one of the kernels that a node leads. */
    public Caps forHeap(long nodeHeapBytes, int kernels) {
        long allBytes = Math.max(nodeHeapBytes - NODE_BYTES, nodeHeapBytes / 4);
        return new Caps(
                softBytes, hardBytes, linkBytes, slowestBytesPerSecond, clientReferences, allBytes / kernels, allBytes);
    }

    /** The largest value. A turn can make three, and until they have left there are up to seven copies of each. */
    public int valueBytes() {
        return (int) Math.min(Limits.VALUE_BYTES, Long.highestOneBit(heapBytes / 26));
    }

    public int turnBytes() {
        return valueBytes() * (Limits.TURN_BYTES / Limits.VALUE_BYTES);
    }

    /** How many different references a turn may save, or half as many send. More would fill even an idle node's heap. */
    public long turnReferences() {
        return nodeBytes / REFERENCE_BYTES;
    }

    /** How many references the answers to a waiting message may bring it. One step delivers them all. */
    public long lateReferences() {
        return Math.min(100_000, nodeBytes / 12_000);
    }

    /** How many seams a move may hand over. They all go in one step, which takes a few seconds at the most. */
    public long seamsAtOnce() {
        return Math.min(500_000, nodeBytes / 1000);
    }

    /** The largest packet that a client may send. */
    public int packetBytes() {
        return valueBytes() * (Limits.PACKET_BYTES / Limits.VALUE_BYTES);
    }

    /** What may be on its way out at once: this much to clients, and as much to other kernels. */
    public long leavingBytes() {
        return heapBytes / 16;
    }

    /** A table's cache takes up to about 300 bytes a row, and about ten tables can be full at once. */
    public long mostCachedRows() {
        return heapBytes / 14_000;
    }
}
