# Slow disks passed the lead round for ever

**Found by** an independent test, on real processes.

**How it showed.** With syncs of 1.6 to 1.9 s on all three nodes, a lone call had no answer in 45 s, and three kernels changed leader nine times. With 0.6 to 0.7 s, 34 calls were answered and no leader changed.

**Cause.** A leader handed over as soon as one write had taken 1.5 s, and never asked whether its successor's disk was quicker. So each leader committed one batch and left, and a client needs two.

The simulator then showed the same mistake in another place. With syncs of 2 to 5 s, a follower lost its vote for a "hung" disk that was no slower than the leader's. The leader's death then left no majority.

**Fix.** Both rules now compare disks, by the measure that other handovers already used: one must take 200 ms more than four times the other.

| Option | Verdict |
|---|---|
| Wait five seconds after an election before handing over | Rejected. An election on such disks takes longer than that, and it would delay the cure of a disk that really hangs. |
| Double a wait at each handover | Not needed once a handover must gain something. A new leader would also have to be told the count. |

**Cost.** Beside followers whose syncs take a second, a leader whose disk hangs is replaced after 4.2 s, and not 1.5. Its followers commit without it meanwhile.

**Test.** `SlowDisksTest`, with syncs of 1 to 12 s, and three or six replicas. All its cases failed before.
