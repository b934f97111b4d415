package dev.vatline.node.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFolderTest {
    @Test
    void everyFolderThatMayHaveBeenMadeIsSynced(@TempDir Path root) throws IOException {
        Path made = Files.createDirectories(root.resolve("a/b/c"));

        assertThat(BackupFolder.withAncestors(made)).startsWith(made, root.resolve("a/b"), root.resolve("a"), root);
    }
}
