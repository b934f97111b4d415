package dev.vatline.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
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
        try {
            Files.walkFileTree(folder, new SimpleFileVisitor<>() {
                @Override
                public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                    Files.deleteIfExists(file);
                    return FileVisitResult.CONTINUE;
                }

                @Override
                public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                    if (failure instanceof NoSuchFileException) {
                        return FileVisitResult.CONTINUE;
                    }
                    throw failure;
                }

                @Override
                public FileVisitResult postVisitDirectory(Path emptied, IOException failure) throws IOException {
                    Files.deleteIfExists(emptied);
                    return FileVisitResult.CONTINUE;
                }
            });
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot delete " + folder + ": " + failure, failure);
        }
    }

    /** The folder must not change meanwhile. */
    public static void copy(Path from, Path to) {
        try {
            for (Path path : walk(from)) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot copy " + from + ": " + failure, failure);
        }
    }

    /** The folder and everything in it, each folder before what it holds. */
    public static List<Path> walk(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.sorted().toList();
        }
    }
}
