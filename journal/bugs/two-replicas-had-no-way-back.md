# A move of two replicas had no way back from another region

**How it showed.** The only test of two replicas that land on wrong folders had gone with merges. Two ways to that state remain. The drain of a silent node can overtake another drain, and that move was called off as it should be.
Or a kernel is retired while its cluster is gathered, and has one replica in its heir's region already. That move was not called off, though its old nodes were sound.

**Cause.** [Calling off a move](moves-ended-on-wrong-folders.md) of some replicas put an old node only in the place of a doubtful one of the same region. Here there was none.

**Fix.** Under `region`, a kernel's old node may take any doubtful replica's place. The keepers and spread kernels must stay spread, so they keep the old rule.

**Wrong guesses.** Spreading a cluster does not reach the state, since it moves one replica at a time. And the first test failed with the fix too: its kernel ended on the wrong folders, and waited with lost history once the real ones were back.
Gathering moves all kernels at once, so nothing showed that those folders were wrong. That is the known issue of `nothingMovesOntoOneWhoseOnlyKernelIsMovingAway`, which three replicas can thus meet too. The test now lets the other kernels settle first.

**Tests.** `WrongFolderTest.aMoveOfTwoReplicas*`. No random run is known to reach it.
