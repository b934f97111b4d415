# Under `spread`, losing the largest region stopped every vat that used time

Found by: an independent test of the [new rules on time](../design/clocks-of-many-sleepers.md), on real nodes. No release had it.

**How it showed.** With regions of two, one and one node, the first was lost. All kernels had leaders, and `now()` never answered.

**Cause.** The survivors were neither most of the nodes, nor a region of three.

**Fix.** All the jurors of most regions count as a whole region does: while no node is known to have a later time.

**Test.** `ClocksTest.twoSmallRegionsGoOnWithoutTheLargest`.
