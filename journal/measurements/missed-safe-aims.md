# The aims for the safe configuration

This page has each aim for the main job under `spread`, running ahead and keys: its figure, its distance from the limit, and what was tried. Times are in milliseconds, and **bold** figures miss.
Under "One machine" they are of bdaca74d, but for the wide rows, which are of an earlier build of 0.6.0. \* marks a run on a disturbed host. [The manual](../../docs/performance.md) has the commands, and 0.5.0's runs in the same series.

## Where a dense `near` chain's time goes

The least possible is 160. A trial build stamped every seal and early packet of 15 dense nodes on one clock. A chain waits for about twelve seals, and about eight of its hops go to another kernel of the region.

| Part | Each | For a chain, about |
|---|---|---|
| The wait for the next seal, which is half a batch | 6.0 | 70 |
| [A head start](../design/head-starts.md#busy-loops-are-excused), which is now gone here | 5.4 | 45 |
| The seal, and the way to the neighbour | 2.3 | 20 |
| Two crossings, each stored by a follower first | 6 to 7, [as measured before](../design/loops-for-followers.md#a-hop) | 13 |
| The key's commit, over its 80 | 10 | 10 |

That makes about 160, on a machine whose batches were 12.4 ms apart. On a quicker one they were 10.2 apart, and a chain took 145 over the least.

These settings took turns every four seconds, four times each, in **one run** with 100 chains a second, half of them `near`. Every answer was right. Processor time is a node's, in milliseconds a second.

| Setting | `near` p50, p90, p99 | `far` | Processor time | Between seals | Verdict |
|---|---|---|---|---|---|
| As it was | 354, 444, 648 | 711, 767, 840 | 814 | 12.6 | It followed the last row, whose backlog may have spoiled its tail. |
| Head starts only past 12 ms of lateness | 330, 416, 704 | 722, 782, 1,061 | 808 | 12.4 | Too little: they still averaged 2.2 ms. |
| **No head starts** | **296, 338, 406** | 707, 762, 855 | 790 | 12.4 | Kept for busy loops |
| That, and no packet waits to ride on another | 296, 357, 1,242 | 705, 764, 986 | 814 | 12.7 | A commit ends 4 ms sooner, and no chain shows it. |
| No head starts, and batches stretch to a loop that is 80% busy | 277, 315, 438 | 686, 765, 957 | 831 | 9.8 | 20 ms off the medians for 5% more time, and longer tails |
| That, with no gap between packets to neighbours | 270, 319, 365 | 679, 797, 1,096 | 853 | 9.4 | Likewise |
| Or with naps of 0.75 ms | 268, 348, 750 | 681, 777, 996 | 867 | 8.5 | Likewise |
| Or with 8 ms between packets to other regions | 279, 348, 537 | 695, 748, 875 | 825 | 9.2 | No better |
| No head starts, and a loop that is 88% busy | 252, 2,227, 3,009 | 682, 2,811, 3,393 | 873 | 7.5 | Kernels fall behind. |

Two more runs were meant to repeat the best rows, and to time `far` with no running ahead. The host took so much from both that neither ended in its time, so they have no figures.
The trial is the commit "Try head starts, ticks, gaps and riders in turn on dense nodes".

**What stands in the way.** The loop works for about 0.6 of each millisecond, and 0.7 ms more for each commit. A p99 of 230 needs batches about 4 ms apart and no pause, and kernels already fall behind at 7.5. The nodes' collectors also paused twice a second in all, for 20 ms and up to 56.
So every shorter tick buys the median with the tail. It would take turns that cost half as much, or one kernel on two cores.

## One machine

| Aim | Figure | The limit, and the distance | Tried |
|---|---|---|---|
| Dense `near` p99: 230 | **323, 427, 335** | 160; 2.1 times | The settings above; [stored causes](../design/stored-causes.md); [loops for followers, a thread for sockets and another collector](../design/loops-for-followers.md#what-was-tried); [packets from open batches](../design/sharing-syncs.md#not-kept-or-not-built) |
| Dense `far` p99: 620 | **774, 913, 757** | 520; 1.5 times | The same; [no undo rows](../design/final-marks.md); [confirming the time before the input](../design/confirming-input.md); [a shorter last commit](turns-at-six.md#the-last-commit), on paper |
| Dense `mixed` p99, over its floor: 200 | Not timed | 80 | The same |
| Dense processor time: 0.6 of 0.5.0's | **0.93**, or 92, 98 and 88 µs a call | 15 µs; 6 times | [Shared syncs, one log for a node and io_uring](../design/sharing-syncs.md); [cheaper turns](cheaper-turns.md); [notes of fences](../design/fence-notes.md); [the JVM's own profiles](../design/own-profiles.md); [rows and codecs](turns-at-six.md#what-was-weighed-and-not-built) |
| Dense bytes a call: half | 0.43, which meets it | | No undo rows; [compressed logs](../design/compressed-logs.md) |
| Wide `near`: half the cores | **0.68 to 0.69**, against 0.70 to 0.76 | 0.23 to 0.27; 2.7 times | [Paced questions and stretched light ticks](wide-load.md); a [sync gap](../design/sharing-syncs.md#batches-share-a-sync), which saves two fifths and slows `far` |
| Wide `near` p99: 210 | **254**\*, **218, 750**\* | 160; 1.4 times | The same |
| Dense `far` under `region`: 0.75 of the time, and p99 540 | Not timed on 0.6.0 | 15 µs; 440 | Only the work on turns applies, and it [saved a few percent](cheaper-turns.md). So both are surely missed. |
| `bench calls`: 1.2 times Pekko, and 0.8 with three replicas | **0.70, 0.75, 0.63**\*, and **0.55, 0.66, 0.54**\*. 0.5.0 had 0.70 to 0.80, and 0.52 to 0.66. | Pekko has no disk | The same. [Its profile](turns-at-six.md#the-profile) is flat. |
| A keyed POST to another region: 175 | Medians of 169 and 169 with `--keys-in`. Without it they are 94 and 173, and the 90th percentile is **180**. | 160; 1.1 times | [The key's host answers, and hints](../design/crossings.md#measured) |
| A lookup and a call in the caller's region: 95 | Medians of **170** and **169**, since most names' shards are afar | 80; 2.1 times | [Previews pass lookups](../design/crossings.md). A hint would let a lookup pass its caller's earlier requests. |
| Keyed POSTs a second: half of `once` | **0.16, 0.22, 0.15**\* singly. In batches, where the aim is to be level, **0.44, 0.68, 0.67**\*. | `once` takes about 50 µs | [Batches, and fewer promises](../design/crossings.md#measured) |

## Faults

These are `bench fault` on nine real nodes: the worst chain over its floor, less the 180 that is usual. They are of 5aeaba94, and those after a semicolon are of bdaca74d. No answer was wrong.

| Aim | Three replicas | Six | The limit | Tried |
|---|---|---|---|---|
| A leader is killed: 750 | **1,480, 1,920, 1,580** | **1,240, 1,390; 1,200, 1,220** | About ten crossings, or 400 | [Deputies](../design/dealing-out-leaders.md); [starting over in memory](../design/starting-over.md) |
| It goes silent: 750 | **2,360, 2,610** | **2,710, 2,340; 2,200, 2,280** | That, and Raft's timeout of a second | [Lookouts](faults-when-safe.md#lookouts), which made stalls into elections |
| A slow disk: 750 | 570 | 670 | | [Any two syncs](../design/any-two-syncs.md) |
| Every node restarts: 750 | **1,370** | **1,760** | About ten crossings | Deputies |
| A region is destroyed: 2,000 | 1,170, 1,510 | 1,520, 1,600; 1,050, 1,120 | | |
| Two machines: 2,000 | | 1,980; **2,400**\*, 1,930, **2,160** | | [Six replicas](../design/six-replicas.md) |
| A power cut that one machine does not survive: 10,000 | | None; **15,490**\*, **15,110, 15,020** | | Nothing yet |
| Usual times after a cut-off region returns: 15,000 | | None; 3,900\*, 3,700, 4,100 | | |

[Their own page](faults-when-safe.md) says where those seconds go.

## Separate machines

These are [single runs](where-the-time-goes.md), and [the release's](release-on-machines.md) came later.

| Aim | Figure | The bare relay, and the distance | Tried |
|---|---|---|---|
| The peak on 30: `far` p99 650 | **932** at best | 611; 1.5 times | [One kernel a node](../design/kernels-for-cores.md#fewer-under-spread); [a spare loop](../design/loops-for-followers.md#a-spare-loop-for-a-second-leader); [relieving starved leaders](../design/starved-leaders.md) |
| The same: `near` p99 260 | **6,713**, with a median of 645 | 221; 3 times at the median | The same |
| On 600: within 100 of the relay | On 495, `far`'s median was about **970** with no running ahead, and `near`'s **1,261** | Medians of 632 and 266; 1.5 and 4.7 times | [Paced questions](wide-load.md) |
| Four times the peak: `far` p99 650 | Not run | | |

## Running ahead stays off by default

It was to become the default once `far` lost nothing by it. On one quiet machine that is so, in one pair of runs: 642 and 695 with it, and 640 and 735 without.
But `far` is [3% slower with 40 simulated kernels in a region, and 9% with 200](../design/head-starts.md#the-options). On 495 machines its ten hops took 584 ms over the wire, against 367 without. On 30 machines, one pair of runs had 825 and 1,463 with it, and 755 and 1,180 without.
A lost leader also makes its region start over.

The commit "Run ahead by default from version 6, under a map of six" has that default with its tests, and the next commit takes it out.
