# Batches that stretch until the loop has slack

**Problem.** A busy kernel committed every 5 ms, however long that took it. On 30 slow two-core machines at half the peak its loop was never idle, and chains were 350 ms over their floor.
On one machine, 15 dense nodes had a p99 of 670 to 1,200 ms, and nobody knew why.

**Dense** is `bench chain --load peak --nodes 15 --scale 20 --vats-per-node 1000`, with 3 GiB and two processors for each JVM, on a 32-core virtual machine. The floor is 440 ms.

## Two wrong guesses

I blamed the collector for the tail, and the tick for the median. Each row is one dense run of `4f34d690` with `--explain`, on a quiet host.

| | µs a call | p50, ms | p99 | Longest pause | The slowest chains: ms to arrive | To commit |
|---|---|---|---|---|---|---|
| As it was, twice | 104, 104 | 547, 550 | 705, 837 | 48, 44 | 443, 354 | 108, 88 |
| A fixed heap, tenuring at once | 101 | 549 | 1,195 | 44 | 1,130 | 80 |
| And a young generation of 128 MiB | 93 | 544 | 656 | 38 | 210 | 91 |
| ZGC | 104 | 549 | 1,003 | Under 3 | 958 | 130 |
| ZGC, with half the tick and half the naps | 135 | 597 | 777 | Under 3 | 283 | 89 |

The slowest chains waited for their turn at one node, whose commits stayed quick. That looks like a backlog. What starts one was not found.
And a shorter tick made chains **slower**. By the last two rows a commit with its 15 packets and its wakings costs about 2.4 ms, which is over two fifths of a call's cost.

## The rule

A busy kernel's batches move apart until its loop is busy for 70% of the time. That is by the wall clock, so waiting for a core counts. A kernel that is behind goes on working until the limit, since what is left at a seal becomes rows.
The limit is the least of 20 ms, a third of its packets' mean round trip, and 0.8 ms for each packet of a batch. Light loads and clusters in one region are as before, or nearly.

Settings took turns every 5 s, in a fixed order, within one dense run of `131c70c2`. Its host was disturbed for the first four of seven rounds, which I tell only from the figures themselves.
Processor time is the whole machine's, with the load's generator. The p99 of the whole run was 1,821 ms, and **no gain in the tail is shown**: in the quiet rounds no setting met a backlog.

| Busy share | Last three rounds: µs a call | p50, ms | First three rounds: p50 |
|---|---|---|---|
| No stretching | 87, 84, 88 | 543, 538, 545 | 929, 1,244, 830 |
| **70%** | **77, 76, 76** | 551, 541, 538 | 764, 735, 961 |
| 70%, with brief steps and early writes | 77, 76, 76 | 542, 541, 539 | 721, 667, 1,446 |
| And with small slices and whole naps | 83, 83, 78 | 541, 547, 544 | 737, 624, 1,196 |
| 80%, with brief steps and early writes | 79, 80, 78 | 532, 536, 529 | 621, 753, 861 |
| 55%, likewise | 72, 73, 76 | 567, 568, 575 | 922, 792, 756 |

So the rule saves 12% at the same median. Here 80% is a little quicker. But on the 30 machines, fixed ticks that left the loop 92, 79, 67 and 56% busy gave medians of 350, 280, 243 and 272 ms over the floor.

Two earlier forms were worse:

- **By each batch's own time** (`88f7fe29`): it lasted 1.75 times as long as the loop had been busy in it. Every hiccup was then multiplied. On a disturbed host its best median was 602 ms, against 550 with no stretching.
- **With no limit by packets** (`00ffac3d`). With two peers a commit costs little. On a crowded machine the loop saved 12%, and the median went from 707 to 771 ms.

## Not kept

| Tried | Result |
|---|---|
| Brief steps: a step stays at 0.5 ms until the kernel has been behind for 20, so that commits wait less for the loop | I expected 10 ms a chain. None shows above. |
| Early writes: sockets are written right after a sync, and not at the end of the round | Likewise |
| Small slices: a follower applies 8 KiB between two polls | No quicker, and with the next about 6% dearer |
| Whole naps: a log's packet wakes a dozing loop, which still leaves the other sockets until the nap ends | By itself, no change on a crowded machine |
| Packets from a node's other loops end no nap (`22b262be`) | With three kernels a node on a crowded machine, 11% fewer wakings and no less time |
| `O_DIRECT` with `O_DSYNC`, or smaller writes of zeros ahead | In a bare loop, a sync's processor time fell by 2 to 13%, which is about 1% of a node |
| A least TCP timeout of 45 ms, since ours of 20 also shortens the wait before a bare acknowledgment | Between two bare sockets, 0.40 of those for each packet in place of 0.56 at 35 packets a second, and no fewer at 125. Each lost packet would cost 25 ms more. |

The first four are in `131c70c2`.

## What is left

Percent of a node's samples. Light is nine nodes at `--scale 1` on a crowded machine, 40 to 60 s into the load. Busy is four of the 30 machines at half the peak, before stretching.

| | Light | Busy | Why it stays |
|---|---|---|---|
| Writing and syncing logs | 15 | 5 | Two syncs a commit are the least. One log for a node would join them only if its peers sealed at the same moment. |
| Hand-offs to the syncing threads | About 7 | About 2 | On the loop, a stalled disk would stop the node's own kernel. |
| Sockets' system calls | 7 | 7 | Only fewer packets help. |
| BoringSSL | 4 | 3 | Likewise |
| Netty's own code | About 6 | About 4 | Our own path from a batch to TLS might save half. |
| Compilers | 17 | 8 | It is warming up. |

A light node commits at once for its neighbours, and [a fixed tick](ticks.md) saves it a tenth for 27 ms a chain. So nothing here lowers its 0.39 cores.

Two larger designs were only estimated. Routing through one peer in each region would make 11 packets a batch in place of 29, but each hop would wait for a second tick, and a tick twice as long gains nearly as much.
One write to each peer for all five kernels of a large node would save 25 to 40% of its writes at the peak, if their ticks were aligned. Having two kernels in place of five saved half of the packets.

**A POST** was profiled again, on a crowded machine. The benchmark's own HTTP client, the JDK's, takes about as much time as the nodes: 392 µs against 376, or 198 against 313 with a key.
Of the nodes' time for one with no key, the kernels and their syncs take under half. So even [the designs that save commits](small-keys.md#costs) could not double its rate, and the aim needs three times.
