package dev.vatline.node.file;

import dev.vatline.log.Storage;
import dev.vatline.log.store.RocksCheckpoints;
import dev.vatline.platform.PrivateFiles;
import dev.vatline.platform.disk.RealDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Spares in a real folder. Their names have the cluster's fingerprint, so a new or restored cluster finds none. */
public record SpareFolder(Path path, long fingerprint) implements Spares {
    /** Names the folder that has these folders, if that is not the configuration's. */
    public static final String VARIABLE = "VATLINE_SPARES";

    private static final Logger LOG = LoggerFactory.getLogger(SpareFolder.class);

    @Override
    public byte @Nullable [] load(String name) {
        try {
            return Files.isDirectory(path) ? storage().load(fileOf(name)) : null;
        } catch (UncheckedIOException e) {
            warn(e);
            return null;
        }
    }

    @Override
    public void save(String name, byte[] contents) {
        try {
            if (!Arrays.equals(contents, load(name))) {
                PrivateFiles.createFolder(path);
                storage().save(fileOf(name), contents);
            }
        } catch (IOException | UncheckedIOException e) {
            warn(e);
        }
    }

    private Storage storage() {
        return new Storage(new RealDisk(path), new RocksCheckpoints());
    }

    private String fileOf(String name) {
        return "%s-%016x".formatted(name, fingerprint);
    }

    private void warn(Exception cause) {
        LOG.warn(
                "Cannot use {}, so on an empty data folder this node founds no cluster. Set {} to a folder that it"
                        + " may write to, on another volume than its data ({})",
                path,
                VARIABLE,
                cause.toString());
    }
}
