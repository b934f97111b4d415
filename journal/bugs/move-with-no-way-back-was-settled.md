# A move onto wrong folders ended if one of its old nodes was down

**How it showed.** A kernel with three replicas was being retired into a region whose nodes then restarted without their volumes. One of its own nodes was down too.
The move ended, all three old nodes deleted their copies, and mounting the volumes hid the new ones.

Found by: an independent tester (a model), on real nodes.

**Cause.** [Such a move was called off](moves-ended-on-wrong-folders.md) only if every node that it was leaving was present and sound. Otherwise it was settled like a safe one.

**Fix.** It is never settled while most of its new replicas are in doubt. It goes back once most of its old nodes are present and sound, and a move of only some replicas goes back to each such node (`Retreats`).

**Cost.** A move that has no way back stays under way, and so does its drain or retirement, until the old nodes return or the targets' own kernels are mended. The kernel serves meanwhile.

**Left.** With no way back, the kernel runs on the wrong folders. If those are swapped before its old nodes return, it waits until they are put back. Only the keepers know of the doubt, so a cure would have each
hand-over in a kernel's log wait for them, and would still miss a target that restarts just after their word. `aMovingKernelServesIfTheRealFolderIsBackBeforeItsOldNode` is expected to fail.

**Tests.** `WrongFolderTest.aMoveToWrongFoldersGoesBackWhileOneOfItsOldNodesIsDown` and `aMoveThatCannotGoBackYetDoesNotEnd`.
