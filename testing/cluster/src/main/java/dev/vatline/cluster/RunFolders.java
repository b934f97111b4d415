package dev.vatline.cluster;

import dev.vatline.platform.Io;
import dev.vatline.platform.PrivateFiles;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folders of temporary clusters. They are not in the system's temporary folder, which is often in memory, where a
 * sync costs nothing. Each is named for its owner's process, so one that a killed owner left is deleted by the next.
 */
final class RunFolders {
    private static final Logger LOG = LoggerFactory.getLogger(RunFolders.class);
    private static final Pattern NAME = Pattern.compile("of-([0-9]{1,10})-[0-9]+");

    private RunFolders() {}

    static Path create() {
        Path runs = Folders.state().resolve("runs");
        return Io.call(runs, "write in", () -> {
            PrivateFiles.createFolder(runs);
            try (Stream<Path> folders = Files.list(runs)) {
                folders.filter(RunFolders::isAbandoned).forEach(Folders::delete);
            }
            return Files.createTempDirectory(
                    runs, "of-" + ProcessHandle.current().pid() + "-");
        });
    }

    static void dispose(Path folder, boolean keep) {
        if (!keep) {
            delete(folder);
            return;
        }
        Path kept = folder.resolveSibling("kept-" + folder.getFileName());
        Io.run(folder, "keep", () -> {
            Files.move(folder, kept);
            LOG.info("The cluster's logs and data are in {}", kept);
        });
    }

    /** Whatever is left is abandoned once this process has ended, and a later run deletes it. */
    private static void delete(Path folder) {
        try {
            Folders.delete(folder);
        } catch (UncheckedIOException failure) {
            if (!(failure.getCause() instanceof DirectoryNotEmptyException)) {
                throw failure;
            }
            LOG.warn("Something wrote in a stopped cluster's folder: {}", failure.getMessage());
        }
    }

    private static boolean isAbandoned(Path folder) {
        Matcher name = NAME.matcher(String.valueOf(folder.getFileName()));
        return name.matches() && ProcessHandle.of(Long.parseLong(name.group(1))).isEmpty();
    }
}
