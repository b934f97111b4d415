package dev.vatline.log.store;

import dev.vatline.log.raft.LogPosition;
import dev.vatline.platform.FileHandles;
import dev.vatline.platform.disk.Disk;
import dev.vatline.platform.disk.RealDisk;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;

/**
 * Checkpoints in RocksDB: one database for each, and one cache and one set of threads for all. RocksDB is not loaded
 * until it is needed.
 */
public final class RocksCheckpoints implements Checkpoints {
    /** The heap's size is how an operator says how large a node is. The cache is outside it, and fills only as rows are read. */
    private static final long CACHE_BYTES =
            Math.max(64 << 20, Runtime.getRuntime().maxMemory() / 8);

    /** For each of about ten databases, since sockets leave a quarter of the handles. A read of a table that is not open costs as much as ten others. */
    private static final int OPEN_TABLES = Math.clamp(FileHandles.LIMIT / 40, 512, 16_384);

    private static final int READ_BYTES = 256 << 10;

    /** Compaction is by levels of small tables, so that it needs little room however many rows there are. See journal/design/checkpoints.md. */
    private static final long TABLE_BYTES = 4 << 20;

    /** Each deeper level has ten times the rows, in tables that are this many times as large. See journal/design/cold-reads.md. */
    private static final int TABLE_GROWTH = 4;

    /** Each write spans nearly all keys, so all of the first level is written again every few checkpoints. */
    private static final long FIRST_LEVEL_BYTES = 16 << 20;

    private static @Nullable Options shared;

    @Override
    public Contents inspect(Disk folder) {
        return RocksCheckpoint.inspect((RealDisk) folder, options());
    }

    @Override
    public void readThrough(Disk folder) {
        for (String name : folder.list()) {
            try (Disk.File file = folder.open(name)) {
                for (long offset = 0; offset < file.size(); offset += READ_BYTES) {
                    file.read(offset, READ_BYTES);
                }
            }
        }
    }

    @Override
    public void takeBackTo(Disk folder, LogPosition inspected) {
        RocksCheckpoint.takeBackTo((RealDisk) folder, options(), inspected);
    }

    @Override
    public Checkpoint open(Disk folder) {
        return RocksCheckpoint.open((RealDisk) folder, options());
    }

    /** Changes nothing. Returns null for an empty checkpoint. */
    public static @Nullable Checkpoint openToRead(Disk folder) {
        return RocksCheckpoint.openToRead((RealDisk) folder, options());
    }

    private static synchronized Options options() {
        if (shared == null) {
            RocksLibrary.load();
            shared = newOptions(new LRUCache(CACHE_BYTES, 4, false, 0.5));
        }
        return shared;
    }

    /** The options that have no setter in Java. */
    private static Options namedOptions() {
        Properties settings = new Properties();
        // A table that goes straight to the last level would otherwise be written again at once.
        settings.setProperty("bottommost_file_compaction_delay", "3600");
        // The blocks of deleted tables would otherwise stay until the cache was full.
        settings.setProperty("uncache_aggressiveness", Integer.toString(Integer.MAX_VALUE));
        try (DBOptions database = new DBOptions();
                ColumnFamilyOptions tables = ColumnFamilyOptions.getColumnFamilyOptionsFromProps(settings)) {
            return new Options(database, tables);
        }
    }

    /** Indexes and filters are cut into blocks that live in the cache, so memory does not grow with the rows. */
    static Options newOptions(Cache cache) {
        BlockBasedTableConfig tables = new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setFilterPolicy(new BloomFilter(10))
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinTopLevelIndexAndFilter(true);
        return namedOptions()
                .setTableFormatConfig(tables)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setCompactionStyle(CompactionStyle.LEVEL)
                .setLevel0FileNumCompactionTrigger(8)
                .setTargetFileSizeBase(TABLE_BYTES)
                .setTargetFileSizeMultiplier(TABLE_GROWTH)
                .setMaxCompactionBytes(8 * TABLE_BYTES)
                .setMaxBytesForLevelBase(FIRST_LEVEL_BYTES)
                .setWriteBufferSize(1 << 20)
                .setBytesPerSync(1 << 20)
                .setMaxBackgroundJobs(4)
                .setMaxOpenFiles(OPEN_TABLES)
                .setMaxFileOpeningThreads(1)
                .setAllowFAllocate(false)
                .setMaxManifestFileSize(4 << 20)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setInfoLogLevel(InfoLogLevel.ERROR_LEVEL)
                .setMaxLogFileSize(1 << 20)
                .setKeepLogFileNum(2);
    }
}
