# Compaction filled disks that were not nearly full

**How it showed.** Disks of 400 MiB went from 65% to full and back, and their replicas stopped.

Found by: an independent test of storage.

**Cause.** One compaction could write all of a kernel's rows again before it deleted any.

**Fix.** Compaction is [by levels of small tables](../design/checkpoints.md#compaction-by-levels).

**Test.** `RocksCheckpointTest.noCompactionNeedsRoomForMostOfTheRows`.

**Still open.** The newest checkpoints and the first level are compacted in one step, which can be more than a tenth of a small disk: `RocksCheckpointTest.aFewLargeWritesAreCompactedWithoutRoomForMostOfTheRows`.
