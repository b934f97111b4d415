# A torn first checkpoint stopped a lone replica

**How it showed.** The power failed while RocksDB wrote the record of a replica's first checkpoint, and only part of it reached the disk. The checkpoint counted as damaged, so a kernel with one replica stayed down, though its log had every commit.

Found by: an independent test of storage, which read the code.

**Cause.** A damaged last write was taken back only if an earlier one was left.

**Fix.** An empty checkpoint is as good a place to go back to. As for any other, the log must lead on from there, or the replica is damaged.

**Test.** `RocksCheckpointTest.aFirstWriteWhoseRecordIsTornIsTakenBack`.

It damages the record itself. The script on real nodes has never reached the fault, since there the record lay within one sector.
