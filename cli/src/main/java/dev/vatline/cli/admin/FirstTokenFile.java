package dev.vatline.cli.admin;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.vatline.cli.ClusterOptions;
import dev.vatline.node.access.Tokens;
import dev.vatline.platform.PrivateFiles;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Set;

/**
 * The file of a cluster's first token. Until the token works, the secret is in a draft beside it. So an interrupted {@code init} goes on with the
 * same secret, and a file that exists is finished.
 */
record FirstTokenFile(Path file) {
    Path draft() {
        return file.resolveSibling(file.getFileName() + ".unfinished");
    }

    boolean isFinished() {
        return Files.exists(file, LinkOption.NOFOLLOW_LINKS);
    }

    /** Gives the draft's secret, once that is on disk. Commands that run at once get the same. */
    String begin() throws IOException {
        var ownerOnly = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
        try (FileChannel draft = FileChannel.open(draft(), Set.of(CREATE, READ, WRITE), ownerOnly);
                var _ = draft.lock()) {
            PrivateFiles.requirePrivate(draft());
            if (draft.size() == 0) {
                Channels.newOutputStream(draft)
                        .write((Tokens.generate(new SecureRandom()) + "\n").getBytes(StandardCharsets.UTF_8));
            }
            draft.force(true);
            syncFolder();
            return new String(Channels.newInputStream(draft.position(0)).readAllBytes(), StandardCharsets.UTF_8)
                    .strip();
        }
    }

    /** Gives the draft its name. It replaces no file. */
    void finish(String secret) throws IOException {
        try {
            Files.move(draft(), file);
        } catch (FileAlreadyExistsException | NoSuchFileException _) {
            // Another command may have finished the same draft.
        }
        if (!isFinished() || !ClusterOptions.readToken(file).strip().equals(secret)) {
            throw new IllegalStateException("the cluster is founded, but " + file
                    + " was made by something else meanwhile." + " The first token is in " + draft());
        }
        syncFolder();
    }

    private void syncFolder() throws IOException {
        try (FileChannel folder = FileChannel.open(file.toAbsolutePath().resolveSibling("."), READ)) {
            folder.force(true);
        }
    }
}
