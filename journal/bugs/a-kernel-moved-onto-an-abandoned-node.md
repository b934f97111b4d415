# A kernel moved onto an abandoned node, which then drained for ever

**How it showed.** One run of `sim --abandon` in 600 never became healthy. Nothing was lost.

**Cause.** A kernel had been retired into the east, and was kept after all, so it was on its way home to the west when that region was abandoned. It still ran in the east, so it was not lost. The planner calls off a move to a silent node, but it runs twice a second, and the west returned before its next step. The move finished, and the west had no other node to take the kernel.

The first guess, that `abandon` had given up a live node of another region, was wrong.

**Fix.** The amendment that abandons the nodes also turns such moves back. A new rule for the planner's step would have left a gap, because a move that has finished is settled before that step.

**Test.** `LossOfARetiringKernelTest.aKernelOnItsWayHome*`. Without the fix it fails with one replica.
