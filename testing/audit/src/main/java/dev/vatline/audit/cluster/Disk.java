package dev.vatline.audit.cluster;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/** What the audit does to files. */
public final class Disk {
    private Disk() {}

    public static String read(Path file) {
        return readIfThere(file).orElseThrow(() -> new IllegalStateException(file + " is missing"));
    }

    public static void write(Path file, String text) {
        try {
            Files.createDirectories(file.getParent());
            Files.writeString(file, text);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** The files under a folder, which need not exist. */
    public static List<Path> files(Path folder) {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.filter(Files::isRegularFile).sorted().toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    static Optional<String> readIfThere(Path file) {
        try {
            return Optional.of(Files.readString(file));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** Flips one bit of one of the files that have any, and says which. */
    public static String damage(Path folder, Random random) {
        List<Path> files = files(folder).stream()
                .filter(file -> file.toFile().length() > 0)
                .toList();
        Path victim = files.get(random.nextInt(files.size()));
        try (RandomAccessFile file = new RandomAccessFile(victim.toFile(), "rw")) {
            long offset = random.nextLong(file.length());
            file.seek(offset);
            int changed = file.read() ^ 1;
            file.seek(offset);
            file.write(changed);
            return victim + " at " + offset;
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    static void copy(Path folder, Path to) {
        shell("cp", "-Rp", folder.toString(), to.toString());
    }

    public static void move(Path folder, Path to) {
        shell("mv", folder.toString(), to.toString());
    }

    static void delete(Path folder) {
        shell("rm", "-rf", folder.toString());
    }

    private static void shell(String... command) {
        Launcher.Reply reply = Launcher.finish(new ProcessBuilder(command).redirectErrorStream(true));
        if (reply.exitCode() != 0) {
            throw new IllegalStateException(List.of(command) + " ended with " + reply);
        }
    }
}
