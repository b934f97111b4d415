# Under `spread`, a lost region could not be given up

**How it showed.** A cluster had four regions and lost one. `retire --all-in` that region waited for ever, and `nodes drain` refused its nodes and pointed to `retire`. Kernels with a follower there stayed one loss from stopping.

Found by: an independent tester (a model), on real nodes.

**Cause.** Each waited for the other. An emptied kernel moves to its heir's nodes only once those are all up, and the heir had a follower in the lost region. That follower leaves when its node is drained, and a node could not be drained until its region's kernels had been retired.

**Fix.** A silent node may be drained while its region's kernels are being retired into another. The heirs' followers then cross, the retiring kernels move to their heirs' nodes, and the node is removed. Moving a kernel onto a silent node instead would never end, since a move needs every new member.
A kernel that was caught on its way to the lost region blocked the drain too. It now goes back to a node that it was leaving, if that is in a region which has none of its other replicas.

**Cost.** If such a retirement is cancelled in time, the node stays `draining` until its region has another.

**Left.** With three regions the followers have nowhere to go, so the retirement waits until the region has a node again, or the placement is `region`.

**Tests.** `SpreadRetirementTest.oneOfFourRegionsCanBeGivenUpAfterItIsLost` and `soCanOneThatIsLostWhileAKernelMovesThere`.
