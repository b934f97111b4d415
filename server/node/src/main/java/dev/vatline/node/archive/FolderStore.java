package dev.vatline.node.archive;

import dev.vatline.node.backup.BackupException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** An archive in a folder, with a file for each object. */
public record FolderStore(Path root) implements ArchiveStore {
    private static final String UNFINISHED = ".unfinished";

    @Override
    public void put(String name, byte[] contents) {
        Path file = root.resolve(name);
        Path unfinished = root.resolve(name + UNFINISHED);
        try {
            Files.createDirectories(file.getParent());
            try {
                Files.write(unfinished, contents);
                sync(unfinished);
                Files.move(unfinished, file, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(unfinished);
            }
            for (Path folder = file.getParent();
                    folder != null && folder.startsWith(root);
                    folder = folder.getParent()) {
                sync(folder);
            }
        } catch (IOException e) {
            throw new BackupException("cannot write " + file, e);
        }
    }

    @Override
    public Optional<byte[]> get(String name) {
        try {
            return Optional.of(Files.readAllBytes(root.resolve(name)));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw new BackupException("cannot read " + root.resolve(name), e);
        }
    }

    @Override
    public boolean has(String name) {
        try {
            return Files.readAttributes(root.resolve(name), BasicFileAttributes.class)
                    .isRegularFile();
        } catch (NoSuchFileException _) {
            return false;
        } catch (IOException e) {
            throw new BackupException("cannot read " + root.resolve(name), e);
        }
    }

    @Override
    public List<String> list(String folder) {
        List<String> names = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(root.resolve(folder))) {
            for (Path file : files) {
                String name = folder + "/" + file.getFileName();
                names.addAll(Files.isDirectory(file) ? list(name) : List.of(name));
            }
        } catch (NoSuchFileException _) {
            // Nothing is under that name yet, or any more.
        } catch (IOException e) {
            throw new BackupException("cannot list " + root.resolve(folder), e);
        }
        return names;
    }

    @Override
    public void delete(String name) {
        Path file = root.resolve(name);
        try {
            Files.deleteIfExists(file);
            // The folder of a chain goes with its last segment.
            if (Path.of(name).getNameCount() > 2) {
                Files.deleteIfExists(file.getParent());
            }
        } catch (DirectoryNotEmptyException _) {
            // It has more segments.
        } catch (IOException e) {
            throw new BackupException("cannot delete " + file, e);
        }
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    @Override
    public String toString() {
        return root.toString();
    }
}
