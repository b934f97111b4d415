# Dealing out a lost region's leaders

**The problem.** On [thirty machines](../measurements/thirty-machines-running-ahead.md), a lost region's kernels all went to one other region, and the cluster fell behind for good. Both followers of a kernel notice the loss together, and their polls cross.
The one with the higher node number gave way, and nodes are numbered region by region.

| Option | Verdict |
|---|---|
| Random timeouts | They add to every failover, and leave a few nodes with twice their share. |
| The map names new leaders by load | It hears of a loss after nine seconds, may have just lost its own leader, and would change at every cut. |
| Break ties by the kernel's number alone | Even between regions, but not between a node's loops once replicas have moved. |
| **A line of succession that each node works out from the map** | Chosen. It needs no message. |

`Succession` gives each spread kernel a line: the replicas in its leader's region, and then one **deputy** elsewhere. Each deputy is on the loop that would lead the fewest kernels without that region. The line is used in four places.

- Of two candidates with equal logs, the later in line gives way. One that is earlier polls for itself, though the other's poll came first, which costs 40 ms when it happens.
- A longer log must still win. That leader then hands over to the first in line that is there, after two or three seconds. This replaces the rule by which six replicas kept a stand-in in their own region.
- A node that stops hands its kernels over by the line, among equally fit followers.
- A leader that is being moved hands over to the first in line, and waits up to ten seconds for it to warm up. It used to take any follower, so most moves on thirty machines sent the lead to another region and back, with two cold starts.

Nothing but time depends on the nodes' agreeing. A candidate of 0.5.0 goes by numbers, so the line begins at cluster version 6.

In `DeputiesTest`, each surviving region takes exactly half, and no node more than its share, with three or six replicas and one or two kernels a node.

`SixInThreeRegionsTest` now gives its log the line that a node would, and asserts what it did.

**What is left.** With one kernel a node, half the survivors must lead two. A kernel's loop is its number modulo the node's threads, so those two may share a loop beside an idle core.
