package dev.vatline.cli.admin;

import dev.vatline.node.backup.Restore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code vatline export}. */
@Command(
        name = "export",
        description = {
            "Turn a backup into a SQLite database, to query with SQL.",
            "",
            "Its tables are vats, objects, rows, steps and calls, all from the backup's one cut. It needs no cluster."
        })
public final class ExportCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "FOLDER", description = "The backup, or an archive.")
    private Path folder = Path.of("");

    @Parameters(index = "1", paramLabel = "FILE", description = "The database, which must not exist yet.")
    private Path file = Path.of("");

    @Mixin
    private ArchivedCut cut = new ArchivedCut();

    @Override
    public Integer call() throws IOException, SQLException {
        Path parent = file.toAbsolutePath().resolveSibling(".").normalize();
        if (Files.exists(file)) {
            throw new IllegalStateException(file + " exists, and an export replaces nothing");
        }
        if (!Files.isDirectory(parent)) {
            throw new IllegalStateException("there is no folder " + parent);
        }
        try (ArchivedCut.Opened backup = cut.open(folder)) {
            export(Restore.openToList(backup.folder()), parent);
        }
        return 0;
    }

    private void export(Restore backup, Path parent) throws IOException, SQLException {
        // Only its owner can read a temporary file, and only a complete export gets the name.
        Path unfinished = Files.createTempFile(parent, "export-", ".unfinished");
        try {
            SqliteExport.write(backup, unfinished);
            Files.move(unfinished, file);
        } finally {
            Files.deleteIfExists(unfinished);
        }
        System.out.println("Exported the cut of " + backup.manifest().started() + " to " + file + ".");
    }
}
