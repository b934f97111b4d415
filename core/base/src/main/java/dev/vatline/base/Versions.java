package dev.vatline.base;

/**
 * The cluster versions that a release has. One number covers every packet and every stored format.
 *
 * <p>A node reads the forms of all its versions, and writes only those of its cluster's. So two releases that share a version
 * can serve together. journal/design/rolling-upgrades.md says how to add one.
 */
public record Versions(int oldest, int newest) {
    /** That of release 0.4.0, and the first. No node serves at it, but stored data may name it. */
    public static final int V4 = 4;

    /** That of release 0.5.0. Data of any earlier release opens at it. */
    public static final int V5 = 5;

    /** That of release 0.6.0. A row or a packet that 0.5.0 lacks waits for it. */
    public static final int V6 = 6;

    /** That of release 0.7.0. A row or a packet that 0.6.0 lacks waits for it. */
    public static final int V7 = 7;

    public static final Versions OF_RELEASE = new Versions(5, 7);

    public boolean has(int version) {
        return oldest <= version && version <= newest;
    }

    @Override
    public String toString() {
        return oldest == newest ? "only version " + oldest : "only versions " + oldest + " to " + newest;
    }
}
