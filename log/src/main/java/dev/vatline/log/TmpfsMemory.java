package dev.vatline.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.vatline.log.rejoin.MemoryNote;
import dev.vatline.platform.disk.RealDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A machine's memory as mapped files. Only tmpfs will do, since a container's {@code /run} can go back with its disk. */
record TmpfsMemory(Path folder) implements MachineMemory {
    private static final Logger LOGGER = LoggerFactory.getLogger(TmpfsMemory.class);
    private static final Set<PosixFilePermission> PRIVATE = PosixFilePermissions.fromString("rwx------");
    private static final String DATA_LINK = "data";

    /**
     * In the folder that {@code VATLINE_MEMORY} names, so that a restarted process need not wait for a lost peer. That is off by default,
     * since a virtual machine that is put back with its memory would pass for current. Turn it on where no machine ever is. See
     * journal/second-failures.md.
     */
    static MachineMemory of(Path data) {
        String tmpfs = Objects.requireNonNullElse(System.getenv("VATLINE_MEMORY"), "");
        return tmpfs.isEmpty() ? NONE : in(Path.of(tmpfs), data);
    }

    static MachineMemory in(Path tmpfs, Path data) {
        try {
            if (!Files.getFileStore(tmpfs).type().equals("tmpfs")) {
                throw new IOException(tmpfs + " is not on tmpfs");
            }
            Path root = privateFolder(tmpfs);
            deleteOrphans(root);
            String key = Files.readString(Path.of("/proc/sys/kernel/random/boot_id")) + data;
            Path folder = Files.createDirectories(
                    root.resolve(UUID.nameUUIDFromBytes(key.getBytes(UTF_8)).toString()));
            if (!Files.isSymbolicLink(folder.resolve(DATA_LINK))) {
                Files.createSymbolicLink(folder.resolve(DATA_LINK), data);
            }
            return new TmpfsMemory(folder);
        } catch (IOException e) {
            return none(e);
        }
    }

    @Override
    public ByteBuffer page(int group) {
        try (FileChannel file = FileChannel.open(folder.resolve("replica-" + group), CREATE, READ, WRITE)) {
            // A full tmpfs must fail here, and not at the first store.
            if (file.size() < MemoryNote.BYTES) {
                file.write(NONE.page(group), 0);
            }
            return file.map(FileChannel.MapMode.READ_WRITE, 0, MemoryNote.BYTES);
        } catch (IOException e) {
            return none(e).page(group);
        }
    }

    private static MachineMemory none(IOException cause) {
        LOGGER.warn("Cannot keep notes in memory, so a restart will wait for every voter: {}", cause.toString());
        return NONE;
    }

    /** Another user could have made it, and forged its notes. */
    private static Path privateFolder(Path tmpfs) throws IOException {
        var user = Files.getOwner(Path.of("/proc/self"));
        Path root = tmpfs.resolve("vatline-" + user.getName());
        Files.createDirectories(root, PosixFilePermissions.asFileAttribute(PRIVATE));
        PosixFileAttributes found = Files.readAttributes(root, PosixFileAttributes.class, NOFOLLOW_LINKS);
        if (!found.owner().equals(user) || !found.permissions().equals(PRIVATE)) {
            throw new IOException(root + " is not private to " + user.getName());
        }
        return root;
    }

    private static void deleteOrphans(Path root) {
        try (DirectoryStream<Path> folders = Files.newDirectoryStream(root)) {
            for (Path folder : folders) {
                Path link = folder.resolve(DATA_LINK);
                if (Files.isSymbolicLink(link) && Files.notExists(link)) {
                    new RealDisk(root).delete(String.valueOf(folder.getFileName()));
                }
            }
        } catch (IOException | UncheckedIOException e) {
            LOGGER.debug("Cannot delete old notes, perhaps since another node is doing so", e);
        }
    }
}
