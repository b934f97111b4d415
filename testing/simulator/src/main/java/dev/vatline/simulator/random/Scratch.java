package dev.vatline.simulator.random;

import dev.vatline.platform.disk.RealDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** A temporary folder for a backup, which is the one thing in a run that is on a real disk. */
record Scratch(Path folder) implements AutoCloseable {
    static Scratch create() {
        try {
            return new Scratch(Files.createTempDirectory("vatline-sim"));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    @Override
    public void close() {
        RealDisk.at(Objects.requireNonNull(folder.getParent())).delete(String.valueOf(folder.getFileName()));
    }
}
