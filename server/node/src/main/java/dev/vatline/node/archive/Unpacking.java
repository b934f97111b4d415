package dev.vatline.node.archive;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import dev.vatline.base.Rows.Row;
import dev.vatline.log.store.Checkpoint;
import dev.vatline.log.store.DamageException;
import dev.vatline.log.store.OfflineRows;
import dev.vatline.log.store.RocksCheckpoints;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.ahead.AheadRows;
import dev.vatline.node.archive.ArchiveNames.Cut;
import dev.vatline.node.backup.Backup;
import dev.vatline.node.backup.BackupException;
import dev.vatline.node.backup.Manifest;
import dev.vatline.node.backup.Snapshot;
import dev.vatline.node.metadata.Labels;
import dev.vatline.platform.Io;
import dev.vatline.platform.PrivateFiles;
import dev.vatline.platform.disk.RealDisk;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Turns one cut of an archive into an ordinary backup. It runs no program, and its memory does not grow with the rows. It blocks. */
public final class Unpacking {
    private static final long MEMORY_BYTES = 32 << 20;
    private static final int PART_BYTES = 1 << 20;

    private final ArchiveStore store;
    private final Encryption.Opener opener;
    private final Cut cut;
    private final CutObject object;
    private final Path scratch;

    /** Each kernel's items wait in a file, since the chains mix them and only one kernel's rows are open at a time. */
    private final Map<Integer, DataOutputStream> spools = new HashMap<>();

    private final Set<Integer> copied = new HashSet<>();
    private final Set<Integer> started = new HashSet<>();
    private final Set<Integer> ended = new HashSet<>();

    private Unpacking(ArchiveStore store, Encryption.Opener opener, Cut cut, Path scratch) {
        this.store = store;
        this.opener = opener;
        this.cut = cut;
        this.scratch = scratch;
        object = CutObject.fetch(store, opener, cut);
        String own = ArchiveNames.ownerFor(object.manifest().metadata());
        String owner = ArchiveNames.ownerOf(store).orElse(own);
        if (!owner.equals(own)) {
            throw new BackupException("%s is of another cluster, %s. The object `%s` says that this archive is of %s"
                    .formatted(cut.name(), Labels.printable(own), ArchiveNames.CLUSTER, Labels.printable(owner)));
        }
    }

    /**
     * Gives the same backup each time.
     *
     * @param folder new or empty
     * @throws BackupException and then nothing is left in the folder
     */
    public static void unpack(ArchiveStore store, Encryption.Opener opener, Cut cut, Path folder) {
        Path scratch = folder.resolve("unpacking");
        try {
            Unpacking unpacking = new Unpacking(store, opener, cut, scratch);
            Backup.write(folder, unpacking.object.manifest().at(cut.time()), backup -> {
                try {
                    Io.run(scratch, "create", () -> PrivateFiles.createFolder(scratch));
                    unpacking.writeTo(backup);
                } finally {
                    new RealDisk(scratch).delete("");
                }
            });
        } catch (MalformedException | DamageException e) {
            throw new BackupException(cut.name() + " cannot be unpacked: " + e.getMessage());
        }
    }

    private void writeTo(Snapshot.Reader<Manifest> backup) {
        List<Integer> kernels = object.manifest().metadata().map().liveKernelIds();
        try {
            for (int kernel : kernels) {
                Path file = spoolOf(kernel);
                spools.put(
                        kernel,
                        Io.call(
                                file,
                                "create",
                                () -> new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))));
            }
            read(ArchiveNames.FULL, cut.full(), 1, object.full(), this::takeFromFull);
            read(ArchiveNames.LOG, cut.log(), cut.firstSegment(), object.log(), this::takeFromLog);
        } finally {
            spools.forEach((kernel, spool) -> Io.run(spoolOf(kernel), "write", spool::close));
        }
        for (int kernel : kernels) {
            if (!ended.contains(kernel)) {
                throw new BackupException(cut.name() + " lacks some of the log of kernel " + kernel);
            }
            try (OfflineRows rows =
                    new OfflineRows(new RocksCheckpoints().open(new RealDisk(scratch).folder("rows")))) {
                Io.run(spoolOf(kernel), "read", () -> replay(spoolOf(kernel), rows));
                copy(kernel, rows, backup);
            }
            new RealDisk(scratch).delete("rows");
        }
    }

    private void read(String folder, String chain, long first, Chain.End end, Consumer<Item> action) {
        Chain.read(store, opener, number -> ArchiveNames.segment(folder, chain, number), first, end, action);
    }

    private void takeFromFull(Item item) {
        if (item instanceof Item.Mark) {
            copied.add(item.kernel());
        } else {
            spool(item);
        }
    }

    /** A kernel's batches count from the full copy's mark, or from its birth if that copy lacks it, up to the cut's mark. */
    private void takeFromLog(Item item) {
        int kernel = item.kernel();
        if (!started.contains(kernel)) {
            if (item.equals(new Item.Mark(kernel, copied.contains(kernel) ? object.fullCut() : Item.BIRTH))) {
                started.add(kernel);
            }
        } else if (item.equals(new Item.Mark(kernel, object.manifest().id()))) {
            ended.add(kernel);
        } else if (!ended.contains(kernel)) {
            spool(item);
        }
    }

    private void spool(Item item) {
        DataOutputStream spool = spools.get(item.kernel());
        if (spool != null) {
            byte[] bytes = item.write(new Encoder()).finish();
            Io.run(spoolOf(item.kernel()), "write", () -> {
                spool.writeInt(bytes.length);
                spool.write(bytes);
            });
        }
    }

    private Path spoolOf(int kernel) {
        return scratch.resolve("kernel-" + kernel);
    }

    private static void replay(Path spool, OfflineRows rows) throws IOException {
        try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(spool)))) {
            for (long left = Files.size(spool); left > 0; ) {
                byte[] bytes = in.readNBytes(in.readInt());
                left -= Integer.BYTES + bytes.length;
                switch (Decoder.whole(bytes, Item::read)) {
                    case Item.Copied(var _, List<Row> part) -> part.forEach(row -> rows.insert(row.key(), row.value()));
                    case Item.Batch(var _, List<byte[]> parts) -> rows.apply(parts, Unpacking::isReplayed);
                    case Item.Mark _ -> {}
                }
                rows.flushAbove(MEMORY_BYTES);
            }
        }
        Files.delete(spool);
    }

    /** A full copy leaves the other rows out. */
    private static boolean isReplayed(byte[] key) {
        return !AheadRows.owns(key);
    }

    private static void copy(int kernel, OfflineRows rows, Snapshot.Reader<Manifest> backup) {
        try (Checkpoint.Cursor cursor = rows.scanAll(new byte[] {0})) {
            for (Row row = cursor.next(); row != null; ) {
                List<Row> part = new ArrayList<>();
                for (long bytes = 0; row != null && bytes < PART_BYTES; row = cursor.next()) {
                    part.add(row);
                    bytes += row.key().length + row.value().length;
                }
                backup.add(kernel, new AdminReply.Part(part));
            }
        }
        backup.finish(kernel);
    }
}
