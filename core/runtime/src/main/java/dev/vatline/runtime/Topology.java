package dev.vatline.runtime;

import dev.vatline.base.Versions;
import java.util.List;
import java.util.Set;

/** The cluster's kernels, as this node knows them. Any kernel's thread may call it, and it must not block. */
public interface Topology {
    /** How many parts the directory has. It is the same everywhere for the cluster's life. */
    int shards();

    /** The region of each kernel, by its number. The list is immutable, and a later one may differ. */
    List<String> regions();

    /** The kernel that holds a part of the directory: the one of that number, or its heir. */
    default int kernelOfShard(int shard) {
        return shard;
    }

    /** Saved rows depend on this, so it can never change. {@code String.hashCode} is fixed by its specification. */
    static long hash(String name) {
        long mixed = name.hashCode() * 0x9E37_79B9_7F4A_7C15L;
        return ((mixed ^ (mixed >>> 32)) * 0xD6E8_FEB8_6659_FD93L) >>> 24;
    }

    default int shardOf(String name) {
        return Math.floorMod(hash(name), shards());
    }

    /** The kernel whose host has a name's row. */
    default int kernelOfName(String name) {
        return kernelOfShard(shardOf(name));
    }

    default boolean isAbandoned(int kernel) {
        return false;
    }

    /** Whether some kernel has been abandoned, and its last repair has yet to be made. */
    default boolean isRepairing() {
        return false;
    }

    /** The kernel that a number stands for: itself, unless format 3 merged it into another. */
    default int successorOf(int kernel) {
        return kernel;
    }

    /** The kernel that takes the place of one that is being retired or has been, or itself. */
    default int destinationOf(int kernel) {
        return kernel;
    }

    /** Whether a kernel takes no new vats. */
    default boolean isRetiring(int kernel) {
        return destinationOf(kernel) != kernel;
    }

    /** Up to two kernels whose commits outlive all of this one's disks, and its region if any do. A small cluster has none. */
    default List<Integer> kernelsApartFrom(int kernel) {
        return List.of();
    }

    /** Tells a cluster from the one whose backup it was restored from. */
    default long fingerprint() {
        return 0;
    }

    /** Whether the cluster was founded from a backup, so that another may have gone on from the same state. */
    default boolean isRestored() {
        return false;
    }

    /** The cluster's version, whose forms every node can read. */
    default int clusterVersion() {
        return Versions.OF_RELEASE.newest();
    }

    /** The names and prefixes that operators have paused. */
    default List<String> pauses() {
        return List.of();
    }

    default boolean isPaused(String vat) {
        List<String> paused = pauses();
        return !paused.isEmpty() && Grant.matches(paused, vat);
    }

    /** How much a vat may have saved, if this node leads it. */
    default long quotaBytes(String vat, int kernel) {
        return Long.MAX_VALUE;
    }

    default Callers callers() {
        return Callers.NONE;
    }

    /** Asks, without waiting, for these methods to be among the {@link #callers}, and perhaps for every holder if none is. */
    default void askForCallers(Set<String> methods, boolean needsHolders) {}

    /** How long a recorded turn is kept. */
    default long historyMillis() {
        return Long.MAX_VALUE;
    }

    /** A cluster that never grows, in which every kernel holds a part of the directory. */
    static Topology fixed(List<String> regions) {
        record Fixed(int shards, List<String> regions) implements Topology {}
        return new Fixed(regions.size(), List.copyOf(regions));
    }
}
