# Machines that sleep together, and are most of their region

**Problem.** [Two witnesses](clocks-of-two-sleepers.md) left [a stale time](../bugs/sleepers-outvoted-the-cluster.md) to two sleepers in a region of three, which is the manual's own layout, and to any three.

| Option | Verdict |
|---|---|
| Most of the cluster confirms each turn that uses time | Always right. But each such turn waits for another region, and all of them stop in a region that is cut off, which is promised to go on. |
| Ask widely on a sign of sleep, such as a closed connection | The sign can come after the turn. |
| Put off timers when the time is corrected | `now()` is still stale. |
| **The whole region confirms, or else most of the cluster** | Chosen. One node that stayed awake is enough, and a healthy region asks nobody far away. |

**Rules.** These replace the counts of witnesses in [clocks](clocks.md).

- The **jury** is every other node, or 32 that are spread evenly over the regions and zones. Only most of it can step a node's time by over a second. A node asks it once any clock disagrees.
- A turn's time is confirmed by most of the jury, or by all the other nodes of a region of three or more. In a region of over nine, eight others do, if they are not all in the asker's zone.
- After a packet or an answer from a later time, only the jury counts, until it has answered.
- A node that starts needs the same clocks, unless a peer already has a time that is not behind its own clock.
- A packet's mark of unconfirmed news counts its hops, in three more low bits of its time. Doubt follows a call through as many nodes as can have slept, and then dies out. Release 0.4.0 reads only the lowest bit, so the rules need no version, and hold once every node has them.

**Cost.** With one node of a small region down, turns that use time there wait a round trip to another region, and stop if the region is also cut off. Regions of one or two nodes always ask others.
A question goes to as many as eight nodes, where it went to two. After an outage of all nodes, kernels start once a whole region, nine nodes of one, or most of the cluster is up. None of this was timed on real nodes.

**Wrong guesses.** Asking the jury a second after a start raised the dials of a staggered start of 90 nodes from 29 to 46 for each. Now only every third node of a large region asks its neighbours, and the rest learn from those.
Confirming all news at once raised them to 51, so news is confirmed only when a packet has to carry its mark.

**What cannot be told apart.** A client of the east calls `now()`, all of the east's nodes agree, and nothing has come from elsewhere.

| One history | The other |
|---|---|
| The east has just been cut off. The call needs no other region, so it must be answered. | All of the east's machines slept for two days with their clocks, and wake cut off. The answer would be stale. |

Every node there has the same inputs in both. Without the cut they have the same inputs for one round trip. So only the first option ends this, by breaking the promise that a cut-off region goes on.
Nine sleepers of a larger region, in two zones if it has zones, could be told apart by asking all of it, which would cost hundreds of packets for each question and make any dead node a reason to ask afar.

Two sleepers that are cut off from everyone see what two healthy nodes see whose third has died. They wait.
