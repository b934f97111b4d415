# Where the main job's time goes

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
It has no key, so 80 ms are added to its times here. The processor's limit is the [roofline's](../docs/performance.md#method) 15 µs for a call.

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
