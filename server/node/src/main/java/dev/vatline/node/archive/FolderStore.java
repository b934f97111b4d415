package dev.vatline.node.archive;

import dev.vatline.node.backup.BackupException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** An archive in a folder, with a file for each object. */
public record FolderStore(Path root) implements ArchiveStore {
    static final String UNFINISHED = ".unfinished";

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

    /** A directory can only be read whole, so a page ends with the first chain that has any names. */
    @Override
    public Page page(String folder, String after) {
        List<String> names = new ArrayList<>();
        for (String name : entriesOf(folder, after)) {
            if (!isChain(name)) {
                names.add(name);
            } else if (names.addAll(entriesOf(name, after))) {
                return new Page(names, false);
            }
        }
        return new Page(names, true);
    }

    private boolean isChain(String name) {
        return Path.of(name).getNameCount() == 2 && Files.isDirectory(root.resolve(name));
    }

    /** Those that sort after a text, or may hold some that do. */
    private List<String> entriesOf(String folder, String after) {
        List<String> names = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(root.resolve(folder))) {
            for (Path file : files) {
                String name = folder + "/" + file.getFileName();
                if (name.compareTo(after) > 0 || after.startsWith(name + "/")) {
                    names.add(name);
                }
            }
        } catch (NoSuchFileException _) {
            // Nothing is under that name yet, or any more.
        } catch (IOException | DirectoryIteratorException e) {
            throw new BackupException("cannot list " + root.resolve(folder), e);
        }
        Collections.sort(names);
        return names;
    }

    @Override
    public void delete(List<String> names) {
        names.forEach(this::delete);
    }

    private void delete(String name) {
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
