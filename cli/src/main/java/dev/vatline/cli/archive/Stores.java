package dev.vatline.cli.archive;

import dev.vatline.node.archive.ArchiveNames;
import dev.vatline.node.archive.ArchiveStore;
import dev.vatline.node.archive.FolderStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;

/** Opens the archive that a command names. */
public final class Stores {
    public static final String DESCRIPTION = "A folder, or a file ending in .toml that names an S3 bucket.";

    private static final Duration LONGEST_CALL_TO_FOLDER = Duration.ofMinutes(1);

    private Stores() {}

    public static ArchiveStore open(Path archive) {
        return isBucket(archive)
                ? new BucketStore(archive, BucketStore.LONGEST_ATTEMPT)
                : new TimedStore(new FolderStore(archive.toAbsolutePath()), LONGEST_CALL_TO_FOLDER);
    }

    /** Whether it is an archive, and not a single backup. It asks no server. */
    public static boolean isArchive(Path path) {
        return isBucket(path) || (Files.isDirectory(path) && ArchiveNames.isArchive(new FolderStore(path)));
    }

    private static boolean isBucket(Path archive) {
        return archive.toString().toLowerCase(Locale.ROOT).endsWith(".toml");
    }
}
