# During `placement spread`, one dead node stopped a kernel that had two sound replicas

**Found by** an independent test, on real processes.

**How it showed.** A node died just after it had become a kernel's first voter in another region. The kernel committed nothing until it was back. With that region cut off, the slowest call took 137 s.

**Cause.** Where a group's voters span regions, every commit must. Between its two moves a kernel has one voter abroad, so that one was needed for every commit, and could not be dropped.

| Option | Verdict |
|---|---|
| Move both followers in one change of the map | Rejected. The two copies still end at different times. |
| **Let a kernel commit in one region until the placement is `spread`** | Chosen. The map's own group already does so, and `spreading` promises no more than `region`. |

**Fix.** While the placement is not `spread`, a kernel that is meant to have most of its replicas in one region goes on there, once no follower elsewhere has kept up for a second.
The placement becomes `spread` only after every kernel has committed its last voters in two regions, so that word is still true.

**Test.** `PlacementTest.aKernelThatIsHalfSpreadGoesOnWithoutItsOneVoterAbroad`.
