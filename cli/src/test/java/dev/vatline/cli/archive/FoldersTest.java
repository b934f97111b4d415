package dev.vatline.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.node.archive.ArchiveStore;
import dev.vatline.node.archive.FolderStore;
import dev.vatline.node.backup.BackupException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An archive in a folder. */
class FoldersTest {
    @TempDir
    Path folder;

    @Test
    void aListingIsInOrderAndGoesOnFromAnyName() {
        ArchiveStore store = Stores.open(folder);
        List<String> names = List.of("log/a/1", "log/a/2", "log/b/1", "log/notes");
        names.reversed().forEach(name -> store.put(name, new byte[1]));

        assertThat(store.list("log")).isEqualTo(names);
        assertThat(store.list("log", "log/a/1")).isEqualTo(names.subList(1, 4));
        assertThat(store.list("log", "log/a/z")).isEqualTo(names.subList(2, 4));
        assertThat(store.list("log/a", "log/a/1")).containsExactly("log/a/2");
        assertThat(store.list("cuts")).isEmpty();
    }

    /** Opening a pipe blocks until its other end is opened. */
    @Test
    void aCallThatHangsIsGivenUp() throws IOException, InterruptedException {
        Path pipe = folder.resolve("cluster");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        ArchiveStore store = new TimedStore(new FolderStore(folder), Duration.ofMillis(100));

        assertThatThrownBy(() -> store.get("cluster"))
                .isInstanceOf(BackupException.class)
                .hasMessageContaining("has not answered");

        // With both its ends, this cannot block.
        new RandomAccessFile(pipe.toFile(), "rw").close();
    }
}
