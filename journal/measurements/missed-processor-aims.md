# The aims for processor time, all three missed

**Problem.** The whole peak did not fit on [30 two-core machines](thirty-machines.md), where turns were 42% of a node's samples. An [earlier search](what-rows-still-cost.md) of the kernel and the runtime had found no large gain.
This one found none either. Small changes took 5 to 7% off the kernel and its store in the simulator. **On real nodes, no gain in a call's whole cost is shown.**

## The figures

[Another page](earlier-figures.md#chains-at-the-peak) has later ones, beside the third release: 83 to 88 µs, 0.43 to 0.45 cores, and 0.8 and 0.55 times Pekko. These came first.

On a quiet 32-core virtual machine, with every answer right. Both chain commands had `--load peak --seconds 20`, two processors for each JVM, and async-profiler on a quarter of the nodes.
The dense runs took turns, and the others are single runs. 99e7f16d has the changes below, and also [those to the loop](../design/relieving-the-loop.md).

| | Aim | 7c2ede78 | 99e7f16d |
|---|---|---|---|
| **Dense:** `bench chain --nodes 15 --scale 20 --vats-per-node 1000`, µs a call | 60 | 87.7, 84.9, 81.6 | **82.6, 87.5, 85.1** |
| Of that, the kernel and the runtime, without the leader's layer | | 44.9, 44.1, 41.8 | 37.5, 43.2, 40.3 |
| Its commits for each 1,000 calls | | 11, 14, 15 | 18, 16, 16 |
| Its p99, ms | 540 | 631, 604, 588 | **620, 642, 602** |
| **Wide:** `bench chain --nodes 30 --shape near`, cores a node | 0.33 | | **0.44** |
| Its p99, ms | 130 | | **134** |
| **Calls:** `bench calls` on four cores, thousands a second | 1.5 times Pekko | | **195** |
| With three replicas | Pekko | | **151** |

Pekko with no disk made 217 to 222 thousand a second meanwhile, on four other cores. The third release took 133 to 137 µs and 0.55 cores in other series.

What the kernel saved went to more commits and packets, and to followers. A loop with more slack [stretches its batches](../design/stretched-batches.md) less, which may be the reason.
An earlier build took 0.40 cores in the wide run, with a p99 of 120 ms. That was another series, with no profiler.

## The profile

Percent of the nodes' processor time in 99e7f16d. Dense is the mean of its three runs. Calls is one run of a slightly earlier build, on a busy machine.

| | Dense | Wide | Calls |
|---|---|---|---|
| **Rows:** encoding them at a seal | 3.6 | 1.4 | 5.0 |
| The leader's layer and batch | 5.1 | 1.7 | 6.0 |
| Followers' applying | 6.5 | 0.5 | |
| Checkpoints and compaction | 3.8 | 0 | 0.4 |
| Reading rows that are not cached | 2.0 | 0.1 | 0 |
| Searching the caches | 6.9 | 1.4 | 8.3 |
| **Turns:** loading and saving fields | 6.6 | 2.2 | 7.8 |
| The program's methods, with their messages and tables' values | 5.0 | 1.9 | 7.3 |
| The rest of the runtime | 4.6 | 2.0 | 8.4 |
| The kernel's guards | 1.9 | 0.6 | 4.0 |
| Effects | 4.3 | 1.6 | 5.8 |
| Scheduling, timers and local frames | 6.5 | 2.1 | 8.4 |
| **Links:** frames in and out | 6.0 | 5.2 | 8.5 |
| **Commits:** writing and syncing logs | 11.3 | 33.3 | 14.9 |
| Sockets, TLS, Raft and the rest of the loop | 20.6 | 39.5 | 9.8 |
| Compilers, the collector and all else | 5.4 | 6.3 | 5.4 |

**Rows no longer take a third.** Writing them takes 19% of the dense run, and 28% with reads and searches. Only with objects' fields is it 35%, and a log of inputs would not spare those.

## Where the kernel waits

A profiler's names for inlined code proved misleading. So the simulated peak was also sampled by address, and each sample was laid beside its machine code. Over half followed a load from the heap or from a class's data.
Only 1.4% followed a memory fence. The sampled code alone covers 550 kB, and a core's own cache has 1 MB.

The worst two instructions read a table's bucket and its slot, with 3.4% each, and no other had over 1%. So one miss fewer for each call is worth about 0.3%, and 15% would take fifty.

## What was kept

The simulator ran old and new [in step](what-rows-still-cost.md#method), on a busy machine. Four copies of one build agreed within 2%. Together the changes took the kernels and their stores from 40.6 and 38.5 µs a call to 37.8 and 36.4,
with 2.4 kB less garbage. Each is too small to time alone, so these are its own part of the profile, and some of a miss that goes there may come back elsewhere.

| Change | µs a call |
|---|---|
| A row that is only written pushes no other out of the recent rows, which have twice the room. Reads fell from 1.09 to 0.85 a call. | 0.6 |
| Steps and alarms that are made together have neighbouring buckets, and a table of mail gives up the buckets that it does not need | 0.4 |
| A thread's meter is found in an array | 0.35 |
| A vat's calls and time are counted in its lane | 0.2 to 0.3 |
| A turn's values are read and written without passing functions | 0.3 |
| The near alarms are a heap in one array, and not a tree | 0.2 |
| A turn's references are told apart only in a second check, if there may be too many | 0 to 0.3 |
| A turn's rarely used objects are made when they are needed | 0.1 |
| A line of timers reads two rows for one that fires, and not nine | None at the peak; up to 0.8 with 20 vats a node |

## What failed

| Idea | Result |
|---|---|
| Passing the rest of a chain on as bytes (`85dc80cc`) | 0.2 µs, where I expected 0.6. That does not pay for a second form of a chain. |
| New rows take only spare room among the recent ones, from the start | The array then never grew for them, and `PeakCostTest` counted more reads. |
| No unrolling of loops, for smaller code | 38.2 µs against 37.8 |
| No 512-bit vectors, and another prefetch for allocation | 38.5 against 37.8 |
| No rows for alarms that are due within 1.5 s, in a hack that could not recover | 0.3 fewer writes, and 34.0 and 35.9 µs against 34.2 and 35.6 |

## The steps that are left

**Some still promise 5% or more**, so this work is not finished. Each of those costs another aim, or needs a new design. Figures with no trial beside them are estimates.

| Step | Promises, of a dense call | Why not yet |
|---|---|---|
| Write no entry for a fence. Keep a batch's fences in one note, until its frames have passed. | At most 4 to 5%. A hack with no note wrote 5.4 rows in place of 6.4, and took 7% off the kernel, its store and checkpoints. | It was [built later](../design/fence-notes.md), and saved about 2%. |
| A collector with cheaper barriers | 2 to 5%. The parallel one took 32.8 and 34.7 µs against 34.2 and 35.6, and saved 7% in an earlier trial. | On real nodes it [gave that back in pauses](../design/relieving-the-loop.md), and a full collection could cost a node its leads. |
| Followers apply nothing, and take the leader's checkpoints | About 9% | A takeover would take [0.6 to 1.5 s](what-rows-still-cost.md#what-was-weighed-and-not-built). |
| A log of inputs, which includes that | Up to 15% | The same, and it needs exact replay across releases. |
| Fields saved by position, with a codec generated for each class | 3 to 5% | It is a new format, and the codec's logic twice. |
| Fewer commits | 4% for 25 ms a chain, as [measured](../design/stretched-batches.md#the-rule), and more for more. Wide: [a tenth](../design/ticks.md) for 27 ms. | The p99s already miss. |
| UDP with our own encryption | About 6%, and more of the wide run | It would replace TCP and TLS. |
| Our own path from a batch to TLS | About 2% | Too little for its code |
| A vat points at its objects' slots and its counters | About 1% | Likewise |

Those that cost no other aim and keep TLS come to 10 to 13%, where the dense run needs 30. The wide run needs a quarter, and three quarters of it are commits and packets, so no work on turns can get it there.
`bench calls` needs 40% less, and no part of it is over 15.
