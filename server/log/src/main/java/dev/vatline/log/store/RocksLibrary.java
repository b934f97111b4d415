package dev.vatline.log.store;

import dev.vatline.platform.disk.RealDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** RocksDB's native code. It is never run from a data folder, whose volume may forbid that. */
final class RocksLibrary {
    private RocksLibrary() {}

    /**
     * Loads it from {@code java.library.path}, where the launcher has it. Otherwise RocksDB unpacks it into a temporary
     * folder, which is deleted at once so that a crash leaves no copy.
     */
    static void load() {
        RealDisk temporary = new RealDisk(Path.of(System.getProperty("java.io.tmpdir")));
        String name = "vatline-rocksdb-" + UUID.randomUUID();
        Path folder = temporary.path().resolve(name);
        boolean isMade = folder.toFile().mkdir();
        try {
            NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
            RocksDB.loadLibrary();
        } catch (IOException | RuntimeException | UnsatisfiedLinkError e) {
            throw new IllegalStateException(
                    "cannot load RocksDB's library from java.library.path, or unpack and run it in " + temporary
                            + ". Give -Djava.io.tmpdir a writable folder that is not mounted noexec (" + e.getMessage()
                            + ")",
                    e);
        } finally {
            if (isMade) {
                temporary.delete(name);
            }
        }
    }
}
