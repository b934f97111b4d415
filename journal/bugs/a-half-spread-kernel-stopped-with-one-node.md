# During `placement spread`, one dead node stopped a kernel that had two sound replicas

**Found by** an independent test, on real processes.

**How it showed.** A node died just after it had become a kernel's first voter in another region. The kernel committed nothing until it was back. With that region cut off, the slowest call took 137 s.

**Cause.** Where a group's voters span regions, every commit must. Between its two moves a kernel has one voter abroad, so that one was needed for every commit, and could not be dropped.

| Option | Verdict |
|---|---|
| Move both followers in one change of the map | Rejected. The two copies still end at different times. |
| **Let a kernel commit in one region until the placement is `spread`** | Chosen. The map's own group already does so, and `spreading` promises no more than `region`. |

**Fix.** While the placement is not `spread`, any majority of a kernel's voters commits, once no follower in another region has kept up for a second.

**A first fix was too narrow.** It applied only while most of the replicas were *meant* to be in one region, as for the map. That ends when the second move is chosen, but the voters stay as they were until its copy has ended.
The loss of the nodes abroad still stopped the kernel in that time, with three replicas and with six.

**Why it is safe.**

- A commit still needs a majority, so elections and changes of members are as safe as before. Only the copy in a second region is given up, and neither `region` nor `spreading` promises that.
- The placement becomes `spread` only after every kernel has committed its last voters. No region has a majority of those, so that commit puts the whole log in two regions.
- Afterwards, a move can give one region two of three votes for a while, and a leader whose map still says `spreading` could be elected. But one of any majority has heard of the map that the move followed, and says so with each answer.
  A leader that hears of a newer map than its own commits in two regions until it has that map.
- A follower releases packets only if it is in another region, and its copy is part of the commit. With no such follower, the packets wait for the commit.
- An override refuses to go on without a majority that could be committing alone.

**Cost.** If a half-spread kernel's own region is lost, its one voter abroad can no longer be made to go on by an override alone. It may lack commits, so the kernel is lost with its region, as under `region`.

**Tests.** `PlacementTest.aKernelThatIsHalfSpreadGoesOnWithoutItsOneVoterAbroad`, `FaultsBetweenPlacementsTest`, `CommitsInOneRegionTest` and `PlacementStormTest`, which passed 16 new seeds, half of them running ahead.
