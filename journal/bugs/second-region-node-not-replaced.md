# The only node of a second region could not be replaced

**How it showed.** One region had three nodes, and another had one, with the map's third replica. That one died. `nodes replace` failed after a minute, though the new node was running, and pointed to `abandon`, which found no lost kernel.

Found by: an independent tester (a model), on real nodes.

**Cause.** [A change waited for a node of the second region](map-in-two-regions-waits-after-a-cut.md) before it was made. The only one that could answer was not in the map yet.

**Fix.** The replacement of a silent node there is made at once. It is still confirmed only when a node of that region has it, or the map's replicas have all left the region. The refusal of other changes now also mentions a drain.

**Cost.** During a cut such a replacement is in force though its command fails.

**Test.** `MapInTwoRegionsTest.theOnlyNodeOfASecondRegionCanBeReplaced`.
