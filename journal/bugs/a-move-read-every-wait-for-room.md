# Moving a vat with a million waits for room ended its source

Found by: an independent test of the kernel, on real nodes.

**How it showed.** The source ran out of a heap of 256 MiB at the cut, again after each restart. The vat had stopped, so the move could not be given up.

**Cause.** The cut took all the waits, and changed the place of each.

**Fix.** From version 5 on they go ahead of the cut, 256 in a step. Neither kernel gives room to any of them in between, so they keep their order. A target of the last release would, so before version 5 a move with too many fails before its vat stops.

**Cost.** The vat is stopped while they go.

**Test.** `BacklogsTest.manyWaitsForRoom*`, and the two after it.
