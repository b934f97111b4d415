# Two suspended machines of nine gave a stale time

**How it showed.** Two of a region's three machines were suspended together for two days. `now()` was stale by that much, and a timer of a day fired within 70 s. Two fast clocks there also fired timers early.

Found by: an independent check of the promises.

**Cause.** A node went by most of the few clocks that it asked. Two sleepers confirmed each other, and even moved the third node's time back. Doubt also followed a call for only one hop, so a third sleeper on its path never asked.

**Fix and cost.** [A whole region confirms the time, or else most of the cluster](../design/clocks-of-many-sleepers.md), and only most of the cluster can make it step.

**Still open.** A whole region that sleeps cannot tell that from a cut.

**Tests.** `ClocksTest.sleepersThatAreMostOfTheirRegionSeeTheTrueTime` and the five after it, of which the last is expected to fail. The random runs now suspend any minority of the nodes that is not a whole region.
