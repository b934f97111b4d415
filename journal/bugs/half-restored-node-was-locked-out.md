# A node that was restored again was locked out

**How it showed.** Its restore was killed, and it started once. It was then restored again, as `status` advised, and its peer refused it.

Found by: an independent test of the operator's tools, by a model, on real nodes.

**Cause.** A folder got its random mark first, and peers keep the first mark that they meet.

**Fix.** The mark comes last. Until then the folder has a file `restoring`, on which a node refuses to start.

**Test.** `NodeCheckTest.aFolderWhoseRestoreWasInterruptedIsRefused`.
