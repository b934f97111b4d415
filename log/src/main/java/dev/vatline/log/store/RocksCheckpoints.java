package dev.vatline.log.store;

import dev.vatline.platform.disk.Disk;
import dev.vatline.platform.disk.RealDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;

/**
 * Checkpoints in RocksDB: one database for each, and one cache and one set of threads for all. RocksDB is not loaded
 * until the first is opened.
 */
public final class RocksCheckpoints implements Checkpoints {
    private static final long CACHE_BYTES = 64 << 20;

    private static @Nullable Options shared;

    private final Path libraryFolder;

    /** @param libraryFolder where to unpack the native library; in a temporary file, each crash would leave a copy */
    public RocksCheckpoints(Path libraryFolder) {
        this.libraryFolder = libraryFolder;
    }

    @Override
    public Checkpoint open(Disk folder) {
        return RocksCheckpoint.open((RealDisk) folder, options(libraryFolder));
    }

    private static synchronized Options options(Path libraryFolder) {
        if (shared == null) {
            load(libraryFolder);
            shared = newOptions(new LRUCache(CACHE_BYTES, 4, false, 0.5));
        }
        return shared;
    }

    private static void load(Path libraryFolder) {
        try {
            NativeLibraryLoader.getInstance().loadLibrary(libraryFolder.toString());
            RocksDB.loadLibrary();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot unpack RocksDB into " + libraryFolder + ": " + e, e);
        }
    }

    /** Indexes and filters are cut into blocks that live in the cache, so memory does not grow with the rows. */
    private static Options newOptions(Cache cache) {
        BlockBasedTableConfig tables = new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setFilterPolicy(new BloomFilter(10))
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinTopLevelIndexAndFilter(true);
        return new Options()
                .setTableFormatConfig(tables)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setLevelCompactionDynamicLevelBytes(true)
                .setWriteBufferSize(1 << 20)
                .setBytesPerSync(1 << 20)
                .setMaxBackgroundJobs(4)
                .setMaxOpenFiles(512)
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
