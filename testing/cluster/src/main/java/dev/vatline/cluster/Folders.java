package dev.vatline.cluster;

import dev.vatline.platform.Io;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Where local clusters keep their files, and whole-folder operations on them. */
public final class Folders {
    private Folders() {}

    /** The launcher sets this: {@code .vatline} in a checkout, and otherwise in the user's home. */
    public static Path state() {
        String given = System.getProperty("vatline.state");
        return given == null ? Path.of(System.getProperty("user.home"), ".vatline") : Path.of(given);
    }

    /** The cluster that {@code vatline cluster up} starts, and that other commands use unless told otherwise. */
    public static Path lastingCluster() {
        return state().resolve("cluster");
    }

    /** Follows no links. It is not an error if the folder is absent. */
    public static void delete(Path folder) {
        Io.run(folder, "delete", () -> deleteTree(folder));
    }

    private static void deleteTree(Path path) throws IOException {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            try (DirectoryStream<Path> children = Files.newDirectoryStream(path)) {
                for (Path child : children) {
                    deleteTree(child);
                }
            } catch (NoSuchFileException _) {
                // Another process is deleting it too.
            }
        }
        Files.deleteIfExists(path);
    }

    /** The folder must not change meanwhile. */
    public static void copy(Path from, Path to) {
        Io.run(from, "copy", () -> {
            for (Path path : walk(from)) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        });
    }

    /** The folder and everything in it, each folder before what it holds. */
    public static List<Path> walk(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.sorted().toList();
        }
    }
}
