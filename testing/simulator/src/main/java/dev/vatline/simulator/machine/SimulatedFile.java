package dev.vatline.simulator.machine;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A file's bytes as a program sees them, and as the platter holds them. They differ by sectors not yet synced. */
final class SimulatedFile implements Inode {
    private static final int SECTOR_BYTES = 512;
    private static final int NOWHERE = -1;

    enum Misreading {
        FLIPPED_BIT,
        ZEROED_SECTOR,
        UNREADABLE_SECTOR
    }

    private final BitSet dirtySectors = new BitSet();
    private final BitSet badSectors = new BitSet();
    private byte[] cached = new byte[0];
    private byte[] stored = new byte[0];
    private int cachedSize;
    private int storedSize;
    private int misreadOffset = NOWHERE;
    private Misreading misreading = Misreading.FLIPPED_BIT;

    /** Set once it has been linked as a table, whose rows a write then spoils. */
    @Nullable
    SimulatedRows table;

    int size() {
        return cachedSize;
    }

    byte[] read(int offset, int length) {
        int from = Math.min(offset, cachedSize);
        int to = Math.min(offset + length, cachedSize);
        int firstBad = badSectors.nextSetBit(from / SECTOR_BYTES);
        if (firstBad >= 0 && firstBad * SECTOR_BYTES < to) {
            throw SimulatedDisk.unreadable();
        }
        byte[] bytes = Arrays.copyOfRange(cached, from, to);
        if (misreadOffset != NOWHERE) {
            misread(bytes, from, to);
        }
        return bytes;
    }

    /** Reads of an offset go wrong until its sector is written, the power fails, or {@link #readRightly}. */
    void misreadAt(int offset, Misreading how) {
        misreadOffset = offset;
        misreading = how;
    }

    @Override
    public void readRightly() {
        misreadOffset = NOWHERE;
    }

    void write(int offset, byte[] bytes, int length) {
        if (table != null) {
            table.spoilAll();
        }
        int end = offset + length;
        if (end > cached.length) {
            cached = Arrays.copyOf(cached, Math.max(end, cached.length * 2));
            stored = Arrays.copyOf(stored, cached.length);
        }
        System.arraycopy(bytes, 0, cached, offset, length);
        cachedSize = Math.max(cachedSize, end);
        markDirty(offset, end);
    }

    void truncate(int size) {
        if (size < cachedSize) {
            Arrays.fill(cached, size, cachedSize, (byte) 0);
            markDirty(size, cachedSize);
            cachedSize = size;
        }
    }

    void sync() {
        store(_ -> true);
        storedSize = cachedSize;
    }

    /** As on Linux, the sectors that were not stored count as clean, so a later sync succeeds without them. */
    void failSync(RandomGenerator random) {
        store(_ -> random.nextBoolean());
    }

    @Override
    public void losePower(RandomGenerator random) {
        readRightly();
        int keptQuarters = random.nextInt(5);
        store(_ -> random.nextInt(4) < keptQuarters);
        storedSize = switch (random.nextInt(3)) {
            case 0 -> storedSize;
            case 1 -> cachedSize;
            default -> random.nextInt(Math.min(storedSize, cachedSize), Math.max(storedSize, cachedSize) + 1);
        };
        Arrays.fill(stored, storedSize, stored.length, (byte) 0);
        cached = stored.clone();
        cachedSize = storedSize;
    }

    /** Flips a bit, or makes a sector zero or unreadable, within the part of the file that holds something. */
    @Override
    public boolean corrupt(RandomGenerator random) {
        int used = cachedSize;
        while (used > 0 && cached[used - 1] == 0) {
            used--;
        }
        if (used == 0) {
            return false;
        }
        int offset = random.nextInt(used);
        int kind = random.nextInt(4);
        if (kind == 1) {
            badSectors.set(offset / SECTOR_BYTES);
        } else if (kind > 0) {
            cached[offset] ^= (byte) (1 << random.nextInt(8));
            stored[offset] = cached[offset];
        } else {
            int from = offset - offset % SECTOR_BYTES;
            int to = Math.min(from + SECTOR_BYTES, cachedSize);
            Arrays.fill(cached, from, to, (byte) 0);
            Arrays.fill(stored, from, to, (byte) 0);
        }
        return true;
    }

    @Override
    public SimulatedFile copy() {
        SimulatedFile copy = new SimulatedFile();
        copy.write(0, cached, cachedSize);
        copy.sync();
        return copy;
    }

    @Override
    public long bytes() {
        return cachedSize;
    }

    private void markDirty(int from, int to) {
        int first = from / SECTOR_BYTES;
        int end = Math.ceilDiv(to, SECTOR_BYTES);
        dirtySectors.set(first, end);
        badSectors.clear(first, end);
        if (misreadOffset >= first * SECTOR_BYTES && misreadOffset < end * SECTOR_BYTES) {
            readRightly();
        }
    }

    private void misread(byte[] bytes, int from, int to) {
        boolean isBit = misreading == Misreading.FLIPPED_BIT;
        int start = isBit ? misreadOffset : misreadOffset - misreadOffset % SECTOR_BYTES;
        int end = Math.min(to, start + (isBit ? 1 : SECTOR_BYTES));
        for (int at = Math.max(from, start); at < end; at++) {
            bytes[at - from] = switch (misreading) {
                case FLIPPED_BIT -> (byte) (cached[at] ^ 1);
                case ZEROED_SECTOR -> 0;
                case UNREADABLE_SECTOR -> throw SimulatedDisk.unreadable();
            };
        }
    }

    private void store(IntPredicate chosen) {
        for (int sector = dirtySectors.nextSetBit(0); sector >= 0; sector = dirtySectors.nextSetBit(sector + 1)) {
            int from = sector * SECTOR_BYTES;
            if (chosen.test(sector)) {
                System.arraycopy(cached, from, stored, from, Math.min(SECTOR_BYTES, cached.length - from));
            }
        }
        dirtySectors.clear();
    }
}
