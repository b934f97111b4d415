# A node whose disk had failed could not be drained

**How it showed.** A node was added beside one whose disk failed every write. The drain of the failed one never ended.

Found by: an independent test of storage.

**Cause.** A move to the new node kept the failed replica, and waited for its vote. A drain overtook a move only if its node was silent.

**Fix.** A drain always overtakes a move. If its node answers, the replica stays in its region.

**Test.** `FailedDiskDrainTest.aNodeWhoseDiskFailsEveryWriteIsDrained`.
