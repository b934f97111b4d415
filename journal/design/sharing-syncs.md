# Sharing syncs and writes

**Problem.** Under `spread` with running ahead, commits were two fifths of a dense node's processor time, and most of a lightly loaded one's. The aims were p99s of 230 ms for `near` and 620 for `far` at 0.6 of a dense node's time,
and half of a wide node's cores with `near` within 210. **They are not met together.** This page has what each step gained, and what it cost.

Figures are from `bench chain --load peak --spread --run-ahead --keyed`. **Dense** is 15 nodes with `--scale 20 --vats-per-node 1000`, and **wide** is 30 at `--scale 1`, on one 32-core virtual machine and its one disk.
Trials had temporary switches that took turns within a run, with no undo rows and no confirming of the time. Their chains' times are milliseconds over the floor, of which 80 are the key's commit. So the aims are 150 for `near` and 180 for `far`.
A node's processor time is in milliseconds a second, without the compiler.

## What a commit costs

With three nodes in a region, a commit made 3 syncs and 13 writes to sockets, and woke loops 9 times and syncing threads 12 times. It took 0.6 ms on a light node and 1.1 ms at `--scale 8`. On a dense node it took 1.7 ms, of which 1.15 were on the loop.

| Percent of a node at `--scale 8` | |
|---|---|
| Writing and syncing logs, with the hand-offs | 10 |
| Sockets' system calls, and polling | 11 |
| TLS | 7 |
| Netty, and the injected delay | 6 |
| Routing, Raft and finality | 12 |

No method of ours on that path has over 0.5%. So a commit cannot be made much cheaper, and only having fewer helps. Each way to have fewer delays a chain, and they all cost about the same: 2 ms of a `far` chain for 1% of a node.

## Batches share a sync

A neighbour needs only the packet, and not the sync. So a batch is still sealed and sent to its neighbours at once, but its entry waits, unwritten and unsent, until a **gap** has passed since the last ones left.
This changes no entry, packet or count, and the wait ends on a timer. Every history is therefore one that a slower disk and network could give. A batch is sealed before its packets leave, as before, so batches cannot need each other.
A handover ends the gap at once. A leader that resigns writes what it held, and a backup's cut waits for its commit like any batch.

| Wide, three runs on a disturbed host | Processor time | Syncs a second | `near` p50 | `far` p50 |
|---|---|---|---|---|
| No gap | 553, 553, 573 | 504, 515, 600 | 136, 132, 124 | 251, 243, 214 |
| 4 ms | 541, 536, 571 | 507, 461, 544 | 138, 146, 132 | 255, 280, 236 |
| 8 ms | 460, 502, 461 | 361, 340, 365 | 120, 150, 118 | 193, 278, 184 |
| 8 ms, at the same moments on all nodes | 431, 475, 467 | 365, 340, 365 | 126, 153, 131 | 203, 300, 227 |
| 16 ms, at the same moments | 341, 374, 349 | 189, 188, 189 | 138, 148, 138 | 213, 272, 212 |
| No gap, but whole batches 4 ms apart | 494, 496, 517 | 541, 500, 605 | 153, 155, 139 | 249, 264, 207 |

Thirty nodes crowd one disk, and there a gap made chains **quicker** in two runs of three. Nine nodes do not, and there it only costs time:

| Nine light nodes, one run | None | 4 ms | 8 ms | 16 ms, aligned |
|---|---|---|---|---|
| Processor time | 341 | 319 | 256 | 201 |
| `near` p50 | 92 | 98 | 106 | 124 |
| `far` p50 | 104 | 122 | 155 | 183 |

A `far` hop waits for most of a gap, and not half, since its packet also waits for the neighbours' batches that its own needs.

So the gap follows the disk. It is five times the time by which a usual write exceeds the quickest, and at most 10 ms. My first rule took the whole time of a write, and so also waited for a disk that is merely slow.
A disk whose times only vary is still taken for a crowded one. In the simulator, a `far` chain took 553 ms with steady syncs of 2 ms, and 593 with syncs of 0.4 to 4. A log never waits for a gap that fewer than two batches would share. Such a gap saves next to nothing, as the row for 4 ms shows.
The rule for crowded disks was chosen from these fixed gaps. It was then timed by itself, in three alternate runs of `far` on 30 nodes and one disk. The host took more time from the runs without it.

| | Without | With |
|---|---|---|
| p50, ms | 674, 741, 675 | 637, 676, 628 |
| p99 | 753, 816, 734 | 690, 1,283, 704 |
| Cores a node | 0.69, 0.67, 0.69 | 0.68, 0.66, 0.68 |
| Syncs a call | 1.37, 1.15, 1.34 | 1.24, 1.02, 1.22 |


`sync_gap` sets a least gap, for those who would rather have the cores. It is zero by default, because the time of a `far` chain matters more.

## Acknowledgments ride

A follower's node usually leads a kernel that its leader's node follows, so entries go both ways on one connection. An acknowledgment from another region now waits up to 4 ms for such a packet, if the connection has just carried one.
Only a chain's last commit waits for it. With 8 ms, it took nine light nodes from 2,349 writes a second to 1,851, and from 341 ms a second to 330. On wide nodes the gain was about 1%, and on dense ones 2%.

## Dense nodes are short of loop

Without any commit, a dense node's loop would be busy for 55% of the time. So its batches [stretch](stretched-batches.md) to 12 ms, and forcing them closer makes `near` quicker only until the loop has no slack.
These are two runs. A third was spoiled by the host.

| Dense | Processor time | The loop's | `near` p50, p99 | `far` p50, p99 |
|---|---|---|---|---|
| Batches stretch | 823, 811 | 651, 644 | 201, 254; 204, 251 | 251, 326; 254, 307 |
| Batches 6 ms apart | 941, 935 | 755, 751 | 181, 529; 171, 228 | 284, 638; 251, 649 |
| The same, with naps of 0.4 ms in place of 1.5 | 969, 955 | 776, 775 | 158, 250; 162, 391 | 234, 516; 229, 701 |
| Batches 3 ms apart | 1,114, 1,112 | 845, 845 | 165, 230; 155, 229 | 280, 430; 256, 456 |
| The same, with aligned gaps of 8 ms | 995, 1,030 | 789, 798 | 171, 221; 203, 312 | 326, 412; 398, 644 |

So the cadence stays. Two more things were tried, and neither was kept.

- **Shorter naps.** With batches fixed at 6 ms they took 9 to 50 ms off the medians, so I expected a gain. But the loop is then busier, and batches that may stretch do so further.
  In one run, naps of 1.5, 0.4 and 0 ms gave `far` medians of 258, 317 and 368, at 793, 869 and 940 ms of processor time.
- **Followers on loops of their own.** They are a quarter of the loop's work. With three loops a node took 1.2 and 1.4 cores, against 0.95. The host disturbed both runs, and one fell behind altogether.
  The best spell, with batches 8 ms apart, had `near` at 169 and 283 and `far` at 206 and 357. That is no proof either way, and it moves away from the aim for processor time.

What is left for a dense node is cheaper turns. Each 100 ms that the loop saves in a second pays for about 90 more commits.

## How it is checked

The gap and the riding only delay, so they have no rule of safety to remove. `SharedWritesTest` fails without the gap's timer. The random runs give each seed a least gap of 0, 10 or 20 ms.
Of 60 runs of `vatline sim ahead`, a batch was held in 8 and an acknowledgment waited in all. With the final rule, 2,000 of those runs, 150 of `sim --gathered` and 80 of `sim --spread` had no violation.

## Second reading

An independent reading, by a model, found no fault. No existing test was changed, though busy `spread` seeds now draw a gap.

- Each hold sets a timer, and each way out of `Member.advance` flushes or holds. So no entry or hard state is left unwritten, though the writer no longer flushes by itself.
- A second copy can pass an acknowledgment that is waiting to ride. The receiver then drops the original by its serial, and takes a twin for a loss only after 60 ms or more, so riding cannot turn copies on.
- Both delays also apply at version 5, beside nodes of 0.5.0. [Rolling upgrades](forms-of-version-six.md#on-real-processes) ran with them on real processes, one of them ending with `sync_gap = "20ms"` under faults.

Another 2,000 runs of `vatline sim ahead`, from the seeds 8800000 and 8801000, had no violation.

## Not kept, or not built

| Idea | Why not |
|---|---|
| Packets to neighbours from a batch that is still open | Ann's open batch calls Bob, and his calls her back, so each needs the other. They must then live or die together, with all that they need indirectly, and two new leaders can wait for each other. With an 8 ms tick it left 0.76 of the cost in an earlier trial, and 0.87 here. `near` gained 11 ms, and `far` lost 39. |
| Letting an open batch need only kernels of a lower number | It has no cycles, but a chain then waits a whole tick at every second hop, which is no better than half a tick at each. |
| Gaps that end at the same moments on all nodes | The 40 ms between regions are five gaps of 8, so a packet just misses each one. A period that suits one pair of regions would not suit the next. |
| A leader's notices ride on its next packet | With 8 ms it saved 5% of a light node's writes and no measurable time, and every keyed answer waits for it. Its wait must count from when the batch was stored, or waits add up along a chain of needs. |
| Followers' notices ride | Packets for their region wait for them. They already share a write with the packets that are released. |
| Entries leave with their release, after the leader's sync | An earlier trial saved 3%, and each hop then waits for two syncs in turn. |
| One log for each node | Its three logs sync at unrelated moments, so they would share a sync only with aligned gaps. Damage would also hit all three. |
| io_uring with `O_DIRECT` | A bare loop of synced 8 KiB writes took 59 to 65 µs each, against 124 to 132 with a thread, and was no quicker. Linux's own workers, which then do the waiting, are not counted. So it saves at most 4% of a dense node. Containers often forbid it, so both ways would have to stay, and Netty has no interface to it for files. |
| `O_DIRECT` with `O_DSYNC`, on the thread | 107 to 120 µs in that loop |
