package dev.vatline.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.platform.disk.RealDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A trial's process outlives a node that is killed as it starts, so it can meet the next one's, or find no folder. */
final class CheckpointTrialTest {
    @TempDir
    Path folder;

    @Test
    void trialsThatOverlapInOneFolderAllPass() {
        Stream.generate(() -> CheckpointTrial.start(folder)).limit(4).toList().forEach(CheckpointTrial::require);

        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aLateOneDoesNotBringBackAFolderThatWasDeleted() {
        Path deleted = folder.resolve("node/data");

        assertThatThrownBy(() -> CheckpointTrial.run(new RealDisk(deleted))).isInstanceOf(UncheckedIOException.class);
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void whatAKilledOneLeftIsDeleted() throws IOException {
        Files.createDirectories(folder.resolve("trial/old"));
        Files.createDirectories(folder.resolve("trial-" + Integer.MAX_VALUE + "/old"));

        CheckpointTrial.start(folder).require();

        assertThat(folder).isEmptyDirectory();
    }
}
