# The peak on six hundred machines

## The questions

On 516 machines a `far` chain's p99 was 633 to 687 ms, about 90 more than on 30 with the same load for each. One machine cannot show why, since it holds only 30 loaded nodes.

1. **On 120 machines:** which part of the tail grows with the number of peers, and which with the most popular account? Does a lightly loaded kernel's wait for a batch pay on a real network?
2. **On 30:** does the whole peak now fit on two cores each, and with which settings?
3. **On 600:** what are the p99s of this build, the third release and a bare relay? What do a destroyed machine and a region that is cut off for 30 s cost?

## Method

It was that of [thirty machines](thirty-machines.md#method): two cores each, three regions 80 ms apart, 2 to 3 ms within one, and a generator of `bench chain --load peak --run` in each. Nodes had `-Xmx4g` and default settings.
The network uses each machine's own cores, and some machines lose a tenth or more of their time to other guests. Only rows from one cluster are compared. Times are a chain's p50 and p99 in milliseconds, and each is **one run**.

**Every run ended with its check of all answers, and none was wrong.** The bare relay syncs each hop on two machines and does nothing else, at 42 chains a second for each machine. It has no popular account, and no client.

## 120 machines

| At `--scale 1` | `far` | `near` | Cores a node |
|---|---|---|---|
| The bare relay | 473, 509 | 120, 158 | |
| 2836c65f | 494, 554 | | 0.51 |
| This release, before the changes below | 514, 553 | | 0.42 |
| The same nodes, with the two most popular accounts as busy as among 600 | 508, 541 | | 0.41 |
| Fresh nodes, with the trials below taking turns | 501, 538 | 136, 164 | 0.42 |

A destroyed machine made one chain 335 ms late. After a cut of 30 s, no chain that began more than 11 s after the heal took over a second.

So neither 120 peers nor the popular account gave the 90 ms, which was the guess. Four things were changed.

### A chain waited for a batch at every hop

At this load a kernel let packets for other regions [wait up to 5 ms](../design/ticks.md#what-a-batch-waits-for). These settings took turns within one run, five seconds at a time. Times are over the floor, from about 3,000 `far` chains each.

| Setting | On 120 | A node's ms a second | On 30 | A node's ms a second |
|---|---|---|---|---|
| Wait up to 5 ms | 65, 102 | 407 | 70, 101 | 423 |
| Wait up to 2.5 ms | 54, 102 | 439 | | |
| Never wait | 49, 96 | 463 | 53, 82 | 484 |
| **Wait, but not with a step of a chain** | | | 55, 89 | 456 |
| That, and the compiler runs only on an idle core | | | 55, 82 | 454 |
| That, and the loop has slices of 0.3 ms | | | 54, 88 | 457 |
| The first row without escrow | 64, 98 | 395 | | |
| The first row without second copies | 64, 95 | 403 | | |

The chosen rule gains nearly all of the median for about half the cost, since only a chain pays the wait ten times. **It costs a lightly loaded node 8% more processor time, and gains `near` nothing.**
Where thirty nodes share one disk, `near` went from 107 and 120 ms to about 113 and 127 to 145. Those were different series, but the further commits are the likely cause.
The other settings are within the noise of a p99. A compiler that is starved could also hold up every safepoint, so that was left.

### Followers were copied off machines that were only cold

Eleven followers left nodes that were still compiling, and eleven came back. A copy stalled the loop that received it for 50 to 100 ms, and those moments made the slowest chains of both calm runs.
The test for a hot loop now leaves out the part of its load that may only show how machines differ. With default settings on 30 machines, nothing was then copied at `--scale 1` or at the peak. **On 600 that was not enough.**

### The map's leader planned for 20 ms, twice a second

That was timed with a model of 600 nodes. The plan runs on a kernel's loop, at first that of the most popular account. While its map stays the same, a leader now rests for 5 ms for each node.
Another thread would remove the stall, but the planner reads state that every report changes. The gain was not timed by itself.

### Each search for a way round sorted every node

With a region of 600 simulated nodes cut off, choosing middles took 58% of all processor time. The searches of one tick now share a ranking, which cut it from 55 s to 15.

## The whole peak on 30 machines

It now fits, with the [relieved loop](../design/relieving-the-loop.md). The relay had 490 and 527 on this cluster.

| Build | `far` | Calls a second | Cores a node |
|---|---|---|---|
| 2836c65f | 2,372 and 42,174 | 209,000: it fell behind | 0.97 |
| d5604fad | 754 and **1,120** (aim 570) | 253,000 | 0.73 |
| With two kernels a node | 973 and 5,072 | 198,000: it fell behind | 0.89 |
| With the parallel collector and a fixed heap of 4 GiB | 696 and 928 | 251,000 | 0.70 |

A trial build had 760 and 1,212 on another cluster. Two kernels send three times the packets. The last row is one run with two changes, and its heap is never small, so it is not the default.

The median misses because each hop waits about 20 ms for a stretched batch and its commit. The slowest chains waited up to 1.5 s at a slower machine that was writing a checkpoint.

## 600 machines

This was b6096cf1. The cluster served about 20 s after its last node was started, and carried 251,000 calls a second with 3 million unresolved promises.
`far` ran for 45 s after 60 s of warm-up, and then `near` for 30 s after 20. This build's chains were traced, and the release's cannot be.

| | `far` | `near` | Cores a node |
|---|---|---|---|
| The bare relay | 474, 509 | 122, 156 | |
| 2836c65f | 523, **702** | 162, **299** | 0.53, 0.49 |
| b6096cf1 | 507, **572** | 152, **693** | 0.42, 0.44 |
| The aim for p99: the relay's, and 10 more | 519 | 166 | |

### `far`: the slowest machines

A usual chain was 74 ms over its floor: 49 in commits, 21 in arrivals and 4 on the way back. The slowest 2% were 137 over, with 67 in commits and 64 in arrivals.
The machines that cost them most lost 5 to 15% of their time to other guests, and on the worst the loop waited for a core for half of each second. Among 600, some such machine has a popular account.
The most popular account's own node, with its funnels, cost them only 2 ms.

The 90 ms of the earlier run were never isolated. The release shows them again here, and this build is 130 ms quicker, but its changes were not timed one by one at this size. Its pauses take a sixth of the time.
Not tried: counting a loop's wait for a core as slowness, so that the balancer takes popular kernels off such machines.

### `near`: a lead went to and fro

One machine judged itself slow, and handed its kernel over. Taking over stalled the successor for a moment, so that it no longer counted as steady, and only a steady leader kept its place against a slow one.
So the lead went back after two seconds, and on again: four changes in five seconds. All chains that were over 300 ms late began in eight seconds around them. In the two other regions the worst took 279 and 215 ms, which would still miss the aim.

The same later happened to the most popular account's kernel, with no fault. It changed leader six times in 15 s, once by an election, and its backlog made a chain **5.4 s** late.

For its first 15 s, a leader that was steady when it took over now still counts as steady there. `SilenceTest` fails without that. **It was not run on separate machines.**
Letting every unsteady leader keep its place would be simpler, but on a crowded host the leads might then never go back.

### A destroyed machine

It led the second most popular account. Its followers noticed after 0.2 s, and one led 0.2 s later. The worst chain was **1.5 s** late (aim 0.5), and chains were usual within about two seconds.
These chains were not traced. The new leader must hear again from 599 peers, at first without funnels, which is the likely cause.

### A region cut off for 30 s

It was the region of the map's leader and of the most popular account, and the destroyed machine was still away. The orders to cut and to heal were 30 s apart, and took 10 and 12 s to reach every machine.

| Chains that began this long after the heal was complete | Median over the floor, ms | Over a second late | Worst, s |
|---|---|---|---|
| 0 to 5 s | 600 | 101 of 300 | 20 |
| 5 to 15 s | 91 | 13 of 600 | 16 |
| 15 to 30 s | 65 to 72 | 24 of 900 | 19 |
| 30 to 45 s | 62 to 63 | 8 of 900 | 15 |
| 45 to 50 s, when the run ended | 63 | 0 of 274 | 0.7 |

So the median was usual 5 s after that, or 17 s after the order. But **the last very slow chain began after 44 s**, or 56 from the order (aim 15). On 516 machines it was 36 from the order.
Those chains all visited the healed region. The most popular account's loop ran or waited for a core 94% of the time until the run ended, and no other was over 90%. So its backlog is the likely cause, though these chains were not traced.
The heal's burst also made 27 nodes judge their machines slow. [Recovery](../design/recovery.md) has the designs that were tried before.

### Left open

- The balancer ordered about 300 moves in ten minutes. Most came as a load began or ended, many of them off loops that were under a quarter busy, and evening the counts sent others back. Three fell among the timed `far` chains.
  A copy now needs [a least load](../bugs/balancer-copied-off-idle-nodes.md).
- In the first minute, many nodes logged that a peer answered only through another. This network is slow to carry a pair's first packets, which may be all that it was.
