# No deadlock ended while any kernel was down

**How it showed.** A ring of promises within one kernel stayed for as long as an unrelated kernel had no leader.

Found by: a review of the project's known faults.

**Cause.** The search demanded a cut of all kernels.

**Fix.** From cluster version 5 it [leaves such kernels out](../design/cycles.md#while-a-kernel-is-down), and takes whatever they may have a part in to be alive. `cycles` still exits with 1 then.

**Tests.** `DeadlockSearchTest.aSearchEndsADeadlockWhileAKernelThatHasNoPartInItIsDown`, and three cases of `CycleCollectionTest` whose names have "Absent".
