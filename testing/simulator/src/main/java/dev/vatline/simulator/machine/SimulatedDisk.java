package dev.vatline.simulator.machine;

import dev.vatline.log.Storage;
import dev.vatline.platform.disk.UnreadableException;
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

    private record Written(SimulatedFile file, int offset, int length) {}

    private static final long UNLIMITED = 1L << 60;

    private final RandomGenerator random;
    private SimulatedFolder root = new SimulatedFolder();
    private long leastSyncNanos = 200_000;
    private long mostSyncNanos = 1_000_000;
    private long syncDelayNanos;
    private long othersBytes;
    private long capacityBytes = UNLIMITED;
    private @Nullable Written lastLogWrite;
    private boolean failingUnlinks;
    private boolean failingSyncs;
    private long syncs;
    private long writesUntilCrash;
    private @Nullable Runnable crash;

    public SimulatedDisk(RandomGenerator random) {
        this.random = random;
    }

    /** What a process is given at its start. */
    public Storage storage() {
        return new Storage(new Mount(this, root, "disk"), Mount.CHECKPOINTS);
    }

    /** Each sync takes a time in this range. Both can be zero. */
    public void setSyncNanos(long least, long most) {
        leastSyncNanos = least;
        mostSyncNanos = most;
    }

    public void delaySyncs(long nanos) {
        syncDelayNanos = nanos;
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
        capacityBytes = full ? 0 : UNLIMITED;
    }

    /** Shrinks it to what it holds and this much more, until {@code setFull(false)}. Deleting files then makes room. */
    public void leaveRoom(long bytes) {
        capacityBytes = usedBytes() + bytes;
    }

    /** Puts it on a volume of which other programs use a part, until {@code setFull(false)}. */
    public void shareVolume(long totalBytes, long usedByOthers) {
        othersBytes = usedByOthers;
        capacityBytes = totalBytes - usedByOthers;
    }

    /** While this is set, half of all attempts to delete a file fail. */
    public void failUnlinks(boolean failing) {
        failingUnlinks = failing;
    }

    /**
     * Spoils reads of the last frame that was written to a log, until {@link #readRightly}: a bit is flipped, or a sector
     * is zero or unreadable. Call it only when no process is using the disk.
     */
    public void misreadLastWrite() {
        if (lastLogWrite instanceof Written(SimulatedFile file, int offset, int length)) {
            SimulatedFile.Misreading[] kinds = SimulatedFile.Misreading.values();
            file.misreadAt(offset + random.nextInt(length), kinds[random.nextInt(kinds.length)]);
        }
    }

    public void readRightly() {
        root.readRightly();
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
        return syncDelayNanos
                + (leastSyncNanos == mostSyncNanos
                        ? leastSyncNanos
                        : random.nextLong(leastSyncNanos, mostSyncNanos + 1));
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

    long totalBytes() {
        return capacityBytes == UNLIMITED ? UNLIMITED : othersBytes + Math.max(capacityBytes, usedBytes());
    }

    long freeBytes() {
        return capacityBytes == UNLIMITED ? UNLIMITED : Math.max(0, capacityBytes - usedBytes());
    }

    boolean failsUnlink() {
        return failingUnlinks && random.nextBoolean();
    }

    void wroteLog(SimulatedFile file, int offset, int length) {
        lastLogWrite = new Written(file, offset, length);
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

    static UncheckedIOException full() {
        return failure("No space left on device");
    }

    static UnreadableException unreadable() {
        return new UnreadableException("cannot read a sector", new IOException("Input/output error"));
    }

    static UncheckedIOException failure(String message) {
        return new UncheckedIOException(message, new IOException(message));
    }
}
