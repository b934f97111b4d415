# The balancer copied followers to relieve a thread that they did not run on

Found by: a design review, and an independent test on 30 separate machines.

**How it showed.** With `separate_followers`, both followers were copied off a busy node. Their loops had taken 1% each, and the busy loop went from 48% to 54%. In one run 52 of 109 moves were such copies.
Reasons gave a region's mean as 70% of a core, and up to 149% with six replicas, while loops ran for about 40%. So a loop with slack also looked too full to take a lead.

**Cause.** A node reported one set of loops, and the table put every replica there.

| Option | Verdict |
|---|---|
| Charge such followers nothing | No move would then relieve a slow node of them, and a slow follower is a poor deputy. |
| Measure followers, and report each group's loop | It gives no figure for a move that has yet to be made, and their loops are nearly idle. Not built. |
| **One slot for all of a node's followers** | Chosen. It has no part in the mean, and is relieved only if the node stays slow. |

**Fix.** A node reports its spare loops if it separates followers. `LoadTable` then has that slot, and gives a second leader the spare loop, as the node does. So a slow node's lead can now go to a neighbour that already leads a busy kernel.
A node of 0.6.0 does not report this, and is judged as before.

**Tests.** `ReliefTest.noFollowerIsCopied*`, and four cases of `KernelsThatFallBehindTest` for followers and spare loops.
