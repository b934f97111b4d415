package dev.vatline.log;

import dev.vatline.log.file.LogFiles;
import dev.vatline.log.file.OpenFiles;
import dev.vatline.log.raft.Log;
import dev.vatline.log.store.DamageException;
import dev.vatline.log.store.FinalBatches;
import dev.vatline.log.store.Mark;
import dev.vatline.log.store.OfflineRows;
import dev.vatline.log.store.RocksCheckpoints;
import dev.vatline.platform.disk.Disk;
import java.util.List;
import java.util.Objects;

/** Reads a replica on a real disk that no process has open. It changes no file, and blocks. */
public record StoppedReplica(Storage storage, int group) {
    /** Whether an earlier release was the last to write to it. */
    public boolean isInOldFormat() {
        return LogFiles.endsInOldFormat(storage.folder(group), group);
    }

    /**
     * Its rows after the last whole batch in its log, which may not have committed or been decided.
     *
     * @throws DamageException if its log does not follow its checkpoint
     */
    public OfflineRows rows() {
        Disk folder = storage.folder(group);
        String checkpoint = Recovery.CHECKPOINT_PREFIX + LogFiles.generation(folder);
        OfflineRows rows = new OfflineRows(
                folder.list().contains(checkpoint) ? RocksCheckpoints.openToRead(folder.folder(checkpoint)) : null);
        try {
            Mark mark = Objects.requireNonNullElse(Mark.of(rows), Mark.origin(List.of()));
            rows.unpack(mark);
            LogFiles files = new LogFiles(new OpenFiles(), folder, group, mark.position(), mark.members());
            if (files.peek(true, log -> List.of(replay(log, rows))).isEmpty()) {
                throw new DamageException("no readable part of the log follows the checkpoint");
            }
            return rows;
        } catch (RuntimeException e) {
            rows.close();
            throw e;
        }
    }

    private static OfflineRows replay(Log log, OfflineRows rows) {
        FinalBatches reader = new FinalBatches();
        for (long index = log.base().index() + 1; index <= log.lastIndex(); index++) {
            reader.add(log.entry(index));
            for (FinalBatches.Step step = reader.poll(); step != null; step = reader.poll()) {
                rows.apply(step.parts());
            }
        }
        reader.undecided().forEach(step -> rows.apply(step.parts()));
        return rows;
    }
}
