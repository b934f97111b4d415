package dev.vatline.log;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import dev.vatline.log.store.Checkpoints;
import dev.vatline.platform.disk.Disk;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Where a node keeps its replicas, and small files of its own. {@link DataFolder} gives the real one. */
public record Storage(Disk disk, Checkpoints checkpoints) {
    private static final String REPLICA_PREFIX = "replica-";
    private static final int SMALL_FILE_VERSION = 1;

    /** The groups that have a replica here. Blocks. */
    public List<Integer> groups() {
        return disk.list().stream()
                .filter(name -> name.matches(REPLICA_PREFIX + "[0-9]{1,9}"))
                .map(name -> Integer.valueOf(name.substring(REPLICA_PREFIX.length())))
                .toList();
    }

    /** Replaces a small file, durably and in one step. Blocks. */
    public void save(String name, byte[] contents) {
        Encoder out = new Encoder().tag(SMALL_FILE_VERSION).bytes(contents);
        disk.replace(name, out.number(checksum(contents)).finish());
    }

    /** What {@link #save} last wrote, or null if the file is absent or damaged. Blocks. */
    public byte @Nullable [] load(String name) {
        if (!disk.list().contains(name)) {
            return null;
        }
        try (Disk.File file = disk.open(name)) {
            Decoder in = new Decoder(file.read(0, Math.toIntExact(file.size())));
            int version = in.tag();
            byte[] contents = in.bytes();
            return version == SMALL_FILE_VERSION && in.number() == checksum(contents) ? contents : null;
        } catch (MalformedException e) {
            return null;
        }
    }

    /** Throws unless the disk takes and syncs a write of some size, so that a replica does not rejoin only to fail. */
    void requireRoom(int group, LogTuning tuning) {
        String name = "probe-" + group;
        byte[] zeros = new byte[tuning.partBytes()];
        try (Disk.File file = disk.open(name)) {
            for (long offset = 0; offset < 4L * zeros.length; offset += zeros.length) {
                file.write(offset, zeros, zeros.length);
            }
            file.sync();
        } finally {
            disk.delete(name);
        }
    }

    /** The folder is renamed first, so that a crash cannot leave part of a replica that looks like a whole one. */
    void delete(int group) {
        String doomed = "deleted-" + group;
        disk.delete(doomed);
        if (groups().contains(group)) {
            disk.rename(folderOf(group), doomed);
            disk.sync();
            disk.delete(doomed);
        }
    }

    static String folderOf(int group) {
        return REPLICA_PREFIX + group;
    }

    private static long checksum(byte[] contents) {
        CRC32C checksum = new CRC32C();
        checksum.update(contents);
        return checksum.getValue();
    }
}
