# A head start for a slow replica

**The problem.** Under load, a kernel that [runs ahead](running-ahead.md) depends on its whole region within milliseconds. Even [with no chain of notices](stored-causes.md), each hop out of the region then waits for the slowest follower of all.
The rule for slow disks did not see a machine that was short of processor time, and it could only stop running ahead or do nothing.

## The rule

A cause harms nobody if it is older than its follower is late. So a leader **holds its early packets for as long as its followers are often late**, less 5 ms. The slow machine then costs the hops from its own kernels, and not everyone's.

- It times each batch from its sending until the follower that releases its packets has synced it, and compares that with the follower's own best. So distance does not count, and whatever else makes an answer late does.
- Lateness is the excess that 85% of batches stay under. The estimate moves by at most 5% of the time that passes, so one pause changes little.
- A disk that is always slow is never late by its own best. So its lag behind the quickest disk counts too.
- Past half of a commit's time, the leader sends nothing early, and counts that as `slow_replica`.

It is only a delay, so it needs no cluster version. It replaces the limit on a disk's lag, and that limit's dependence on the size of the region.

## The options

These are the [harsh simulated machines](stored-causes.md#measured), one seed each: median and p99 in ms. `mixed` is over its floor.

| Held for | `far` | `near` | `mixed` |
|---|---|---|---|
| No running ahead | 752, 940 | 1,154, 1,242 | 594, 894 |
| Nothing | 1,011, 1,285 | 464, 646 | 512, 728 |
| The slower follower's lateness, less the other's | 943, 1,138 | 411, 585 | 434, 657 |
| Less half of the other's | 886, 1,074 | 471, 621 | 423, 666 |
| **The slower follower's lateness** | 817, 1,043 | 512, 664 | **393, 567** |
| Always 40 ms | 792, 969 | 744, 844 | 469, 671 |

The three middle rows took off 2 ms, and not 5. I expected a comparison with the other follower to be best, since machines that are all slow are no reason to stop. But they are a reason to wait: the slowest of ten is later than one's own.
The last row was an accident. Batches with no entry were timed too, so every follower's best was zero.

On three new seeds of those machines, the finished rule left `far` level with no running ahead:

| | `far` | `near` |
|---|---|---|
| No running ahead | 747, 978; 852, 1,194; 802, 1,084 | 1,159, 1,270; 1,246, 1,463; 1,203, 1,342 |
| With head starts | 809, 986; 802, 951; 803, 951 | 506, 628; 466, 581; 476, 617 |

With 40 kernels in a region and the peak's 420 calls a second on each, one machine in ten stopped for 20% of the time, and pauses of up to 40 ms:

| | `far` | `near` | `mixed` | Cores a node |
|---|---|---|---|---|
| No running ahead | 563, 612 | 936, 961 | 363, 688 | 0.43 |
| By needs, with no head start | 601, 682 | 194, 244 | 152, 222 | 0.54 |
| **By stored causes, with head starts** | 578, 630 | 196, 256 | 133, 210 | 0.57 |

Larger regions had shorter runs, of 27 chains of each shape, so their second figure is the worst. No brake fired.

| Kernels in a region | `far` | `near` | `mixed` | Cores a node |
|---|---|---|---|---|
| 100 | 596, 646 | 194, 249 | 138, 190 | 0.60 |
| 200 | 611, 659 | 207, 243 | 158, 222 | 0.64 |
| 200, with no running ahead | 561, 599 | 935, 971 | 379, 650 | 0.46 |

## On real processes

Fifteen nodes at 1,000 vats each shared 32 cores, with keyed chains. Each cell is a single run of df3c1ee8, with 25 s of warm-up and 12 timed. A star marks a run in which the host kept the cores waiting for over a minute in all.

| | `far` | `near` | Cores a node | Packets a call |
|---|---|---|---|---|
| No running ahead | 640, 735 | | 0.74 | 0.27 |
| By needs | 671, 770 | | 0.75 | 0.37 |
| By stored causes | 711, 845\* | 261, 312 | 0.75 to 0.80 | 0.32 to 0.41 |
| **And head starts** | 642, 695\* | 307, 357\* | 0.75 to 0.78 | 0.35 to 0.43 |

So `far` lost nothing there, and `near` paid up to 46 ms for it.

All figures but those of the three new seeds timed a batch from its seal. That took a [wait to share a sync](sharing-syncs.md) for lateness, and a test found a gap of 16 ms adding 103 ms to `near`. The real nodes' disk was crowded, so they may have waited so too.
They were not timed again.

## Busy loops are excused

On dense nodes every follower seemed about 10 ms late, since both ends read their sockets between turns and seals, and answers wait to ride. So every hop within a region was held for 5.4 ms, and no machine was slow.
[With no head starts](../measurements/missed-safe-aims.md#where-a-dense-near-chains-time-goes), `near`'s median went from 354 to 296 ms, and `far`'s from 711 to 707. That is one run, in which the settings took turns. The pair of runs above agrees.

So a leader now excuses lateness up to 2.5 times its loop's work for a batch, and at most 20 ms. A dense loop works 8 ms for each, and gets all 20. Past that, the head start grows twice as fast as the lateness, and is whole again at 35 ms.
A light loop excuses nothing more than before, and a lagging disk is never excused.

| Option | Verdict |
|---|---|
| No head starts | The harsh machines above need them. |
| Excuse 12 ms | Head starts still averaged 2.2 ms on dense nodes. |
| Excuse 20 ms everywhere | Wide, light regions would lose the head starts that took 50 ms off `far`'s p99. |
| **Excuse by the loop's own work** | Chosen. This exact rule was not timed on real nodes by itself. It equals no head start while lateness is under 20 ms. |

Starved machines keep nearly all of their gain. These are the harsh simulated ones, with 60 vats a node, on two seeds.

| Excused | `near` | `far` |
|---|---|---|
| 5 ms, as before | 599, 809; 575, 793 | 916, 1,251; 919, 1,199 |
| **20 ms,** the most that the rule gives | 546, 737; 537, 720 | 928, 1,260; 943, 1,197 |
| Everything | 546, 712 | 1,168, 1,468 |

## What stands in the way

- **The aims of 620 ms for `far` and 230 for `near` are missed.** `far` takes as long with no running ahead, so what is left is each hop's wait for a batch and its syncs: 11 ms a hop. A hop within a region takes 10 ms before any head start, most of it for the next batch.
- **A stall that nobody could foresee** still holds up every hop out of its region, for as long as it lasts. That is why `far` stays 3% slower with 40 kernels in a region, and 9% with 200. Only [early packets between regions](stored-causes.md#not-built) removed it.
- **Wide clusters are short of processor time for packets.** On 495 two-core machines at the peak, `far`'s ten hops took 584 ms more than the wire, and half the kernels said `slow_replica`. The network stack took 40% of each machine.
- **A leader that is replaced while it lives** could lose early batches. On that cluster one made all 162 kernels of its region start over, and chains took up to 12 s. [Two causes are mended](starting-over.md#a-leader-that-is-replaced-while-it-lives).
- **A keyed answer's last commit** is still 80 ms. We found no way to shorten it beyond [the one that is known](previewing-references.md#what-still-waits), which was not built.

## Changed tests

`RunAheadTest.aDiskThatLagsALittleStopsItOnlyInALargeRegion` (since renamed or removed) went with its rule. `HeadStartTest` demands what that rule was for, in a small region too: a slow disk or machine hardly delays a neighbour's way out. All three of its tests fail with no head start.

## Second reading

A model that had not written this compared the tests. The old one slowed the **leader's** disk by 20 ms, and demanded that a small region still run ahead. No new test did either, so
`HeadStartTest.aLeadersDiskThatLagsALittle*` now does. Its client moved to a kernel with no replica on the slowed machines, since the way in was slowed too. All four tests fail with no head start.

## A best time below the round trip

A follower's feed also sends entries from a timer of its own, and such a batch was stamped only at the leader's next commit. Its follower's best time then came out as low as 68 ms, on a round trip of 80, and every other batch seemed up to 14 ms late.
With a sync gap of 16 ms that added 51 ms to `near`, and `SharedWritesTest` failed. With the stamp taken at the sending it adds 25, which is the same as with no head start. That timer also runs without a gap, whenever two packets are in flight. What it cost real nodes was not measured.
