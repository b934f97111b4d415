package dev.vatline.log;

import dev.vatline.log.store.RocksCheckpoints;
import dev.vatline.platform.disk.RealDisk;
import dev.vatline.platform.inject.Injection;
import dev.vatline.platform.inject.SlowDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A node's folder on a real disk, locked against other processes and marked with whose it is. */
public final class DataFolder implements AutoCloseable {
    private static final String OWNER_FILE = "owner";
    private static final String LOCK_FILE = "lock";

    /** Closing any channel of a file drops the process's lock on it, so a second one must never be opened. */
    private static final Set<Path> OPEN_HERE = Collections.synchronizedSet(new HashSet<>());

    private final Path path;
    private final FileChannel lock;
    private final Storage storage;

    private DataFolder(RealDisk disk, FileChannel lock, @Nullable Injection injection) {
        this.path = disk.path();
        this.lock = lock;
        this.storage = new Storage(SlowDisk.ifInjected(disk, injection), new RocksCheckpoints());
    }

    /**
     * Locks the folder, and makes it if it is absent.
     *
     * @param cluster what tells this cluster from any other
     * @throws IllegalStateException if another process has the folder, or it belongs to another cluster or node
     */
    public static DataFolder open(Path path, String cluster, String node) {
        return open(path, cluster, node, null);
    }

    /** As {@link #open(Path, String, String)}, for a node whose injected conditions can slow its disk. */
    public static DataFolder open(Path path, String cluster, String node, @Nullable Injection injection) {
        DataFolder folder = lock(path, injection);
        try {
            folder.claim(ownerOf(cluster, node));
            folder.storage.deleteLeftovers();
            return folder;
        } catch (RuntimeException e) {
            folder.close();
            throw e;
        }
    }

    /** Throws if {@link #open} would, unless only because the folder is in use. It changes nothing. */
    public static void requireFit(Path path, String cluster, String node) {
        Path nearest = path.toAbsolutePath();
        while (!Files.exists(nearest, LinkOption.NOFOLLOW_LINKS)) {
            nearest = Objects.requireNonNull(nearest.getParent());
        }
        if (!Files.isDirectory(nearest) || !Files.isWritable(nearest)) {
            throw new IllegalStateException(
                    "cannot use the data folder " + path + ": " + nearest + " is not a folder that can be written");
        }
        byte[] mark = Files.exists(path) ? load(path, OWNER_FILE) : null;
        if (mark != null) {
            requireOwner(path, mark, ownerOf(cluster, node));
        }
    }

    /** Lets a reader see a folder without making or changing any file. Returns nothing if a node has it open. */
    public static <T> Optional<T> peek(Path existing, Function<Storage, T> reader) {
        if (!Files.exists(existing.resolve(LOCK_FILE))) {
            return Optional.of(reader.apply(unlocked(existing)));
        }
        DataFolder locked;
        try {
            locked = lock(existing, null);
        } catch (IllegalStateException _) {
            return Optional.empty();
        }
        try (locked) {
            return Optional.of(reader.apply(locked.storage));
        }
    }

    /** As {@link Storage#load}, even while a node has the folder open, since such a file is replaced whole. */
    public static byte @Nullable [] load(Path existing, String name) {
        return unlocked(existing).load(name);
    }

    public Storage storage() {
        return storage;
    }

    /** Releases the lock. Close the replicas first. */
    @Override
    public void close() {
        try {
            lock.close();
            OPEN_HERE.remove(path);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot unlock " + path, e);
        }
    }

    private static Storage unlocked(Path existing) {
        return new Storage(new RealDisk(existing), new RocksCheckpoints());
    }

    private static DataFolder lock(Path given, @Nullable Injection injection) {
        try {
            Path path = RealDisk.at(given).path().toRealPath();
            FileChannel channel = FileChannel.open(
                    checkUnused(path).resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (channel.tryLock() == null) {
                channel.close();
                throw inUse(path);
            }
            OPEN_HERE.add(path);
            return new DataFolder(new RealDisk(path), channel, injection);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot lock the data folder " + given + ": " + e, e);
        }
    }

    private static Path checkUnused(Path path) {
        if (OPEN_HERE.contains(path)) {
            throw inUse(path);
        }
        return path;
    }

    private static IllegalStateException inUse(Path path) {
        return new IllegalStateException("the data folder " + path + " is in use by another node");
    }

    /** A mark that is damaged is written anew, so that one bad sector does not keep the replicas from their repair. */
    private void claim(String owner) {
        byte[] mark = storage.load(OWNER_FILE);
        if (mark == null) {
            storage.save(OWNER_FILE, owner.getBytes(StandardCharsets.UTF_8));
        } else {
            requireOwner(path, mark, owner);
        }
    }

    private static String ownerOf(String cluster, String node) {
        return "node " + node + " of cluster " + cluster;
    }

    private static void requireOwner(Path path, byte[] mark, String owner) {
        String found = new String(mark, StandardCharsets.UTF_8);
        if (!found.equals(owner)) {
            throw new IllegalStateException("the data folder " + path + " belongs to " + found + ", not to " + owner);
        }
    }
}
