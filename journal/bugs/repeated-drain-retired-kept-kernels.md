# Repeating a finished `nodes drain` retired kernels that a later one had kept

Found by: an independent test of [the fix for interrupted drains](interrupted-drain-retired-nothing.md).

**How it showed.** One node was drained, and then another with `--keep-kernels`. Running the first command again retired the second node's kernels.

**Cause.** Any removed node could claim its region's surplus.

**Fix.** The command reads the changes that the charter lists. It leaves a share for each later drain in the region that retired nothing. A node whose own drain is no longer listed claims none.

**Still open.** The charter lists 32 changes. A drain that is interrupted between its two steps, and repeated only after that many, needs `vatline retire`.

**Tests.** `DrainsAfterALossTest.aDrainThatHadFinishedRetiresNoneThatALaterDrainKept` and `anInterruptedOne*`. `anInterruptedDrainRetiresItsShareAfterManyOtherChanges` is expected to fail.
