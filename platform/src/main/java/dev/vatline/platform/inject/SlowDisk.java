package dev.vatline.platform.inject;

import dev.vatline.platform.disk.Disk;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** A disk on which every sync, of a file or of a folder, takes at least {@code syncNanos}. */
public record SlowDisk(Disk disk, long syncNanos) implements Disk {
    private static final String MICROS_PROPERTY = "vatline.syncDelayMicros";

    /** The JVM option that gives a node such a disk. */
    public static String javaOption(double syncMillis) {
        return "-D" + MICROS_PROPERTY + "=" + Math.round(syncMillis * 1000);
    }

    /** The disk itself, unless this JVM has the {@link #javaOption}. */
    public static Disk ifInjected(Disk disk) {
        // Shows how a node behaves on a network disk. It gains nothing else, and is off since it slows every commit.
        // Benchmarks turn it on with --sync-delay. See journal/injected-faults.md.
        long micros = Long.getLong(MICROS_PROPERTY, 0);
        return micros > 0 ? new SlowDisk(disk, micros * 1000) : disk;
    }

    @Override
    public Disk folder(String name) {
        return new SlowDisk(disk.folder(name), syncNanos);
    }

    @Override
    public File open(String name) {
        return new SlowFile(disk.open(name), syncNanos);
    }

    @Override
    public List<String> list() {
        return disk.list();
    }

    @Override
    public void rename(String from, String to) {
        disk.rename(from, to);
    }

    @Override
    public void delete(String name) {
        disk.delete(name);
    }

    @Override
    public void sync() {
        stretch(disk::sync, syncNanos);
    }

    @Override
    public long usedBytes() {
        return disk.usedBytes();
    }

    @Override
    public long freeBytes() {
        return disk.freeBytes();
    }

    @Override
    public String toString() {
        return disk.toString();
    }

    private static void stretch(Runnable sync, long nanos) {
        long endNanos = System.nanoTime() + nanos;
        sync.run();
        while (endNanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(endNanos - System.nanoTime());
        }
    }

    private record SlowFile(File file, long syncNanos) implements File {
        @Override
        public long size() {
            return file.size();
        }

        @Override
        public byte[] read(long offset, int length) {
            return file.read(offset, length);
        }

        @Override
        public void write(long offset, byte[] bytes, int length) {
            file.write(offset, bytes, length);
        }

        @Override
        public void truncate(long size) {
            file.truncate(size);
        }

        @Override
        public void sync() {
            stretch(file::sync, syncNanos);
        }

        @Override
        public void close() {
            file.close();
        }
    }
}
