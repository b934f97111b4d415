package dev.vatline.log;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import dev.vatline.log.file.LogFiles;
import dev.vatline.log.store.Checkpoints;
import dev.vatline.platform.disk.Disk;
import dev.vatline.platform.disk.UnreadableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where a node keeps its replicas, and small files of its own. {@link DataFolder} gives the real one. */
public record Storage(Disk disk, Checkpoints checkpoints) {
    private static final Logger LOGGER = LoggerFactory.getLogger(Storage.class);
    private static final String REPLICA_PREFIX = "replica-";
    private static final String DELETED_PREFIX = "deleted-";
    private static final String PROBE_PREFIX = "probe-";

    /** Earlier releases unpacked RocksDB's library here. */
    private static final String LEFTOVER = "(deleted|probe)-[0-9]+|librocksdbjni.*";

    private static final int PROBE_PARTS = 4;
    private static final int SMALL_FILE_VERSION = 1;
    private static final String SPARE_SUFFIX = ".spare";

    /** A volume can refuse a write while it still reports this much room. */
    private static final int FULL_BYTES = 16 << 20;

    /** The groups that have a replica here. Blocks. */
    public List<Integer> groups() {
        return disk.list().stream()
                .filter(name -> name.matches(REPLICA_PREFIX + "[0-9]{1,9}"))
                .map(name -> Integer.valueOf(name.substring(REPLICA_PREFIX.length())))
                .toList();
    }

    /** The size of a replica's files. Blocks. */
    public long bytesOf(int group) {
        return disk.bytesOf(folderOf(group));
    }

    /** Whether a replica here took part in its group under a release with an earlier format. Blocks. */
    public boolean hasRunInOldFormat() {
        for (int group : groups()) {
            try {
                if (LogFiles.hasTermInOldFormat(folder(group), group)) {
                    return true;
                }
            } catch (UncheckedIOException | MalformedException e) {
                LOGGER.debug("Cannot tell the format of replica {}, whose opening will say why", group, e);
            }
        }
        return false;
    }

    /** Replaces a small file, durably and in one step. Blocks. */
    public void save(String name, byte[] contents) {
        disk.replace(name, framed(contents));
    }

    /**
     * As {@link #save}, for a file that must be saved before a full disk can be given room. It has space to grow in, and so has a spare
     * file. On a full disk it is overwritten, and the spare has its contents meanwhile.
     */
    public void saveEvenIfFull(String name, byte[] contents) {
        byte[] bytes = framed(contents);
        int roomBytes = roomFor(bytes);
        String spare = name + SPARE_SUFFIX;
        try {
            disk.replace(name, Arrays.copyOf(bytes, roomBytes));
            if (disk.bytesOf(spare) < roomBytes || read(spare) != null) {
                overwrite(spare, new byte[roomBytes]);
                disk.sync();
            }
        } catch (UncheckedIOException failure) {
            if (Math.min(disk.bytesOf(name), disk.bytesOf(spare)) < bytes.length
                    || disk.freeBytes() > FULL_BYTES + 2L * roomBytes) {
                throw failure;
            }
            boolean isOnlyInSpare = read(name) == null && read(spare) != null;
            if (!isOnlyInSpare) {
                overwrite(spare, bytes);
            }
            overwrite(name, bytes);
            disk.sync();
            overwrite(spare, new byte[1]);
        }
    }

    /** Whether a file with these contents has the room that {@link #saveEvenIfFull} gives it. Blocks. */
    public boolean hasSpareRoom(String name, byte[] contents) {
        return Math.min(disk.bytesOf(name), disk.bytesOf(name + SPARE_SUFFIX)) >= roomFor(framed(contents));
    }

    private static int roomFor(byte[] framed) {
        return 4 * Integer.highestOneBit(framed.length);
    }

    private void overwrite(String name, byte[] bytes) {
        try (Disk.File file = disk.open(name)) {
            file.write(0, bytes, bytes.length);
            file.sync();
        }
    }

    private static byte[] framed(byte[] contents) {
        return new Encoder()
                .tag(SMALL_FILE_VERSION)
                .bytes(contents)
                .number(checksum(contents))
                .finish();
    }

    /** What {@link #save} last wrote, or null if the file is absent, damaged or unreadable. Blocks. */
    public byte @Nullable [] load(String name) {
        byte[] contents = read(name);
        return contents == null && disk.list().contains(name) ? read(name + SPARE_SUFFIX) : contents;
    }

    private byte @Nullable [] read(String name) {
        if (!disk.list().contains(name)) {
            return null;
        }
        try (Disk.File file = disk.open(name)) {
            Decoder in = new Decoder(file.read(0, Math.toIntExact(file.size())));
            int version = in.tag();
            byte[] contents = in.bytes();
            return version == SMALL_FILE_VERSION && in.number() == checksum(contents) ? contents : null;
        } catch (MalformedException | UnreadableException e) {
            return null;
        }
    }

    /** Deletes what a crash may have left beside the replicas. Blocks, and comes before any replica is opened. */
    void deleteLeftovers() {
        try {
            disk.list().stream().filter(name -> name.matches(LEFTOVER)).forEach(disk::delete);
        } catch (UncheckedIOException e) {
            LOGGER.warn("Cannot tidy {}: {}", disk, e.getMessage());
        }
    }

    /**
     * Throws unless the disk has room for a write of some size beyond {@code bytes}, and can sync one. A replica would
     * otherwise rejoin only to fail.
     */
    void requireRoom(int group, long bytes, LogTuning tuning) {
        byte[] zeros = new byte[tuning.partBytes()];
        long probeBytes = (long) PROBE_PARTS * zeros.length;
        if (disk.freeBytes() < bytes + probeBytes) {
            String message = "No space left on device: it needs %d MiB free in %s"
                    .formatted(Math.ceilDiv(bytes + probeBytes, 1 << 20), disk);
            throw new UncheckedIOException(message, new IOException(message));
        }
        String name = PROBE_PREFIX + group;
        try (Disk.File file = disk.open(name)) {
            for (long offset = 0; offset < probeBytes; offset += zeros.length) {
                file.write(offset, zeros, zeros.length);
            }
            file.sync();
        } finally {
            disk.delete(name);
        }
    }

    /**
     * Deletes a replica, or sets it aside if it may have commits that its group has given up. The folder is renamed first, so
     * that a crash cannot leave part of a replica that looks like a whole one.
     */
    void discard(int group, int groupTerm, long salt) {
        String doomed = DELETED_PREFIX + group;
        disk.delete(doomed);
        if (!groups().contains(group)) {
            return;
        }
        if (Recovery.mayBeOnlyCopy(folder(group), group, groupTerm)) {
            String kept = "kept-%s-%08x".formatted(folderOf(group), (int) salt);
            disk.rename(folderOf(group), kept);
            disk.sync();
            LOGGER.warn(
                    "The replica of group {} may have commits that an override gave up, so it is kept in {} as {}. Delete it when"
                            + " it is of no more use",
                    group,
                    disk,
                    kept);
        } else {
            disk.rename(folderOf(group), doomed);
            disk.sync();
            disk.delete(doomed);
        }
    }

    /** A replica's folder, which is made if it is absent. */
    Disk folder(int group) {
        return disk.folder(folderOf(group));
    }

    private static String folderOf(int group) {
        return REPLICA_PREFIX + group;
    }

    private static long checksum(byte[] contents) {
        CRC32C checksum = new CRC32C();
        checksum.update(contents);
        return checksum.getValue();
    }
}
