package dev.vatline.cli.admin;

import dev.vatline.cli.archive.ArchiveKeys;
import dev.vatline.cli.archive.Stores;
import dev.vatline.node.archive.ArchiveNames;
import dev.vatline.node.archive.ArchiveStore;
import dev.vatline.node.archive.CutChoice;
import dev.vatline.node.archive.Encryption;
import dev.vatline.node.archive.Unpacking;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.platform.disk.RealDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A mixin that chooses a cut of an archive, for a command that otherwise reads a backup's folder. */
final class ArchivedCut {
    /** A backup's folder. If it was unpacked for this command, closing it deletes it. */
    record Opened(Path folder, boolean isTemporary) implements AutoCloseable {
        @Override
        public void close() {
            if (isTemporary) {
                new RealDisk(folder).delete("");
            }
        }
    }

    @Option(
            names = "--at",
            paramLabel = "TIME",
            description = "For an archive: take its last cut by this time, such as 2027-01-10T19:57Z, or `latest`.")
    private @Nullable String time;

    @Option(names = "--key", paramLabel = "FILE", description = "For an archive: its private key.")
    private @Nullable Path key;

    Opened open(Path source) throws IOException {
        if (time == null && key == null && !Stores.isArchive(source)) {
            return new Opened(source, false);
        }
        Opened opened = new Opened(Files.createTempDirectory("vatline-cut"), true);
        // The rows are not encrypted there, so they must not outlast an interrupt either.
        Runtime.getRuntime().addShutdownHook(new Thread(opened::close));
        unpack(source, opened.folder);
        return opened;
    }

    void unpack(Path archive, Path folder) {
        if (time == null || key == null) {
            throw new IllegalArgumentException(
                    "an archive needs --at and --key. `vatline archive list` shows its times");
        }
        Instant wanted = parse(time);
        Encryption.Opener opener = ArchiveKeys.opener(key);
        ArchiveStore store = Stores.open(archive);
        ArchiveNames.Cut cut = CutChoice.lastBy(store, opener, wanted);
        System.err.println("Unpacking the cut of " + cut.time() + " in " + folder
                + (wanted.equals(Instant.MAX)
                        ? "."
                        : ". That is "
                                + Words.time(
                                        Duration.between(cut.time(), wanted).toMillis()) + " earlier."));
        Unpacking.unpack(store, opener, cut, folder);
    }

    private static Instant parse(String time) {
        try {
            return time.equals("latest")
                    ? Instant.MAX
                    : OffsetDateTime.parse(time).toInstant();
        } catch (DateTimeParseException e) {
            throw new IllegalArgumentException(
                    time
                            + " is not a time with a date and a zone, such as 2027-01-10T19:57Z or 2027-01-10T20:57:30+01:00",
                    e);
        }
    }
}
