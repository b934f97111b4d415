package dev.vatline.node.backup;

import dev.vatline.platform.Io;
import dev.vatline.platform.PrivateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A backup's files while they are written: {@code kernel-N} for each kernel, and then {@code manifest}. */
final class BackupFolder {
    static final String MANIFEST = "manifest";

    /** That of a {@link StoppedCopy} has another name, so that no release restores it. */
    static final String STOPPED_MANIFEST = "manifest-stopped";

    private final Path path;
    private final String manifestName;
    private final Map<Path, FileChannel> files = new LinkedHashMap<>();

    private final List<Path> changedFolders;

    private BackupFolder(Path path, String manifestName, List<Path> changedFolders) {
        this.path = path;
        this.manifestName = manifestName;
        this.changedFolders = changedFolders;
    }

    static BackupFolder create(Path path, String manifestName) {
        try {
            PrivateFiles.createFolder(path);
            if (!PrivateFiles.isEmpty(path)) {
                throw new BackupException(path + " is not empty: each backup needs a folder of its own");
            }
            return new BackupFolder(path, manifestName, withAncestors(path.toRealPath()));
        } catch (IOException e) {
            throw new BackupException("cannot make the folder " + path, e);
        }
    }

    /** Any of these may have just been made, by this backup or by one that failed. One that cannot be read was not. */
    static List<Path> withAncestors(Path folder) throws IOException {
        Object device = Files.getAttribute(folder, "unix:dev");
        List<Path> folders = new ArrayList<>();
        for (Path each = folder;
                each != null && Files.isReadable(each) && device.equals(Files.getAttribute(each, "unix:dev"));
                each = each.getParent()) {
            folders.add(each);
        }
        return folders;
    }

    static Path kernelFile(Path folder, int kernel) {
        return folder.resolve("kernel-" + kernel);
    }

    KernelFile.Writer write(int kernel) {
        Path file = kernelFile(path, kernel);
        return new KernelFile.Writer(file, open(file));
    }

    /** A manifest that a crash tore has the wrong checksum. */
    void complete(Manifest manifest) {
        Path file = path.resolve(manifestName);
        FileChannel channel = open(file);
        write(file, channel, ByteBuffer.wrap(manifest.encode()));
        syncAndClose(file, channel);
        Io.run(path, "sync", () -> {
            for (Path folder : changedFolders) {
                syncAndClose(folder, FileChannel.open(folder));
            }
        });
    }

    /** Deletes what was written. */
    void discard() {
        for (Path file : List.copyOf(files.keySet()).reversed()) {
            try (var _ = files.remove(file)) {
                Files.deleteIfExists(file);
            } catch (IOException e) {
                throw new BackupException("the backup failed, and " + file + " cannot be deleted", e);
            }
        }
    }

    static void write(Path file, FileChannel channel, ByteBuffer bytes) {
        Io.run(file, "write", () -> {
            while (bytes.hasRemaining()) {
                channel.write(bytes);
            }
        });
    }

    static void sync(Path file, FileChannel channel) {
        Io.run(file, "sync", () -> channel.force(true));
    }

    static void syncAndClose(Path file, FileChannel channel) {
        try (channel) {
            sync(file, channel);
        } catch (IOException e) {
            throw new BackupException("cannot close " + file, e);
        }
    }

    private FileChannel open(Path file) {
        return Io.call(file, "create", () -> {
            FileChannel channel = FileChannel.open(
                    file,
                    Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            files.put(file, channel);
            return channel;
        });
    }
}
