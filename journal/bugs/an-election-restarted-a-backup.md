# Any election restarted a whole backup

Found by: a review of the manual against the size of cluster that is promised.

**How it showed.** With one leader crashing during each attempt, a backup gave up after five. In a large cluster some leader changes during any long copy. The surveys of `abandon` and the search for cycles had the same fault.

**Cause.** Only the leader had the rows at the cut, and it dropped them when it stopped leading. A reader could not say where it was, so a broken connection was fatal too.

**Fix.** The leader marks the cut in its log, and every replica keeps a view from there. A reader goes on at any of them. See [the design](../design/backup.md#a-cut-that-outlives-its-leader).

**Test.** `KeptCutTest` and `CutTest.aBackupEndsThough*`.
