# Two intact replicas of three can need an override

**Open.** `SecondFailureTest` has each case, expected to fail, and shows that an override mends it without loss.

**How it shows.** One node is down or cut off for three seconds, or [paused for 15](pause-cost-a-vote.md), and loses its vote. Another is lost before it has the vote back. The two that are up have every commit, and wait. The first release went on.

**Why it stays.** No rule mends this and also lets a node restart beside a dead one, while any disk may be old. Let A and B be the voters, and C the one that lost its vote. Suppose that A may go on with C when B is silent. Compare:

1. C is dead. A is down for a minute, and restarts on its current disk.
2. B is cut off for that minute. A and C commit. C then goes down, and A restarts on a copy of its disk from before.

A's disk, B's disk and B's memory are the same in both, and C says nothing. Going on loses a commit in the second. So each of A and B can be allowed either to go on with C or to restart without C, and not both.
The keepers could be a witness, but in a cluster of three nodes they are these same machines, in the same state.

So the argument holds only where the keepers fail with the kernel's nodes. Elsewhere a rule does exist: A goes on with C only once the keepers have committed that, and a replica that restarts without C asks them.
That rule is the [permit](../design/second-failures.md). It was built and taken out, since a frozen process could use it beside its successor.

| Other evidence | Why it does not help |
|---|---|
| A and C have never restarted, and so have forgotten nothing | That is true in the second history when they go on. A forgets afterwards. |
| A promises not to go on with C until B has been silent for some time, and B lets A restart within that time | A slow restart or a blackout beside a dead node would need an operator. And B's clock stops while its machine is suspended, so safety would rest on it. |
| Only the leader may go on with C | Its own restart beside a dead node would need an operator, which is the commoner outage. |

**Which outage is kept.** Each takes one lasting failure and one passing one:

| Rule | Needs an operator when | Exposed for |
|---|---|---|
| A silent voter keeps its vote | A node restarts while another is dead | The hours until the dead one is replaced |
| **It loses its vote** | A node is lost for good while another is away | The seconds or minutes that the other is away |

The second is rarer by the ratio of those times. The same argument covers a restart [in the first seconds](../design/rejoin-gate.md#why-the-first-seconds-still-need-an-operator) after a loss, and a lone replica that restarts
while its destination is gone: its disk may predate the end of that move. Two lost disks among the map's three keepers are two lost disks of one group, which no rule survives.

What did change is that [an override now resumes](override-did-not-resume.md) all of these.

Found by: an independent review of cedfcb98, by models.
