package dev.vatline.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.rejoin.MemoryNote;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

@EnabledOnOs(OS.LINUX)
final class TmpfsMemoryTest {
    static final class InMemory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context) throws IOException {
            return Files.createTempDirectory(Path.of("/dev/shm"), "notes");
        }
    }

    private static final LogPosition SYNCED = new LogPosition(20, 3);

    @TempDir(factory = InMemory.class)
    Path tmpfs;

    @TempDir
    Path data;

    @Test
    void aNoteOutlivesItsProcessAndVouchesOnlyForItsOwnReplica() throws IOException {
        noteOf(data, 1).record(3, SYNCED);

        assertThat(noteOf(data, 1).matches(SYNCED)).isTrue();
        assertThat(noteOf(data, 1).matches(new LogPosition(19, 3))).isFalse();
        assertThat(noteOf(data, 2).matches(SYNCED)).isFalse();
        assertThat(noteOf(Files.createDirectory(data.resolve("other")), 1).matches(SYNCED))
                .isFalse();
    }

    @Test
    void aHalfWrittenNoteSaysNothing() {
        noteOf(data, 1).record(3, SYNCED);
        ByteBuffer page = TmpfsMemory.in(tmpfs, data).page(1);
        page.put(9, (byte) (page.get(9) ^ 1));

        assertThat(noteOf(data, 1).matches(SYNCED)).isFalse();
    }

    @Test
    void aFolderThatOthersCanWriteIsNotTrusted() throws IOException {
        Path root = ((TmpfsMemory) TmpfsMemory.in(tmpfs, data)).folder().getParent();
        Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwxrwxrwx"));

        assertThat(TmpfsMemory.in(tmpfs, data)).isSameAs(MachineMemory.NONE);
    }

    @Test
    void onlyTmpfsIsTrusted() throws IOException {
        assertThat(TmpfsMemory.in(data, data) instanceof TmpfsMemory)
                .isEqualTo(Files.getFileStore(data).type().equals("tmpfs"));
    }

    @Test
    void theNotesOfADeletedFolderGoAtTheNextStart() throws IOException {
        Path gone = Files.createDirectory(data.resolve("gone"));
        Path notes = ((TmpfsMemory) TmpfsMemory.in(tmpfs, gone)).folder();
        noteOf(gone, 1).record(3, SYNCED);
        Files.delete(gone);

        noteOf(data, 1);

        assertThat(notes).doesNotExist();
    }

    private MemoryNote noteOf(Path folder, int group) {
        return new MemoryNote(TmpfsMemory.in(tmpfs, folder).page(group));
    }
}
