# `audit-log` lacked entries during a merge, and exited with 0

**How it showed.** While a kernel was merged into its heir, 6 of 8 deployments were listed. `failures` read the kernel in the same way.

Found by: an independent tester (a model), on real nodes.

**Cause.** Commands ask a retiring kernel until the map says that it is merged, but it deletes each row as it sends it.

**Fix.** From the start of its merge it answers no query, so a command counts it as silent, says that the list is incomplete, and exits with an error.

**Cost.** A command that began before the map had the merge waits a few seconds for that kernel, and must be run again.

**Also found.** A restore lacks the entries of `retire`, `abandon` and `placement`. They are the map's, like those of tokens and nodes, and a backup has only the map's present state. The manual's list of what a restore loses
had left them out, and now has them. The product did not change.

**Test.** `ListsDuringAMergeTest` (since renamed or removed).
