# Relieving the loop on two cores

**Problem.** The whole peak [did not fit](../measurements/thirty-machines.md#with-all-of-that) on 30 two-core machines. On the slowest five, the one loop ran for 72% of the time and waited for a core for 24%, and fell ever further behind.
A fifth of those machines was idle, and their network's tunnel took over half a core.

The counts showed one more cause. A kernel [commits as often as its loop can afford](stretched-batches.md), so the quickest machines made two to four times as many commits as the slowest.
The slowest had to read all those packets. Any saving in a turn would have become more of them.

## What was tried

Seven settings took turns within one run of `bench chain --load peak --scale 14 --vats-per-node 500` on 30 two-core machines. Each had two spells of ten seconds, and each spell has 1,400 chains.
The last row's second spell was shorter. Processor times are in milliseconds a second, and are the means of the five busiest machines.

| | Over the floor: p50, ms | p99 | The loop runs | It waits for a core | Idle, of 2,000 |
|---|---|---|---|---|---|
| As it was | 236, 255 | 404, 400 | 609 | 208 | 602 |
| Followers write on another thread, with the two savings in TCP below | 231, 229 | 333, 321 | 576 | 211 | 641 |
| And a longer stretch, with gaps only at its limit | 227, 228 | 334, 315 | 569 | 162 | 751 |
| **Gaps whenever batches have stretched** | **219, 223** | **308, 318** | 566 | 156 | 759 |
| The same, stretching further from 75% busy in place of 85 | 211, 230 | 327, 340 | 553 | 138 | 820 |
| The third row, with links' sockets and TLS on their own thread | 228, 227 | 346, 324 | 504 | 215 | 679 |
| The third row, with the loop's priority 10 higher | 214, 224 | 310, 308 | 574 | 149 | 731 |

With the third row's settings, the same machines then **carried the whole peak**, with every answer right. That is one run of 40 s. Its `far` p50 was 760 ms and its p99 1,212, so the aim of 570 is missed.
The bare relay there had 471 and 511, at a light load. The old build was not run at the peak on that cluster, and clusters differ.

### Followers write on another thread

A follower's committed batches join a queue, which another thread writes to the store. The loop empties the queue itself before it reads the rows, freezes them or takes the lead.
So no other part of a replica has a new state. Less than 32 KiB is written on the loop, since waking a thread costs more. So is a queue of over 256 KiB, which bounds what a takeover has to make up.

Moving whole followers to a second loop would have changed which loop has a group whenever its lead moves.

### Gaps between packets

A kernel whose batches have stretched says so in its packets, and each peer then leaves three quarters of that time between its own. Frames that wait are already saved, as lazy ones are.
A loop that is over 85% busy at the usual limit of 20 ms may also stretch to 40. The two were not timed apart, since each needs the other: TCP answers every second packet that finds no data going back.

Holding packets in the transport would have looked like loss to the [second copies](second-copies.md). Inferring the gap from a peer's own packets would let two kernels slow each other for good.

### Two savings in TCP

Our least timeout of 20 ms also limits how long an acknowledgment waits for data to ride on. These are bare acknowledgments for each packet of data, between two plain sockets:

| Each side writes every, ms | 10 and 10 | 10 and 20 | 20 and 20 | 20 and 40 | 40 and 40 |
|---|---|---|---|---|---|
| A least timeout of 20 ms | 0.09 | 0.28 | 0.18 | 0.55 | 0.64 |
| 45 ms | 0.10 | 0.26 | 0.13 | 0.26 | 0.20 |

So a link whose batches are 12 to 60 ms apart now has a least timeout of 60. Its next batch shows a loss soon enough. Logs' connections keep 20.

The copies that [ride on a packet to a third region](diversions.md) were sent by a task, and a loop writes its sockets before it runs its tasks. They now share the packet's write.
Neither saving was timed alone on real machines. Together they lowered a machine's count of segments by about 2%, which is within its noise.

### Why a thread for sockets failed

I expected this to be the largest gain, since each write wakes the tunnel on the writer's core. It took 65 ms a second off the loop, but needed 100 itself, and the loop then waited 53 longer for a core.
On two cores, only less work helps. A higher priority needs a privilege, and its gain is within the spread. Both are in `36d0fae4`.

## On one quiet machine

**None of this saves processor time where cores are plentiful.** It moves work off the loop, which then commits more often.

[Dense](stretched-batches.md) settings took turns every five seconds, in three runs of `22d118ff`. Each row has the medians of twelve spells, of about 400 chains each.
A spell's p99 is lower than a whole run's, which was 611 to 623 ms.

| | p50, ms | p99 | The loop runs, ms a second | Syncing and writing threads |
|---|---|---|---|---|
| **As it is** | 552 | 592 | 547 | 86 |
| Followers write on the loop | 560 | 617 | 567 | 54 |
| No gaps | 552 | 595 | 548 | 84 |
| Batches stretch from 80% busy | 540 | 581 | 571 | 87 |
| Naps of 0.7 ms | 540 | 587 | 573 | 79 |
| Naps of 3 ms | 562 | 604 | 523 | 72 |

A quicker chain costs processor time here, about 4% for each 11 ms, and no setting comes near the aim of 540. Small machines have no such time to spare, so the defaults stay.

The JVM's options had one dense run each. Compact object headers were on already.

| | µs a call | The loop runs | p50, ms | p99 | Paused, ms a second |
|---|---|---|---|---|---|
| G1, on a disturbed host | 89 | 573 | 561 | 636 | 2.3 |
| The parallel collector | 89 | 553 | 570 | 671 | 10.6 |
| The JVM's usual inlining | 95 | 568 | 569 | 623 | 2.4 |
| *Another series:* G1, twice | 85, 85 | 555, 562 | 547, 550 | 623, 611 | 2.1, 2.0 |
| Tenuring at once | 85 | 557 | 551 | 614 | 2.3 |

The parallel collector gives back in pauses what it saves the loop, and must one day collect the whole heap in one. Two kernels on two cores were not tried, since they double the packets.

## What is left

| Step | What it promises |
|---|---|
| Spread a checkpoint and its compaction over seconds | At the peak, 25 of the 26 slowest chains fell in two spells, and in both a slow machine was writing checkpoints. They took half a core despite their priority, and one loop got as little as half of its own. Elsewhere the p99 was about 910 ms. |
| Send a spare follower large batches only every 50 ms | An estimated fifth of the syncs at the peak, or 1% of a node |
| Fewer peers for each batch, [through one in each region](stretched-batches.md#what-is-left) | A hop still costs over 20 ms on those machines, and shorter batches only make it slower. The aim of 570 ms needs commits at about half their cost. |

**The rare backlog of dense runs is still not explained.** It came once in those seven minutes, and made a spell's p99 1,703 ms. The one loop that had no slack then ran on a core for 94% of a second.
Its node had no pause, checkpoint, compiling or growth of the heap in that time. So it is the loop's own work, or a core that the host slowed.
In six minutes of profiles of three nodes, no half second had any unusual work on a loop.
