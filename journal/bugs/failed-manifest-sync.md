# One failed sync destroyed a lone replica

**How it showed.** On a real node, one sync of RocksDB's `MANIFEST` failed as a checkpoint was saved. Every later opening reported a missing table, and the kernel had to be restored from a backup.

**Cause.** RocksDB deletes the tables of a write that failed, but the record that lists them stays readable. The older checkpoint and the whole log were still there.

**The fix.** A checkpoint that is damaged is inspected again without its last record, in a draft folder. If that is sound, and the log follows its mark, the record is cut off and the log repeats the write.
If not, nothing is changed. RocksDB's best-efforts recovery was the alternative, but a large write has several tables, and it must be taken back as a whole.

Beside it, RocksDB reports a failure to open `CURRENT` as a bad option, which counted as damage: a sound checkpoint would have been discarded and refilled. Such words now count as a failing disk, which is tried again.

RocksDB's words for a missing file come from the system, in its language. Under a German locale a lost `CURRENT` or `MANIFEST` passed for a failing disk, so the replica tried again for ever and was never
refilled. The folder is now checked for them. The other words that are matched are RocksDB's own.

The first form of this fix also took a write back as the checkpoint was opened, without asking whether the log followed. One bad read there, or one failed `stat`, which passed for an empty file, would have
deleted the last write of a sound checkpoint for good, and the replica would have served the older rows. Now only the write that the inspection left out can be taken back, and a failed `stat` is tried again.

**Cost.** Each opening of a checkpoint reads its list of tables once more.

**Test.** `RocksCheckpointTest`.

Found by: an independent review of cedfcb98, by models.
