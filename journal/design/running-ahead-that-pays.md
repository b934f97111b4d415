# Making running ahead pay

**The problem.** [Running ahead](running-ahead.md) helped the median and hurt the tail, and [was turned off](running-ahead-and-the-map.md#why-it-is-off). But then each hop within a region costs 80 ms,
and a third of a `mixed` chain's hops are of that kind.

## The default

Single runs of 4f34d690 on 30 machines of two cores, at `--scale 1` with keyed chains. That build has none of the changes below. The cluster was slow: a round trip within a region took 3 ms.

| Median, p99, in ms over the floor | Off | On |
|---|---|---|
| `mixed` | 405, 725 | **255, 466** |
| `far` | **165, 221** | 255, 426 |
| `near` | 880, 942 | **165, 809** |
| Cores a node | 0.46 | 0.57 |
| Packets a call | 4.2 | 6.5 |

By `mixed` it should be on, and I turned it on. A review undid that: by default, calls must go on while the map is down, and a leader that ran ahead and fails together with the map
is replaced only when the map is back. So it stays off, and the manual recommends it.

| To have both | Why not |
|---|---|
| The new leader tells the map, or else the neighbours that it ran ahead to | Under load that is its whole region, and one of those kernels has the keepers' nodes. |
| It tells the map, or else most kernels | Those can all be abandoned with it. And a kernel that goes down with the map would still hold up every neighbour that ran its last batches. |

## Its tail was its own brakes

The simulator showed the same tail once its nodes stalled. These runs have 15 kernels, 140 chains a second, 0.7 ms between neighbours and syncs of 0.5 to 3 ms. Each cell is one seed: the median and p99 over the floor, with 80 ms for the last reference's commit.

| One node stops for 100 ms each second | `mixed` | `near` | `far` |
|---|---|---|---|
| It stops for a second once a batch is 50 ms late | 110, 340 | 96, 737 | 116, 219 |
| It stops only while a batch is that late | 109, 244 | 96, 197 | 116, 219 |
| **It stops only while a batch is 250 ms late** | 109, 206 | 96, 191 | 116, 222 |

The stop was meant to keep trouble from spreading. But under load a region's kernels all depend on each other within a few milliseconds, long before a batch looks late. So one stall made all of them stop, just as it ended.
I had expected `far` to pay for the change, and it did not.

| Syncs | It stops when a replica's take over 10 ms | It never stops |
|---|---|---|
| One disk takes 15 ms more: `mixed` | 164, 323 | 144, 213 |
| One takes 30 ms more | 188, 358 | 208, 348 |
| All take 8 to 14 ms | 503, 776 | 237, 299 |

So it now stops when one of its disks lags **30 ms behind the quickest**. Disks that are all slow are no reason.

On real processes, `bench chain --load peak --spread --run-ahead --shape near` had a p99 of 1,037, 599 and 472 ms before, and 203, 174 and 134 after. That includes [previewed references](previewing-references.md), which take off 80.
Four clusters ran side by side on 32 cores, and only the third pair had a quiet host.

## Its cost

Both followers were briefed on every batch, which made both sync at once. Now a follower is briefed only when it has a packet to release, or the batch has sent early.
Packets between replicas fell from 172,000 to 144,000 in that load, against 115,000 with it off, and no time changed.

2,900 new random runs under `spread` had no wrong answer. Two ended in a wait. One was a bug in permits, since fixed. In the other (`--abandon`, seed 8610110 at 5dc86ce4), two replicas of a moving kernel
restarted within three seconds and waited for a lost node, as they must. That was [a gap in the simulated operator](../bugs/random-runs-that-lost-their-own-tools.md).

| Not built | Why |
|---|---|
| A packet waits only for the needs of the turn that made it | A batch is undone whole, with all that follow it. Undoing single turns would need the ordering protocol's tables to be split by vat. This is what `far` pays for. |
| Followers work out the undo rows themselves | It would halve the bytes between regions (51 MB against 24 here). But the rows must be in every checkpoint and snapshot, so applying a batch would have to read each row first. Version 6 [has no undo rows](final-marks.md). |
| A leader's notices ride on its next packets | It saves up to a quarter of a busy leader's writes. But finality would then cross a region no faster than the work does, and never catch up after a stall. |
