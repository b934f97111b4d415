package dev.vatline.log.store;

import dev.vatline.platform.disk.Disk;
import dev.vatline.platform.disk.RealDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A database's list of tables, without its last record. If the sync of a record fails, RocksDB deletes the tables that it
 * adds, but the record may stay readable. With its last byte cut off it is a torn write, which RocksDB ignores as a whole.
 */
record RocksManifest(RealDisk folder, String name, byte[] shortened) {
    private static final String CURRENT = "CURRENT";

    static boolean isMissing(RealDisk folder) {
        return !folder.list().contains(currentName(folder));
    }

    /** Null if the folder has no list that could be cut short. */
    static @Nullable RocksManifest withoutLastRecord(RealDisk folder) {
        String name = currentName(folder);
        byte[] bytes = name.startsWith("MANIFEST-") ? read(folder, name) : new byte[0];
        return bytes.length == 0 ? null : new RocksManifest(folder, name, Arrays.copyOf(bytes, bytes.length - 1));
    }

    /** Makes the list durable as it reads now. It is written again in place, since a failed sync leaves it only in the cache. */
    static void settle(RealDisk folder) {
        String name = currentName(folder);
        byte[] bytes = read(folder, name);
        try (Disk.File file = folder.open(name)) {
            file.write(0, bytes, bytes.length);
            file.sync();
        }
        folder.sync();
    }

    /** Runs a test on a draft folder that has only this list. */
    <T> T tryOut(Function<Path, T> test) {
        String draftName = Drafts.fresh(folder, 1).getFirst();
        Path draft = folder.folder(draftName).path();
        try {
            Files.copy(folder.path().resolve(CURRENT), draft.resolve(CURRENT));
            Files.write(draft.resolve(name), shortened);
            return test.apply(draft);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + draft + ": " + e, e);
        } finally {
            folder.delete(draftName);
        }
    }

    void install() {
        folder.replace(name, shortened);
    }

    private static String currentName(RealDisk folder) {
        return new String(read(folder, CURRENT), StandardCharsets.US_ASCII).strip();
    }

    private static byte[] read(RealDisk folder, String name) {
        if (!folder.list().contains(name)) {
            return new byte[0];
        }
        try (Disk.File file = folder.open(name)) {
            return file.read(0, Math.toIntExact(file.size()));
        }
    }
}
