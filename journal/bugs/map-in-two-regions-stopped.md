# In two regions, one dead node stopped the map

**How it showed.** Two of the map's replicas were in the first region, and one in the second. When that one died, or its region, every change failed with "the map has no leader that is ready".
No replica was rebuilt, no token could be revoked, and the region could not be abandoned.

Found by: an independent tester (a model), on real nodes.

**Cause.** A group whose voters span regions commits nothing in one region alone. That is meant for spread kernels, and it also held for the map. Replacing the dead replica takes a commit of the map.

**Fix.** While one region has most of its replicas, the map can commit by a plain majority. The first form of this [could lose confirmed changes](map-in-two-regions-waits-after-a-cut.md).

**Cost.** If that region is destroyed, `override map` needs one of the two lost nodes started again, even empty, as after any loss of two replicas of three.

**Test.** `MapInTwoRegionsTest`.
