package dev.vatline.runtime.host;

/**
 * The vat or the session that has made a request about a name.
 *
 * @param host the kernel whose host took the request
 * @param isAway whether the vat had moved out of that kernel
 */
record Asker(int host, long vat, boolean isAway) {
    /** Whether this one's requests about a name reach the name's shard in order with the other's. */
    boolean keepsOrderWith(Asker other) {
        return vat == other.vat || (host == other.host && !isAway && !other.isAway);
    }
}
