# As many kernels as the machines can run

**Problem.** A kernel uses one core, and the default was one for each node. `bench calls` on six cores, one run each, side by side:

| Kernels for each of its two nodes | 1 | 3 | 4 | 6 |
|---|---|---|---|---|
| Thousands of calls a second | 71 | 166 | 222 | 188 |

So a node has room for two kernels for each three cores, if its heap allows. Two cores still get one, and [more kernels mean more commits](ticks.md) for the same calls.
Both nodes shared those cores, so one node with six to itself might do better with five.

| Option | Why not |
|---|---|
| Found the cluster with that many | Each founder works out the first map alone, and must get the same one on any machine. |
| A share for each node in the map | Every rule that evens out leads and replicas would need weights. |
| **Found with one, and raise the cluster's number to the least that its nodes report** | Chosen. Adding kernels was there already, and no stored format changes. |

The number never falls, since kernels are not merged. A smaller node that joins later is given the same share, on fewer threads, with limits on memory that were worked out for its own number.

A kernel's loop is its number modulo the loops. Dealt out in turn, the six kernels of each of three nodes would have shared two loops, so the planner prefers a node whose loop is free.
A restore still deals them out in turn, unless `kernels_per_node` is set.

## Fewer under `spread`

On [30 four-core machines](../measurements/where-the-time-goes.md#thirty-machines-after-the-changes) under `spread`, one kernel a node had `far` medians of 782, 889 and 912 ms at 0.98 cores. Two had 1,159, 1,194 and 1,268, at 1.4 to 1.7.
Followers' loops use the other cores there, and twice the kernels sent over twice the packets. So a spread cluster counts 32 kernels as many, where any other counts 64. Four-core machines get one each from 17 nodes on.
Only 30 nodes were measured. Small clusters keep two, since their kernels have few peers, and one each would leave most of their cores idle.

A node's threads and its limits on memory follow the same number, and an existing cluster already has the larger one. So a configuration with `admin_token_sha256`, which every cluster of 0.5.0 or earlier has, keeps the old rule, and so does one with `restored`.
Reading the number from the saved map would have missed a node that joins with an empty folder.

## The rule

Without `kernels_per_node`, a cluster is founded with one kernel for each node, and adds more as soon as every node has room. A node has room for two kernels for
each three cores, if it has 512 MiB of heap for each, and for 16 at most. If the founders would then have over 64, or 32 under `spread`, it takes fewer, down to one for each three cores,
since more kernels mean more packets. The number never falls, so add no node that is smaller than the others.
For a cluster that is restored from a backup, set it to what the old one had, so that each kernel gets a thread of its own.
