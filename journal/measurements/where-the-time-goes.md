# Where the main job's time goes

[The tail in 0.7.0](the-tail-in-0.7.md) has the newest tables.

## The questions

One machine carries half the peak, and its nodes share a disk and borrow each other's cores. It cannot answer these.

1. **On 30 four-core machines:** with the whole peak in the safe configuration, how much of a machine's time is computing, sending, disk and waiting? Which machines are last, and why?
   [Running ahead was harmful there](thirty-machines-running-ahead.md), and that was never traced. Does a hop wait for a slow machine, for a brake, or for a wave of notices that falls behind?
2. **On 600 two-core machines:** the safe configuration has never had more than ten kernels in a region. What are its p99s beside 69739fe7's and the bare relay's, and what do a lost machine and a lost region cost?

## The method

Virtual machines stood in three regions, 80 ms apart by round trip and 3 ms within one. Three more each ran one generator of `bench chain --load peak --keyed --explain --warm-up 40 --seconds 20 --run`,
with the `--scale` and `--vats-per-node` that make the whole peak. Nodes had `spread`, three replicas and otherwise their defaults. Each column is **one run** of 1,200 chains.

On each machine, `testing/machines/watch.py` read the kernel's counts of processor, thread and disk time every two seconds, and collected the node's metrics and every timed chain's spans.
`table.py` makes the tables from those records. The clocks were set alike to about a millisecond. A **hop** is the time from one turn's start to the next, less 40 ms if it crosses regions.

The network goes through a tunnel on each machine's own cores, and the hosts take time from some machines for other guests. Clusters differ by up to twice, so only figures from one cluster are compared.

**The limit.** A keyed `far` chain crosses regions 11 times and then waits a round trip for its key's commit, which is 520 ms. For `near` it is 160. The bare relay shows what this network and these disks add: it syncs each hop on two machines and does nothing else.
It has no key, so 80 ms are added to its times here. The processor's limit is the [roofline's](../../docs/performance.md#method) 15 µs for a call.

## Thirty machines, before the changes

| `far`, on 30 four-core machines | The relay | b335c42a, running ahead | 2869c23c, with stored causes | The same with one kernel a node and no balancer |
|---|---|---|---|---|
| A chain, typical and slowest 1%, ms (limit 520) | 606, 708 | 3,407, 4,652 | 1,404, 27,807 | Not reported |
| Of that, the ten hops | | 2,472, 3,491 | 733, 27,207 | 1,496, 40,350 |
| Of that, in the program | | 0.6, 2.9 | 0.5, 2.8 | 0.5, 2.5 |
| A hop between regions | 8 | 245, 510 | 70, 1,673 | 106, 19,888 |
| **By machine: half, 90%, the last** | | | | |
| The mean hop that ends there, ms | | 260, 275, 294 | 84, 5,497, 8,786 | 99, 773, 11,223 |
| From a seal until it is final, ms (limit 80) | | 248, 261, 269 | 95, 112, 287 | 115, 122, 129 |
| The node computes, % of the machine | | 24, 28, 30 | 27, 33, 34 | 19, 23, 25 |
| It is in system calls, which send and sync | | 7, 8, 9 | 7, 8, 9 | 4, 5, 5 |
| The network's tunnel and the rest of the system | | 20, 22, 23 | 20, 23, 23 | 15, 17, 19 |
| The host takes the core away | | 9, 35, 60 | 10, 33, 66 | 13, 38, 55 |
| Idle | | 41, 46, 51 | 36, 47, 54 | 48, 61, 67 |
| The disk is busy, % of the time | | 19, 28, 36 | 17, 26, 32 | 12, 22, 24 |
| The busiest loop runs, % of the time | | 51, 61, 66 | 59, 73, 81 | 70, 81, 83 |
| It waits for a core | | 18, 23, 27 | 18, 23, 28 | 5, 8, 13 |
| Packets a second, thousands | | 11, 12, 13 | 13, 16, 16 | 5, 6, 8 |

The second and third runs checked every answer, and none was wrong. The last, and two others, were stopped by the script's time limit before their last report. Of those two, b335c42a without running ahead had a median of about 950 ms.
With one kernel a node and the balancer on, 2869c23c had about 12,000.

**At b335c42a the machines waited, and all alike.** No machine was last: the slowest had 294 ms where the middle one had 260, and two fifths of each was idle. A batch took 248 ms to be final, which is where the brake for late batches holds it.
So it was neither the starved machines nor their work, as [I had guessed](thirty-machines-running-ahead.md#the-third-cluster-it-is-running-ahead). The wave of notices fell behind, and the coordination had to change.

**With that mended, the tail was the balancer's.** It made 85 moves in three minutes. A starved machine hands its leads over, and then looks idle. So leaders were moved onto three such machines, whose code was also cold, and one kernel fell 25 s behind.

**One loop is too little for these machines.** It ran 70% of the time beside two idle cores. A machine that lost half its time fell 41 s behind. With the balancer on, two leaders shared the one loop of a healthy machine, and fell 26 s behind.
Two kernels use more cores, but send over twice the packets, and sending then costs as much as computing.

## 495 machines

The full size is 600 two-core machines, but **no more than 500 could be had**. So 495 carried the whole peak, at `--scale 1.212` with 61 vats each and `-Xmx4g`. The build is 91f6ab91, which has stored causes and head starts.

| On 495 two-core machines | The relay | 69739fe7, `far`, running ahead | `far`, running ahead | `far`, without | `near`, running ahead |
|---|---|---|---|---|---|
| The limit, ms | | 520 | 520 | 520 | 160 |
| A chain, typical and slowest 1% | `far` 632, `near` 266 | About 7,500; the worst 18,793 | Not reported | About 970; the worst 3,455 | 1,261, 2,630 |
| Of that, the ten hops | | | 584, 1,884 | 367, 995 | 958, 2,089 |
| Of that, in the program | | | 2.2, 11 | 2.3, 7 | 1.7, 10 |
| A hop | 10 | | 47, 320 | 30, 229 | 90, 361 |
| **By machine: half, 90%, the last** | | | | | |
| The mean hop that ends there, ms | | | 57, 92, 633 | 34, 72, 498 | 94, 149, 292 |
| From a seal until it is final, ms (limit 80) | | | 102, 114, 221 | 93, 102, 147 | 104, 114, 259 |
| The node computes, % of the machine | | | 19, 22, 37 | 17, 20, 36 | 19, 22, 27 |
| It is in system calls | | | 9, 10, 14 | 10, 11, 13 | 9, 10, 15 |
| The network's tunnel and the rest of the system | | | 40, 43, 46 | 40, 43, 47 | 39, 43, 47 |
| The host takes the core away | | | 13, 34, 68 | 13, 37, 68 | 13, 41, 67 |
| Idle | | | 19, 24, 35 | 20, 27, 61 | 19, 26, 69 |
| The disk is busy, % of the time | | | 15, 23, 39 | 17, 26, 49 | 16, 24, 44 |
| The loop runs, % of the time | | | 42, 46, 54 | 40, 44, 52 | 44, 49, 55 |
| It waits for a core | | | **43**, 49, 60 | **41**, 48, 56 | **42**, 48, 56 |
| Packets a second, thousands | | | 4.2, 5.4, 8.4 | 4.1, 5.4, 7.6 | 4.3, 5.7, 12 |

These runs have gaps.

- **Only the `near` run ended with its check of all answers,** and none was wrong. The report of the `far` run that ran ahead was lost with a script, so its figures are from spans, in the 20 calm seconds at the end of its warm-up. The other two were ended while they drained.
- The relay's machines did not start together, and only 62 finished. So its tail is not known, and its median is of those.
- The records of three machines were too large to fetch, for the last two columns. They include the most popular account's, so those columns' hops are of the 347 and 691 chains that avoided them.

**The machines were busy, with packets.** A node ran 820 turns a second, for which it made about 150 commits, 360 syncs and 4,200 packets. Sending took half of each machine, and computing a fifth.
[Over half of those packets](wide-load.md) were probably questions about the time, which are now paced. That was not run again at this size.
The loop waited for a core as long as it ran. `near` took 0.53 cores a node, which is 1,000 µs a call against the roofline's 15, and nearly all of that is the cost of batches with five turns. So each machine must be given less to do, in fewer batches.

**The last machines were starved or had more work.** Those that cost the slowest chains most had lost 30% of their time to other guests, or led two or three kernels after others had shed theirs.

**Running ahead no longer collapses, but it gained nothing here.** `far` took an eighth of 0.5.0's time without it, and about a sixth with it. But half the early packets waited for a slow replica, so a hop within a region still cost 90 ms. It stays off by default.

**One change of leader restarted a region.** A slow machine lost its lead with no crash, [probably by an election](../design/starting-over.md#a-leader-that-is-replaced-while-it-lives), and batches that it had sent early were lost. All 162 other kernels of its region started over, and for 15 s the median was 2 to 3.7 s, and the worst 13.

**The balancer made two moves a second,** most of them for differences such as 28% of a core against a mean of 23.

**Founding hung.** `init` checks the conditions of the raise, which asked each of 495 kernels in turn for two tables, and it had not ended after five minutes. The kernels are now asked side by side. That was tested only in the simulator.
These clusters were raised by sending the change alone.

### A lost machine, and then a lost region

This was the run without running ahead. Nodes were stopped by a signal, so they went silent.

| Fault | Result |
|---|---|
| The leader of one of the most popular accounts | The worst chain took 4.0 s, where calm ones took up to 3.5. |
| A region's 165 machines, 16 s later | 157 kernels had new leaders within two seconds, and 8 more within three. For one generator, whose chains all ended, the median was 5.1 s for five seconds and 1.6 s after half a minute. The worst took **19 s**, against an aim of about 3. |

The two faults together were a mistake of the test. The first machine's replicas had not been rebuilt, so its kernels had lost two of three, and chains through them timed out until it was woken. Six replicas are meant for that, and were not run.

## Thirty machines, after the changes

**The question.** Followers now have loops of their own on four cores, and that default has never run on separate machines. Does it help there, and with one kernel a node or two? Is the tail gone with the mended balancer?

This was another cluster, and a calmer one. All runs ran ahead, and every answer was right.

| On 30 four-core machines | The relay | 69739fe7, `far`, two kernels a node | 77f884f7, `far`, one kernel | 77f884f7, `near`, one kernel |
|---|---|---|---|---|
| The limit, ms | | 520 | 520 | 160 |
| A chain, typical and slowest 1% | `far` 558, 611; `near` 202, 221 | 3,123, 4,138 | **782, 932** | 645, 6,713 |
| Of that, the ten hops | | 2,179, 3,167 | 204, 353 | 320, 2,012 |
| Of that, in the program | | 0.6, 1.8 | 0.5, 1.1 | 0.4, 1.1 |
| A hop | 3 | 222, 493 | 20, 79 | 26, 255 |
| Processor time for a call, µs (limit 15) | | 199 | 114 | 136 |
| **By machine: half, 90%, the last** | | | | |
| The mean hop that ends there, ms | | 221, 242, 258 | 24, 35, 43 | 29, 116, 173 |
| From a seal until it is final, ms (limit 80) | | 204, 259, 264 | 85, 86, 88 | 85, 94, 97 |
| The node computes, % of the machine | | 32, 34, 35 | 21, 23, 24 | 22, 25, 26 |
| It is in system calls | | 8, 8, 8 | 5, 6, 6 | 5, 7, 8 |
| The network's tunnel and the rest of the system | | 26, 27, 29 | 15, 17, 19 | 14, 16, 17 |
| The host takes the core away | | 2, 14, 27 | 1, 9, 20 | 1, 30, 32 |
| Idle | | 32, 38, 39 | 58, 62, 66 | 59, 64, 65 |
| The disk is busy, % of the time | | 11, 15, 21 | 9, 12, 14 | 8, 18, 22 |
| The busiest loop runs, % of the time | | 74, 77, 86 | 62, 69, 77 | 67, 78, 86 |
| It waits for a core | | 20, 22, 23 | 4, 7, 9 | 4, 12, 13 |
| Packets a second, thousands | | 13, 14, 16 | 3, 5, 5 | 3, 4, 4 |

That `far` run is within twice the limit, and was the best of six. The others were of builds shortly before it.

| `far` | Kernels a node | Loops for followers | Typical, slowest 1%, worst, ms | Cores a node | Why the last were last |
|---|---|---|---|---|---|
| f60c5666 | 2, the default | Yes, the default | 1,194, 1,899, 3,314 | 1.68 | A node led three kernels. |
| 5f7da847, with paced questions | 2 | Yes | 1,159, 5,323, 20,634 | 1.53 | A machine lost 49% of its time, and kept both leads. |
| 5f7da847 | 2 | No | 1,268, 5,178, 21,341 | 1.39 | Not examined |
| f60c5666 | 1 | Yes | 912, 2,838, 18,423 | 0.99 | A machine lost 36% of its time, and kept its lead. |
| 5f7da847 | 1 | Yes | 889, 4,630, 9,883 | 0.98 | A healthy node led two kernels on one loop, which ran 96% of the time. |
| 77f884f7 | 1 | Yes | 782, 932, 1,271 | 0.97 | No machine lost over 20%, and each led one kernel. |

- **One kernel a node was quicker than two** at the median in all three of its runs, for under two thirds of the processor time. The default for four cores is still two, since it was chosen by other loads, which were not timed again.
- Loops for followers took about 110 ms off the median, for a tenth more processor time. That is one pair of runs.
- Pacing the questions about the time halved the packets with two kernels, and changed nothing with one.

## What stands in the way

**The typical chain waits for batches.** A kernel's loop runs 62% of the time and seals about 54 batches a second, so a hop costs 20 ms, of which the program is 0.05. Meanwhile over half of the machine is idle.
Shorter batches need [cheaper turns](cheaper-turns.md), whose profile is flat. More kernels use the idle cores, but their packets cost more than they gain. What is missing is one kernel that can use two cores.

**The tail is a kernel with no slack.** At 62%, a loop that loses a third of its time, or gets a second kernel, falls behind for as long as that lasts. In four of the seven runs after the changes, the slowest 1% took over 4 s. The `near` run's came from two machines that lost 30%.
The balancer does not act on either case in time. Not built: a leader that hands over once its own backlog is half a second old, and a loop of its own for a node's second leader.

**Four times the peak on 120 machines was not run.** Each machine would have the load that these 30 do not carry steadily.

## Not timed then

Most of these [were run later](release-on-machines.md), and [Performance](../../docs/performance.md) has the release's figures.

On one quiet machine, 30 nodes at `--scale 1` ran `near` in three alternate runs of 69739fe7 and 5b37a042. The p99s were 292\*, 230 and 250 ms against 254\*, 218 and 750\*, where \* marks a run that the host disturbed.
A node took 0.70 to 0.76 cores against 0.61 to 0.69, where the aim is half.

At 1,000 vats a node, 77f884f7's `far` p99s were 708\*, 772 and 760 ms, against 11,526\*, 1,127 and 1,108. In an earlier series, 22cb606f had 815, 899 and 900, against 1,137, 16,404\* and 926.
f7974b68's `near` had medians of 306, 417\* and 301\*, and p99s of 370, 553\* and 386\*. 22cb606f had medians of 267 to 276, and p99s of 329 to 451. So `near` has not gained, and head starts may have cost it 30 ms.

These have no figure from a quiet machine, or only single runs.

| Area | What |
|---|---|
| The main job | Stored causes, head starts, loops for followers, the notes of fences and the let-off, each by itself. The let-off gives a vat with a backlog less of a busy loop, and may lengthen the tails above. |
| Faults | `bench fault` in the safe configuration, and six replicas against three |
| Neighbours | The crowds, the hogs and the soak on the last code |
| Size | A large move since it went back to one page a seal, cached reads at 4 GB, the tools among millions of vats, and ten million vats |
| Others | The archive at its default rate of cuts, and the time that `caller()` costs when it is unused |

## A changed test

`RollingUpgradeIT` now turns the balancer off. On overloaded cores it had moved both kernels to one node, and no packet then crossed between the releases. An independent reading, by a model, found the test as strict.
