# Under `spread`, a region could never be drained

**How it showed.** A cluster had four regions, and one's kernels had been retired. `nodes drain` refused its last node, alive or dead, since "no other running node" there could take its replicas.

Found by: an independent tester (a model), on real nodes.

**Cause.** That node held followers of other regions' kernels, and only the map's replica could cross to another region for want of a successor.

**Fix.** So can a spread kernel's follower, to a region that has none of that kernel's replicas. The replica in a kernel's own region still stays, so that kernel must be retired first.

**Cost.** With four regions or more, followers can also cross while a region's only node is being replaced, if the new one has not started. They do not go back.

**Test.** `PlacementTest.aSpreadClusterCanLeaveOneOfFourRegions`.
