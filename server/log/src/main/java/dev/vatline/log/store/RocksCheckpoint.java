package dev.vatline.log.store;

import dev.vatline.base.Limits;
import dev.vatline.base.RowFetcher.Read;
import dev.vatline.base.Rows.Row;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.platform.disk.RealDisk;
import dev.vatline.platform.disk.UnreadableException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.DbPath;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Snapshot;
import org.rocksdb.SstFileWriter;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One RocksDB database. Each write is sorted already, so it is built as table files and ingested in one step: there is
 * no write-ahead log, and the memory table stays empty.
 */
final class RocksCheckpoint implements Checkpoint {
    private static final Logger LOGGER = LoggerFactory.getLogger(RocksCheckpoint.class);

    /** A space with this much to write gets a file of its own, which seldom overlaps others if it is a queue. */
    private static final long OWN_FILE_BYTES = 2 << 20;

    /** A file is compacted in one step with all the tables that it spans. Any write of this size is compacted at once, cut or not. */
    private static final long MOST_FILE_BYTES = 16 << 20;

    private static final long READ_AHEAD_BYTES =
            Math.min(4 << 20, Runtime.getRuntime().maxMemory() / 256);

    /** A sweep ends at a larger row, whose point read is mostly copying anyway. */
    private static final int SWEPT_ROW_BYTES = 1 << 10;

    /** The most that opening reads of one space, to learn whether it has only {@link FewKeys}. */
    private static final int SURVEYED_BYTES = 8 << 20;

    private static final int SURVEYED_DELETIONS = 10_000;

    private record Rollback(
            RocksManifest manifest, @Nullable Mark mark) {
        LogPosition position() {
            return mark == null ? LogPosition.ORIGIN : mark.position();
        }
    }

    private record ListCursor(Iterator<Row> rows) implements Cursor {
        @Override
        public @Nullable Row next() {
            return rows.hasNext() ? rows.next() : null;
        }

        @Override
        public void close() {}
    }

    private final RealDisk folder;
    private final Options options;
    private final RocksDB database;

    private final ReadTimes times = new ReadTimes();
    private final Reads reads = new Reads();
    private final ReadAhead readAhead = new ReadAhead(reads, READ_AHEAD_BYTES);
    private final FetchedRows fetched = new FetchedRows(READ_AHEAD_BYTES);
    private final FewKeys fewKeys = new FewKeys();
    private final Garbage garbage = new Garbage();
    private boolean isSurveyed;
    private CompletableFuture<?> compaction = CompletableFuture.completedFuture(true);

    private RocksCheckpoint(RealDisk folder, Options options, RocksDB database) {
        this.folder = folder;
        this.options = options;
        this.database = database;
    }

    static Checkpoints.Contents inspect(RealDisk folder, Options shared) {
        try {
            return inspect(folder, folder.path(), shared);
        } catch (DamageException damage) {
            return new Checkpoints.Contents(rollback(folder, shared, damage).mark, true);
        }
    }

    /** The checkpoint as it was before its last write, if that alone is damaged. Before its first it was empty. */
    private static Rollback rollback(RealDisk folder, Options shared, DamageException damage) {
        RocksManifest manifest = RocksManifest.withoutLastRecord(folder);
        if (manifest == null) {
            throw damage;
        }
        try (Options options = new Options(shared).setDbPaths(List.of(new DbPath(folder.path(), Long.MAX_VALUE)))) {
            Mark mark =
                    manifest.tryOut(draft -> inspect(folder, draft, options)).mark();
            return new Rollback(manifest, mark);
        } catch (DamageException older) {
            damage.addSuppressed(older);
        }
        throw damage;
    }

    /** @param list the folder that has the list of tables */
    private static Checkpoints.Contents inspect(RealDisk folder, Path list, Options shared) {
        Set<String> tables = tables(folder);
        if (tables.isEmpty()) {
            return new Checkpoints.Contents(null, false);
        }
        try (RocksCheckpoint checkpoint =
                new RocksCheckpoint(folder, shared, RocksDB.openReadOnly(shared, list.toString()))) {
            for (LiveFileMetaData listed : checkpoint.database.getLiveFilesMetaData()) {
                String name = nameOf(listed);
                if (!tables.remove(name) || size(folder, name) != listed.size()) {
                    throw new DamageException("the checkpoint in " + folder + " lacks all or part of " + name);
                }
            }
            return new Checkpoints.Contents(Mark.of(checkpoint), !tables.isEmpty());
        } catch (RocksDBException e) {
            // Its words for a missing file are the system's, which may be in any language.
            if (RocksManifest.isMissing(folder)) {
                throw new DamageException("the checkpoint in " + folder + " lacks its list of tables", e);
            }
            throw translate(folder, e);
        }
    }

    static void takeBackTo(RealDisk folder, Options shared, LogPosition inspected) {
        try {
            inspect(folder, folder.path(), shared);
        } catch (DamageException damage) {
            Rollback rollback = rollback(folder, shared, damage);
            if (!rollback.position().equals(inspected)) {
                throw damage;
            }
            rollback.manifest.install();
            LOGGER.warn("Took back the last write of a checkpoint, which the log repeats: {}", damage.getMessage());
        }
    }

    /** Null if it has no tables. */
    static @Nullable RocksCheckpoint openToRead(RealDisk folder, Options shared) {
        try {
            return tables(folder).isEmpty()
                    ? null
                    : new RocksCheckpoint(
                            folder,
                            shared,
                            RocksDB.openReadOnly(shared, folder.path().toString()));
        } catch (RocksDBException e) {
            throw translate(folder, e);
        }
    }

    static RocksCheckpoint open(RealDisk folder, Options shared) {
        Drafts.delete(folder);
        boolean hasTables = !tables(folder).isEmpty();
        if (hasTables) {
            deleteUnlistedTables(folder, shared);
        } else {
            folder.list().forEach(folder::delete);
        }
        try (Options options = new Options(shared).setCreateIfMissing(!hasTables)) {
            return new RocksCheckpoint(
                            folder, shared, RocksDB.open(options, folder.path().toString()))
                    .surveyed();
        } catch (RocksDBException e) {
            throw translate(folder, e);
        }
    }

    /** RocksDB deletes them only after it has written a new list, for which a compaction that was killed may have left no room. */
    private static void deleteUnlistedTables(RealDisk folder, Options shared) {
        Set<String> unlisted = tables(folder);
        try (RocksDB database = RocksDB.openReadOnly(shared, folder.path().toString())) {
            database.getLiveFilesMetaData().forEach(listed -> unlisted.remove(nameOf(listed)));
        } catch (RocksDBException e) {
            throw translate(folder, e);
        }
        if (!unlisted.isEmpty()) {
            // They may be the inputs of a compaction whose record is not durable yet.
            RocksManifest.settle(folder);
            unlisted.forEach(folder::delete);
        }
    }

    private static String nameOf(LiveFileMetaData table) {
        return Path.of(table.fileName()).getFileName().toString();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        FetchedRows.Fetched row = fetched.find(key);
        if (row != null) {
            return row.value();
        }
        return !isSurveyed || fewKeys.mayHave(space(key), key) ? readAhead.get(key) : null;
    }

    @Override
    public Cursor scan(byte[] from, byte[] to, boolean descending) {
        boolean mayBeSwept = !descending && Arrays.compareUnsigned(to, RowPieces.FIRST_KEY) <= 0;
        List<Row> swept = mayBeSwept ? readAhead.scan(from, to) : null;
        return swept == null ? scanTables(from, to, descending) : new ListCursor(swept.iterator());
    }

    private Cursor scanTables(byte[] from, byte[] to, boolean descending) {
        return new RocksCursor(folder, database, new ReadOptions(), from, to, descending, times);
    }

    @Override
    public Cursor scanAll(byte[] from) {
        return new RocksCursor(
                folder, database, new ReadOptions().setFillCache(false), from, RowPieces.FIRST_KEY, false, times);
    }

    @Override
    public boolean isSlow() {
        return times.areSlow(System.nanoTime());
    }

    @Override
    public boolean isCached(Read read) {
        return (read.to() == null && fetched.find(read.from()) != null) || new CachedBlocks(database).isCached(read);
    }

    @Override
    public void cache(Read read) {
        byte[] to = read.to();
        if (to == null) {
            fetched.fetch(read.from(), reads::get);
            return;
        }
        try (Cursor cursor = scanTables(read.from(), to, read.descending())) {
            long bytes = 0;
            Row row = cursor.next();
            for (int count = 1; row != null && count < read.limit() && bytes < Limits.PAGE_BYTES; count++) {
                bytes += row.value().length;
                row = cursor.next();
            }
        }
    }

    @Override
    public void write(List<? extends Change> changes) {
        for (Change change : changes) {
            garbage.count(space(change), change);
            if (change.value() != null) {
                fewKeys.add(space(change), change.key());
            }
        }
        try {
            List<List<? extends Change>> runs = cutIntoFiles(new RowPieces(database).cut(changes));
            List<String> files = Drafts.fresh(folder, runs.size()).stream()
                    .map(name -> folder.path().resolve(name).toString())
                    .toList();
            for (int number = 0; number < runs.size(); number++) {
                writeTable(files.get(number), runs.get(number));
                // Resident pages are not read again while the replica runs.
                if (section(runs.get(number).getFirst()) != ReplicaRows.OWN_SPACE) {
                    warm(Path.of(files.get(number)));
                }
            }
            ingest(files);
            readAhead.forget();
            fetched.forget();
            changes.stream()
                    .filter(change -> change.value() == null)
                    .forEach(gone -> fewKeys.remove(space(gone), gone.key()));
        } catch (RocksDBException e) {
            throw translate(folder, e);
        }
    }

    /** Deletions are small, so by themselves they would seldom bring on the compaction that frees their rows. */
    @Override
    public void tidy() {
        try {
            // A compaction would keep the rows that an open cursor can see.
            if (compaction.isDone()
                    && database.getLongProperty("rocksdb.num-snapshots") == 0
                    && garbage.takeIfMuch(
                            database.getLongProperty("rocksdb.estimate-num-keys"),
                            database.getLongProperty("rocksdb.live-sst-files-size"))) {
                compaction = CompletableFuture.runAsync(
                        this::compact,
                        Thread.ofPlatform().name("vatline-compaction").daemon()::start);
            }
        } catch (RocksDBException e) {
            throw translate(folder, e);
        }
    }

    @Override
    public void close() {
        database.cancelAllBackgroundWork(true);
        compaction.join();
        database.close();
    }

    /** Only while there is a snapshot does RocksDB number every new table, so that later snapshots see all of them or none. */
    private void ingest(List<String> files) throws RocksDBException {
        Snapshot before = database.getSnapshot();
        try (IngestExternalFileOptions ingesting = new IngestExternalFileOptions().setMoveFiles(true)) {
            database.ingestExternalFile(files, ingesting);
        } finally {
            database.releaseSnapshot(before);
        }
    }

    private void compact() {
        try (CompactRangeOptions compacting = new CompactRangeOptions()
                .setExclusiveManualCompaction(false)
                .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized)) {
            database.compactRange(database.getDefaultColumnFamily(), null, null, compacting);
        } catch (RocksDBException e) {
            // It was cancelled, or it met trouble that the next write will report.
            LOGGER.debug("A compaction in {} ended early", folder, e);
        }
    }

    /** A size that cannot be read must not pass for a table that is cut short. */
    static long size(RealDisk folder, String name) {
        Path file = folder.path().resolve(name);
        try {
            return Files.size(file);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file + ": " + e, e);
        }
    }

    private static Set<String> tables(RealDisk folder) {
        return folder.list().stream()
                .filter(name -> name.matches("[0-9]+\\.sst"))
                .collect(Collectors.toCollection(HashSet::new));
    }

    private static List<List<? extends Change>> cutIntoFiles(List<? extends Change> changes) {
        List<List<? extends Change>> files = new ArrayList<>();
        int fileStart = 0;
        for (int start = 0, end = 0; start < changes.size(); start = end) {
            long bytes = 0;
            int section = section(changes.get(start));
            for (; end < changes.size() && section(changes.get(end)) == section && bytes < MOST_FILE_BYTES; end++) {
                byte[] value = changes.get(end).value();
                bytes += value == null ? 0 : value.length;
            }
            if (bytes >= OWN_FILE_BYTES) {
                files.add(changes.subList(fileStart, start));
                files.add(changes.subList(start, end));
                fileStart = end;
            }
        }
        files.add(changes.subList(fileStart, changes.size()));
        files.removeIf(List::isEmpty);
        return files;
    }

    /** A space, or one past the last for the later pieces of large rows. */
    private static int section(Change change) {
        byte[] key = change.key();
        return RowPieces.isLaterPiece(key) ? ReplicaRows.SPACES : space(key);
    }

    private static int space(Change change) {
        return space(change.key());
    }

    private static int space(byte[] key) {
        return key.length == 0 ? 0 : key[0] & 0xFF;
    }

    private RocksCheckpoint surveyed() {
        int space = 0;
        try (ReadOptions reading =
                        new ReadOptions().setFillCache(false).setMaxSkippableInternalKeys(SURVEYED_DELETIONS);
                RocksIterator rows = database.newIterator(reading)) {
            long[] bytes = new long[ReplicaRows.SPACES];
            for (rows.seekToFirst(); rows.isValid() && (space = space(rows.key())) < ReplicaRows.OWN_SPACE; ) {
                bytes[space] += rows.value(new byte[0]);
                if (fewKeys.add(space, rows.key()) && bytes[space] < SURVEYED_BYTES) {
                    rows.next();
                } else {
                    fewKeys.giveUp(space, space + 1);
                    rows.seek(new byte[] {(byte) (space + 1)});
                }
            }
            rows.status();
            space = ReplicaRows.OWN_SPACE;
        } catch (RocksDBException e) {
            // If it was damage, a read of those rows reports it.
            LOGGER.debug("The survey of {} ended early", folder, e);
        }
        fewKeys.giveUp(space, ReplicaRows.SPACES);
        isSurveyed = true;
        return this;
    }

    private void writeTable(String file, List<? extends Change> changes) throws RocksDBException {
        try (EnvOptions environment = new EnvOptions();
                SstFileWriter table = new SstFileWriter(environment, options)) {
            table.open(file);
            for (Change change : changes) {
                byte[] value = change.value();
                if (value == null) {
                    table.delete(change.key());
                } else {
                    table.put(change.key(), value);
                }
            }
            table.finish();
        }
    }

    /** RocksDB drops a table from the system's cache as it builds it, and each later read would wait for the disk. */
    private static void warm(Path file) {
        try (InputStream in = Files.newInputStream(file)) {
            in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file + ": " + e, e);
        }
    }

    static RuntimeException translate(RealDisk folder, RocksDBException e) {
        Status status = e.getStatus();
        String message = "the checkpoint in " + folder + " failed: " + e.getMessage();
        // RocksDB tells a failed read from a failed write only in its words.
        if (message.contains("While pread") || message.contains("While reading")) {
            return new UnreadableException(message, new IOException(e));
        }
        boolean isMissingFile = message.contains("No such file or directory");
        // It reports a file that it could not open as a bad option, or within a corruption.
        boolean isIoError = (status != null && status.getCode() == Status.Code.IOError)
                || Stream.of("IO error", "Direct I/O is not supported").anyMatch(message::contains);
        return isIoError && !isMissingFile
                ? new UncheckedIOException(message, new IOException(e))
                : new DamageException(message, e);
    }

    private final class Reads implements ReadAhead.Source {
        private final byte[] value = new byte[SWEPT_ROW_BYTES];

        @Override
        public byte @Nullable [] get(byte[] key) {
            try {
                long startNanos = System.nanoTime();
                byte[] stored = database.get(key);
                times.add(startNanos, System.nanoTime());
                return RowPieces.mayContinue(stored) ? getWhole(key) : stored;
            } catch (RocksDBException e) {
                throw translate(folder, e);
            }
        }

        /** Starts again, since a write may have come after the first piece was read. */
        private byte @Nullable [] getWhole(byte[] key) {
            try (Cursor cursor = scanTables(key, Arrays.copyOf(key, key.length + 1), false)) {
                Row row = cursor.next();
                return row == null ? null : row.value();
            }
        }

        /** An error only ends a sweep, as a long run of deleted rows does, or a block that is on a slow disk. The point read that follows reports it. */
        @Override
        public List<Row> sweep(byte[] from, int limit) {
            List<Row> rows = new ArrayList<>(limit);
            try (ReadOptions reading = new ReadOptions()
                            .setMaxSkippableInternalKeys(limit)
                            .setReadTier(isSlow() ? ReadTier.BLOCK_CACHE_TIER : ReadTier.READ_ALL_TIER);
                    RocksIterator iterator = database.newIterator(reading)) {
                for (iterator.seek(from); rows.size() < limit && iterator.isValid(); iterator.next()) {
                    int valueBytes = iterator.value(value);
                    if (valueBytes > value.length) {
                        break;
                    }
                    rows.add(new Row(iterator.key(), Arrays.copyOf(value, valueBytes)));
                }
            }
            return rows;
        }
    }
}
