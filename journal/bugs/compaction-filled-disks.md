# Compaction filled disks that were not nearly full

**How it showed.** Disks of 400 MiB went from 65% to full and back, and their replicas stopped.

Found by: an independent test of storage.

**Cause.** One compaction could write all of a kernel's rows again before it deleted any.

**Fix.** Compaction is [by levels of small tables](../design/checkpoints.md#compaction-by-levels).

**Test.** `RocksCheckpointTest.noCompactionNeedsRoomForMostOfTheRows`.

**Large checkpoints.** One checkpoint's rows of a space were one file, which was compacted in one step with all the tables that it spanned. Such a file is now cut at 16 MiB.
A write of that size was already compacted at once, so the cut brings on no compaction that would not have come.

| Largest compaction, MB | One file | Cut |
|---|---|---|
| Two writes of 80 MB | 160 | 34 |
| Three of 53 MB | 160 | 50 |
| The same, with four tiny writes before each | | 66 |
| Forty of 4 MB | 36 | 36 |
| Four writes with 140 MB, and no compaction between them | 120 | 120 |

The test, `aFewLargeWritesAreCompactedWithoutRoomForMostOfTheRows`, now has two writes and not three. With three, a slow machine could begin the last before the compactions had ended, which is the case below.

**Still open.** Files of several writes overlap in a chain, and RocksDB compacts all of them together: `RocksCheckpointTest.writesThatHaveOutrunTheCompactionsAreCompactedInParts`.
A large write could wait until the first level was empty. That was not built, since the log grows while a checkpoint waits, on the same disk.
