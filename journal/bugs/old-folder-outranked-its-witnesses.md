# An old folder whose map had changed was never stopped

**How it showed.** The only keeper started on a folder from before the cluster grew, and a node was added. The real nodes returned and exited, and its kernels went on with old state. They also did if the keeper crashed just as it heard of those nodes.

Found by: a review of [the earlier fix](old-folder-outlived-added-witnesses.md).

**Cause.** The evidence was that a returning node brought a newer map, and it was kept in memory.

**Fix.** [Witnesses show receipts](../design/witness-registers.md), and the verdict is a commit of the map.

**Tests.** `ForgottenPastTest.anOldFolderStopsIfItsMapHasChangedMeanwhile` and `soItDoesIf*`.
