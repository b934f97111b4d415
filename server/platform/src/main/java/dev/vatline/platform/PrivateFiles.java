package dev.vatline.platform;

import static java.nio.file.attribute.PosixFilePermission.OTHERS_READ;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.stream.Stream;

/** Files that hold secrets. They are private from the moment that they exist. */
public final class PrivateFiles {
    private PrivateFiles() {}

    /** Makes the folder, and any above it that are missing, for their owner alone. */
    public static void createFolder(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            Files.createDirectories(
                    folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        }
    }

    /** The root of a new file system counts as empty. */
    public static boolean isEmpty(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.allMatch(entry -> entry.endsWith("lost+found"));
        }
    }

    /** Never replaces a file. */
    public static void create(Path file, String text) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    }

    /** Refuses a file that every user can read or change. A group may share one. */
    public static void requirePrivate(Path file) {
        Io.run(file, "read", () -> {
            Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
            if (permissions.contains(OTHERS_READ) || permissions.contains(OTHERS_WRITE)) {
                throw new IllegalArgumentException(
                        file + " holds a secret and is open to every user; run: chmod 600 " + file);
            }
        });
    }
}
