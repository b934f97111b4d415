package dev.vatline.simulator.machine;

import dev.vatline.log.store.Checkpoint;
import dev.vatline.log.store.Checkpoints;
import dev.vatline.log.store.Drafts;
import dev.vatline.log.store.Mark;
import dev.vatline.platform.disk.Disk;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A simulated folder as a program uses it, with its disk's faults. */
final class Mount implements Disk {
    private static final int FRAME_HEAD_BYTES = 64;

    private static final String ROWS = "rows";

    /** The checkpoints in simulated folders. */
    static final Checkpoints CHECKPOINTS = new Checkpoints() {
        @Override
        public Contents inspect(Disk folder) {
            Mount mount = (Mount) folder;
            return mount.folder.get(ROWS) instanceof SimulatedRows rows
                    ? new Contents(Mark.of(mount.new OpenCheckpoint(rows)), rows.hasUnlistedTables())
                    : new Contents(null, false);
        }

        @Override
        public void readThrough(Disk folder) {
            if (((Mount) folder).folder.get(ROWS) instanceof SimulatedRows rows) {
                rows.readThrough();
            }
        }

        @Override
        public Checkpoint open(Disk folder) {
            return ((Mount) folder).checkpoint();
        }
    };

    private final SimulatedDisk disk;
    private final SimulatedFolder folder;
    private final String path;

    Mount(SimulatedDisk disk, SimulatedFolder folder, String path) {
        this.disk = disk;
        this.folder = folder;
        this.path = path;
    }

    @Override
    public Disk folder(String name) {
        return new Mount(disk, (SimulatedFolder) findOrMakeDurably(name, SimulatedFolder::new), path + "/" + name);
    }

    @Override
    public File open(String name) {
        Inode found = folder.get(name);
        return new OpenFile(
                (SimulatedFile) (found != null ? found : make(name, new SimulatedFile())), name.startsWith("log-"));
    }

    private Checkpoint checkpoint() {
        Drafts.delete(this);
        SimulatedRows rows = (SimulatedRows) findOrMakeDurably(ROWS, SimulatedRows::new);
        rows.reopen();
        return new OpenCheckpoint(rows);
    }

    @Override
    public List<String> list() {
        return folder.names();
    }

    @Override
    public void rename(String from, String to) {
        disk.beforeWrite();
        Inode inode = Objects.requireNonNull(folder.get(from), from);
        folder.change(names -> {
            names.remove(from);
            names.put(to, inode);
        });
    }

    @Override
    public void delete(String name) {
        disk.beforeWrite();
        if (folder.get(name) != null && disk.failsUnlink()) {
            throw SimulatedDisk.failure("cannot delete " + name);
        }
        folder.change(names -> names.remove(name));
    }

    @Override
    public void sync() {
        disk.beforeSync(() -> {});
        folder.sync();
    }

    @Override
    public long bytesOf(String name) {
        Inode inode = folder.get(name);
        return inode == null ? 0 : inode.bytes();
    }

    @Override
    public long freeBytes() {
        return disk.freeBytes();
    }

    @Override
    public long totalBytes() {
        return disk.totalBytes();
    }

    @Override
    public String toString() {
        return path;
    }

    private Inode findOrMakeDurably(String name, Supplier<Inode> maker) {
        Inode inode = folder.get(name);
        if (inode == null) {
            inode = make(name, maker.get());
            sync();
        }
        return inode;
    }

    private Inode make(String name, Inode inode) {
        disk.beforeWrite();
        if (disk.freeBytes() == 0) {
            throw SimulatedDisk.full();
        }
        folder.change(names -> names.put(name, inode));
        return inode;
    }

    private final class OpenFile implements File {
        private final boolean isLog;
        private @Nullable SimulatedFile file;

        OpenFile(SimulatedFile file, boolean isLog) {
            this.file = file;
            this.isLog = isLog;
        }

        @Override
        public long size() {
            return file().size();
        }

        @Override
        public byte[] read(long offset, int length) {
            return file().read(Math.toIntExact(offset), length);
        }

        @Override
        public void write(long offset, byte[] bytes, int length) {
            disk.beforeWrite();
            int start = Math.toIntExact(offset);
            long fitting = length > 0 && start + length > size() ? size() - start + disk.freeBytes() : length;
            if (fitting < length) {
                file().write(start, bytes, (int) Math.max(0, fitting));
                throw SimulatedDisk.full();
            }
            file().write(start, bytes, length);
            // A log also writes zeros ahead of its frames.
            if (isLog && IntStream.range(0, Math.min(length, FRAME_HEAD_BYTES)).anyMatch(at -> bytes[at] != 0)) {
                disk.wroteLog(file(), start, length);
            }
        }

        @Override
        public void truncate(long size) {
            disk.beforeWrite();
            file().truncate(Math.toIntExact(size));
        }

        @Override
        public void sync() {
            disk.beforeSync(() -> file().failSync(disk.random()));
            file().sync();
        }

        @Override
        public void close() {
            file = null;
        }

        private SimulatedFile file() {
            return Objects.requireNonNull(file, "the file is closed");
        }
    }

    private final class OpenCheckpoint implements Checkpoint {
        private @Nullable SimulatedRows rows;

        OpenCheckpoint(SimulatedRows rows) {
            this.rows = rows;
        }

        @Override
        public byte @Nullable [] get(byte[] key) {
            return rows().get(key);
        }

        @Override
        public Cursor scan(byte[] from, byte[] to, boolean descending) {
            return rows().cursor(all -> {
                NavigableMap<byte[], byte[]> range = all.subMap(from, true, to, false);
                return descending ? range.descendingMap() : range;
            });
        }

        @Override
        public Cursor scanAll(byte[] from) {
            return rows().cursor(all -> all.tailMap(from, true));
        }

        @Override
        public void write(List<? extends Change> changes) {
            String name = Drafts.fresh(Mount.this, 1).getFirst();
            int bytes = changes.stream()
                    .mapToInt(change -> (int) SimulatedRows.bytes(change.key(), change.value()))
                    .sum();
            try (File draft = open(name)) {
                draft.write(0, new byte[bytes], bytes);
                draft.sync();
            }
            rows().write(changes);
            // RocksDB makes the draft a table by linking it, and does not care whether it can then unlink it.
            ((SimulatedFile) Objects.requireNonNull(folder.get(name))).table = rows;
            if (!disk.failsUnlink()) {
                folder.change(names -> names.remove(name));
            }
            // RocksDB syncs the folder after the rows are in, and that can fail too.
            sync();
        }

        @Override
        public void close() {
            if (rows().hasReaders()) {
                throw new AssertionError("a checkpoint was closed before its cursors, which crashes RocksDB");
            }
            rows = null;
        }

        private SimulatedRows rows() {
            return Objects.requireNonNull(rows, "the checkpoint is closed");
        }
    }
}
