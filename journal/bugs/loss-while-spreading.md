# A region that was lost during `placement spread` could not be abandoned

**How it showed.** `abandon --lost` gave up some of the region's kernels and then failed in its repairs. Another kernel had no leader, yet `abandon --kernel` said that it was not lost.

**Cause.** That kernel's second replica was on its way out. The map named two holders elsewhere and counted them as a majority, but the newcomer had no vote yet.

**Fix.** A kernel also counts as lost if half of its holders are silent and nobody has led it for three check-ins. The command includes it, and the map refuses to abandon the others without it.
Counting holders alone would also take a kernel whose move had just ended, and which serves.

**Cost.** `abandon --lost` asks for a status, which waits a few seconds for the silent nodes.

**Test.** `LossWhileSpreadingTest`.

Found by: an independent review of cedfcb98, by models.
