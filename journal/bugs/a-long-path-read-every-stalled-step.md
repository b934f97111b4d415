# One call through a long path ended every leader

Found by: an independent test of the kernel, on real nodes.

**How it showed.** 400,000 steps waited behind a parked one. A call for another object of that vat came through a pruned path. Each leader then ran out of a heap of 256 MiB, again after every restart.

**Cause.** Such a call may have come through any promise that leads to its object. So one step loaded the entry of every promise that the stalled steps awaited. Another woke all of a vat's stalls at once, if several had followed a promise that a loss had broken.

**Fix.** `PrunedCalls` searches 256 promises in a step, while the call stays at the head of its queue. It remembers how far it got, and goes back only for a promise that comes to lead to the object. So later calls read nothing. Stored counts would have needed a new version and a migration.
From version 5 on, stalls are woken by the page too, through a new kind of mail.

**Cost.** The vat's later calls wait for the search, once for each leader.

**Test.** `BacklogsTest.aCallThroughALongPath*`, and the two after it.
