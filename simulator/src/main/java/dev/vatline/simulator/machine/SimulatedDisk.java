package dev.vatline.simulator.machine;

import dev.vatline.log.Storage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A machine's disk, which outlives its processes. Killing a process does nothing to it. Call {@link #losePower}, {@link
 * #restore} and {@link #erase} only when no process is using it.
 */
public final class SimulatedDisk {
    /** The contents of a disk at one moment. */
    public static final class Image {
        private final SimulatedFolder root;

        private Image(SimulatedFolder root) {
            this.root = root;
        }
    }

    private final RandomGenerator random;
    private SimulatedFolder root = new SimulatedFolder();
    private long leastSyncNanos = 200_000;
    private long mostSyncNanos = 1_000_000;
    private boolean full;
    private boolean failingSyncs;
    private long syncs;
    private long writesUntilCrash;
    private @Nullable Runnable crash;

    public SimulatedDisk(RandomGenerator random) {
        this.random = random;
    }

    /** What a process is given at its start. */
    public Storage storage() {
        return new Storage(new Mount(this, root, "disk"), folder -> ((Mount) folder).checkpoint());
    }

    /** Each sync takes a time in this range. Both can be zero. */
    public void setSyncNanos(long least, long most) {
        leastSyncNanos = least;
        mostSyncNanos = most;
    }

    /** Loses any part of what was not synced: sectors, lengths, and the making, renaming and deleting of files. */
    public void losePower() {
        root.losePower(random);
    }

    /**
     * Ends the process that attempts the {@code count}th write, sync or change of name from now, before it happens.
     * Runs {@code then} at that moment, which may go on to cut the power.
     */
    public void crashAtWrite(long count, Runnable then) {
        writesUntilCrash = count;
        crash = then;
    }

    public void cancelCrash() {
        crash = null;
    }

    public Image copy() {
        return new Image(root.copy());
    }

    public void restore(Image image) {
        root = image.root.copy();
    }

    public void erase() {
        root = new SimulatedFolder();
    }

    /** Whether a checkpoint has damage that no read has met yet. */
    public boolean hidesDamage() {
        return root.hidesDamage();
    }

    /** Damages one file or checkpoint, and returns false if the disk holds nothing. */
    public boolean corrupt() {
        return root.corrupt(random);
    }

    /** While it is full, whatever needs more room fails, perhaps after part of it was written. */
    public void setFull(boolean full) {
        this.full = full;
    }

    public void failSyncs(boolean failing) {
        failingSyncs = failing;
    }

    public long syncs() {
        return syncs;
    }

    public long usedBytes() {
        return root.bytes();
    }

    long drawSyncNanos() {
        return leastSyncNanos == mostSyncNanos ? leastSyncNanos : random.nextLong(leastSyncNanos, mostSyncNanos + 1);
    }

    RandomGenerator random() {
        return random;
    }

    void beforeWrite() {
        if (crash != null && --writesUntilCrash <= 0) {
            Runnable then = crash;
            crash = null;
            then.run();
            throw new SimulatedProcess.Death();
        }
    }

    /** Throws if the disk is full, after running {@code partly}. */
    void needRoom(Runnable partly) {
        if (full) {
            partly.run();
            throw failure("No space left on device");
        }
    }

    /** Throws if syncs fail, after running {@code partly}. */
    void beforeSync(Runnable partly) {
        beforeWrite();
        syncs++;
        if (failingSyncs) {
            partly.run();
            throw failure("Input/output error");
        }
    }

    private static UncheckedIOException failure(String message) {
        return new UncheckedIOException(message, new IOException(message));
    }
}
