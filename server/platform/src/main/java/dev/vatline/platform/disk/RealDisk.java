package dev.vatline.platform.disk;

import static dev.vatline.platform.Io.call;
import static dev.vatline.platform.Io.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * A folder of the file system.
 *
 * @param leastSyncNanos every sync of a file or a folder within it is made to take this long, to stand in for a slower disk
 */
public record RealDisk(Path path, LongSupplier leastSyncNanos) implements Disk {
    /** The JDK copies each transfer into a native buffer of its size, and the thread keeps that buffer. */
    private static final int TRANSFER_BYTES = 256 << 10;

    public RealDisk(Path path) {
        this(path, () -> 0);
    }

    /** Opens a folder, and makes it durably if it is absent. */
    public static RealDisk at(Path path) {
        Path absolute = path.toAbsolutePath().normalize();
        Path parent = absolute.getParent();
        if (parent != null && !Files.isDirectory(absolute)) {
            RealDisk above = at(parent);
            run(absolute, "make", () -> Files.createDirectories(absolute));
            above.sync();
        }
        return new RealDisk(absolute);
    }

    @Override
    public RealDisk folder(String name) {
        return new RealDisk(at(path.resolve(name)).path, leastSyncNanos);
    }

    @Override
    public File open(String name) {
        Path file = path.resolve(name);
        Set<StandardOpenOption> options =
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        return new RealFile(file, call(file, "open", () -> FileChannel.open(file, options)), leastSyncNanos);
    }

    @Override
    public List<String> list() {
        return call(path, "list", () -> {
            try (Stream<Path> children = Files.list(path)) {
                return children.map(child -> child.getFileName().toString())
                        .sorted()
                        .toList();
            }
        });
    }

    @Override
    public void rename(String from, String to) {
        Path source = path.resolve(from);
        run(source, "rename", () -> Files.move(source, path.resolve(to), StandardCopyOption.ATOMIC_MOVE));
    }

    @Override
    public void delete(String name) {
        Path target = path.resolve(name);
        if (Files.isDirectory(target)) {
            RealDisk folder = new RealDisk(target);
            folder.list().forEach(folder::delete);
        }
        run(target, "delete", () -> Files.deleteIfExists(target));
    }

    @Override
    public void sync() {
        run(path, "sync", () -> {
            try (FileChannel folder = FileChannel.open(path)) {
                force(folder, true, leastSyncNanos);
            }
        });
    }

    @Override
    public long bytesOf(String name) {
        return bytesOf(path.resolve(name).toFile());
    }

    private static long bytesOf(java.io.File file) {
        java.io.File[] within = file.listFiles();
        return within == null
                ? file.length()
                : Stream.of(within).mapToLong(RealDisk::bytesOf).sum();
    }

    @Override
    public long freeBytes() {
        return path.toFile().getUsableSpace();
    }

    @Override
    public long totalBytes() {
        long usedBytes = path.toFile().getTotalSpace() - path.toFile().getFreeSpace();
        return usedBytes + freeBytes();
    }

    @Override
    public String toString() {
        return path.toString();
    }

    private static void force(FileChannel channel, boolean withMetadata, LongSupplier leastNanos) throws IOException {
        long endNanos = System.nanoTime() + leastNanos.getAsLong();
        channel.force(withMetadata);
        while (endNanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(endNanos - System.nanoTime());
        }
    }

    private record RealFile(Path path, FileChannel channel, LongSupplier leastSyncNanos) implements File {
        @Override
        public long size() {
            return call(path, "measure", channel::size);
        }

        @Override
        public byte[] read(long offset, int length) {
            try {
                byte[] bytes = new byte[length];
                for (int done = 0; done < length; ) {
                    int count = channel.read(slice(bytes, done, length), offset + done);
                    if (count < 0) {
                        return Arrays.copyOf(bytes, done);
                    }
                    done += count;
                }
                return bytes;
            } catch (IOException e) {
                throw new UnreadableException("cannot read " + path + ": " + e, e);
            }
        }

        @Override
        public void write(long offset, byte[] bytes, int length) {
            run(path, "write", () -> {
                for (int done = 0; done < length; ) {
                    done += channel.write(slice(bytes, done, length), offset + done);
                }
            });
        }

        @Override
        public void truncate(long size) {
            run(path, "truncate", () -> channel.truncate(size));
        }

        @Override
        public void sync() {
            run(path, "sync", () -> force(channel, false, leastSyncNanos));
        }

        @Override
        public void close() {
            run(path, "close", channel::close);
        }

        private static ByteBuffer slice(byte[] bytes, int from, int to) {
            return ByteBuffer.wrap(bytes, from, Math.min(TRANSFER_BYTES, to - from));
        }
    }
}
