package dev.vatline.simulator;

/** Says which shard of the directory has a name. */
public final class Shards {
    private Shards() {}

    /** Saved rows depend on this hash, so it never changes. */
    public static int numberOf(String name, World world) {
        long mixed = name.hashCode() * 0x9E37_79B9_7F4A_7C15L;
        long hash = ((mixed ^ (mixed >>> 32)) * 0xD6E8_FEB8_6659_FD93L) >>> 24;
        return (int) (hash % world.map().directoryKernels());
    }
}
