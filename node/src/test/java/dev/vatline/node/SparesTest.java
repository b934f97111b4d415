package dev.vatline.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.Storage;
import dev.vatline.node.file.SpareFolder;
import dev.vatline.node.file.SparedFiles;
import dev.vatline.platform.disk.RealDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Second copies of small files, in real folders. */
class SparesTest {
    private static final String NAME = "begun";

    @TempDir
    Path folder;

    @Test
    void aSpareOutlivesTheDataFolder() {
        files("real", 1, false).save(NAME, new byte[] {7});

        assertThat(files("empty", 1, false).load(NAME)).isNull();
        assertThat(files("empty", 1, false).spare(NAME)).containsExactly(7);
    }

    @Test
    void aFolderThatHadNoSparesGetsThemWhenItIsRead() {
        files("real", 1, false).storage().save(NAME, new byte[] {7});

        assertThat(files("real", 1, false).load(NAME)).containsExactly(7);
        assertThat(files("empty", 1, false).spare(NAME)).containsExactly(7);
    }

    @Test
    void anotherClusterAndARestoredFolderFindNone() {
        files("real", 1, false).save(NAME, new byte[] {7});

        assertThat(files("other", 2, false).spare(NAME)).isNull();
        assertThat(files("restored", 1, true).spare(NAME)).isNull();
    }

    @Test
    void theDataFolderIsStillWrittenIfTheSparesCannotBe() throws IOException {
        Files.createFile(folder.resolve("spares"));
        files("real", 1, false).save(NAME, new byte[] {7});

        assertThat(files("real", 1, false).load(NAME)).containsExactly(7);
    }

    @Test
    void findingNoSparesProvesNothingWhereNoneCanBeWritten() throws IOException {
        Path inTheWay = Files.createFile(folder.resolve("spares"));
        assertThat(files("empty", 1, false).mayHaveMissedSpares()).isTrue();
        assertThat(files("restored", 1, true).mayHaveMissedSpares()).isFalse();

        Files.delete(inTheWay);
        assertThat(files("empty", 1, false).mayHaveMissedSpares()).isFalse();
    }

    private SparedFiles files(String data, long fingerprint, boolean isRestored) {
        return new SparedFiles(
                new Storage(RealDisk.at(folder.resolve(data)), null),
                new SpareFolder(folder.resolve("spares"), fingerprint),
                isRestored);
    }
}
