# One step discarded thousands of batches for a lost kernel

Found by: the random runs (`sim --abandon --spread`, seed 178).

**How it showed.** One step read 2,892 rows, where [2,500 are allowed](../design/bounded-steps.md).

**Cause.** Discarding a bundle of frames counted as one of a step's 4,096 pieces of work, though each reads a row at least.

**Fix.** It counts as a whole slice, so a step discards 256 bundles at most.

**Test.** `BacklogsTest.manySmallBatchesForALostKernel*`.
