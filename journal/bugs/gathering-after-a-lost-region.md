# `placement region` never ended after a region was lost, and could stop a kernel

**How it showed.** A spread cluster lost a region for good, and its operator gathered it in another. No replica moved, and the lost nodes could not be drained.

Found by: an independent tester (a model), on real nodes. The second cause was found by the test of the first fix.

| Cause | Fix |
|---|---|
| A replica went home only while all of its kernel's replicas were up. | One that is abroad and silent goes first, even during another move. Its node can then be drained. |
| If the region was lost during the change, a kernel could be left with two voters at home and one dead one abroad. Each commit waited for a copy in another region, and so did every change of members. | Once all of the wanted replicas are in one region, commits wait for no other. |

**Cost.** A kernel in that second state waits about ten seconds, until the keepers give its last replica a place at home. During that last move a commit may be in one region only, which is all that `region` promises.

**Test.** `PlacementTest`.
