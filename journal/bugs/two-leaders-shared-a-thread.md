# Two leaders shared a thread beside idle cores

Found by: a reading of the design, and then a survey in the simulator.

**How it showed.** In 0.6.0, a rebuilt kernel's lead went to a node that already led one, and both had the same loop. On 30 machines such a loop ran for 96% of the time. [A spare loop](../design/loops-for-followers.md#a-spare-loop-for-a-second-leader) mended that.

The survey destroyed two nodes of a region in turn, waited for each rebuild, and then killed another region. It had one or two kernels a node, and three seeds each. With three replicas, no two leaders ever shared a loop.
With six replicas and two kernels a node, they did in all three seeds, after the first loss.

**Cause.** Such a node follows two kernels of its own region, and has one spare loop. The second follower took the loop of one of the node's leaders.

**Fix.** When the spare loop and its own set are taken, a kernel that the node leads or is next in line to lead takes a loop of another region's followers. They wait behind its turns only once it leads.

| Other option | Why not |
|---|---|
| A whole set of spare loops | Each opens its own connections, so a node with many kernels would have up to a third more, for a rare case. |
| Move a replica to another loop when it comes to lead | Its folder would have to be closed and opened again, in the middle of a failover. |

**What is left.** A replica keeps its loop. With six replicas, a rebuilt leader may take the spare loop beside a follower, and they share it if that follower's leader is lost too. Without `separate_followers`, loops go by the kernel's number.

**Test.** `SeparateFollowersTest`, and the last two tests of `StarvedLeaderTest` for a drain and a takeover.

**At 5aeaba948** those two tests fail, unchanged. Both leads reach one node, and its slowest call then takes 6.6 s after the drain and 6.9 s after the takeover, against a limit of 0.45 s.
The choice of an heir has [its own test](drain-retired-into-the-busiest.md), which fails there too.
