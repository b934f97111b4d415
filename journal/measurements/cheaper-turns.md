# What a call does, and what could go

**Problem.** A dense call takes about 90 µs, and should take 60. Its [profile](turns-at-six.md) is flat, so this attempt counted what a call does, and looked for whole steps to remove.
**It missed.** [One step went](../design/fence-notes.md), and some waits for memory now overlap. Together they take about 5% off the kernels and their stores, or 3% off a node.

## Method

Each build runs `SimulatedPeak` in a class loader of its own, with three spread replicas, 1,000 vats a node and syncs of 5 ms. One thread takes 100 simulated milliseconds of each in turn.
So all meet the same noise. A busy machine moved one build between 22 and 33 µs from round to round, while the ratio of two builds moved by one or two points. The simulator has no sockets, TLS or syncs.
The machine had no counters of instructions. Real nodes were profiled, but no gain was timed on them.

## The counts

| For a call of the peak's mix | Now | The least, by estimate | What the rest is |
|---|---|---|---|
| Turns | 1.78 | 1.78 | |
| Frames between kernels, of which there are three | 1.06 | 0.97 | A weight goes home after each hand-over. |
| Frames within a kernel | 0.93 | 0.49 | A promise that waits has a watch, a resolution, a close and a count. |
| Rows written, on each of three replicas | 5.6 | 3.2 | The least is states 1.4, steps 1.4 and programs' rows 0.4. Alarms are 0.65, entries 0.48, places and exports 0.41, links and lingering 0.36, and sizes 0.2. |
| Rows read from the store | 0.83 | 0.3 | Six rows of each promise that has waited, and 0.2 that ask for a row which is absent |
| Searches of a table's cache | 39 | About 10 | The others repeat one of the same turn. |
| Garbage, kB | 16.5 | | The kernel makes 11. Only the benchmark's own hashing has over 4% of that. |

So the protocol is within a tenth of its least frames, and no kind of row that could go is over an eighth of the writes. An eighth of the writes is worth 2% of a node.

## What stands in the way

| Measurement | What it shows |
|---|---|
| One build's kernels took 22 to 35 µs a call in the simulator, as the machine's other load changed. Three real nodes took 50 to 60. | The same instructions cost up to 2.5 times as much, by the state of the caches and of the core. |
| With 20 vats a node and no waiting promises, they still took 18 to 28 µs. A first look at any of 3,000 entries was still among the hottest lines. | Little survives in a core's 1 MB. Sixty calls' garbage fills it, and a busy machine's shared cache gives little. |
| Sleeping for 0.9 ms after each simulated one made the kernels 19 to 21% slower, in three rounds. | A loop that wakes often runs cold. Longer naps [lengthen chains](../design/relieving-the-loop.md#on-one-quiet-machine). |
| On real nodes the kernel is 55% of the time, followers 5% and checkpoints 4%. | To reach 60 µs by these alone, they would have to halve. |

Halving them needs a turn that allocates next to nothing and finds its vat's state, counters and entries in one place. That means resident, typed objects in place of rows that are decoded for each turn, and so another runtime.
`bench calls` is the same: 65% is the kernel, and it needs over a third less in all.

## What was kept

| Change | The kernels' time |
|---|---|
| [Notes of fences](../design/fence-notes.md) | 0.5 to 2.6% less, and 2.4 to 4.4% with followers and checkpoints |
| A turn fetches its state and its vat's counters side by side. It starts to fetch the entry of a row's first reference as it reads that row, and all of a set of recent rows at once. | 1.4, 1.9 and 6.4% less, in three rounds |

## What failed

| Idea | Result |
|---|---|
| Numbers encoded and decoded a word at a time, with no loop | Seals took 3 to 7% longer. Most numbers have one byte. |
| New lists and buckets for each batch, so that storing in them needs no fence from the collector | From 2% less to 1% more, in six rounds |
| Fetching a state or a step as its mail is posted, beside its vat | The wait moved from the turns to the packets: 0 to 0.7% more. |
| With that, fetching ahead for a packet's targets, a seal's frames and its rows | 0.5 to 1.9% less, for three more loops. Not kept. |
| Huge pages for what was touched before [the advice](../design/jvm-defaults.md#the-pause-in-which-the-heap-grew). That is 120 MiB of old heap and the first 5 MiB of code. | One of three real nodes had them collapsed in mid-run. Its kernel's time over the others' mean was 1.14 to 1.18 before, and 1.16 to 1.20 after. |
| Looking for costs that only large clusters have | With 15 simulated nodes and five calls a batch, links' own work was about a tenth of the kernels' time. |

## What was weighed

These are estimates, from each one's part of a profile.

| Idea | Of a node | Why not |
|---|---|---|
| Notes for objects' states, as for fences | 2.7% | Exports and diagnosis read states from the rows, and would give old ones if they missed a note. |
| Notes for steps and alarms that live under a second | 2% | The same, for more readers. |
| Followers that stay a second behind, and skip what has died | 2 to 3% | It needs a second pass, and adds to each takeover. |
| Mail that becomes a row only at a seal | Under 1% | Moves read inboxes in the middle of a batch. |
| Open addressing in a table's cache | None | A value usually lies beside its slot, so a search waits twice either way. |

## A bug on the way

A vat's counters are deleted when they are all zero. If its rows were an estimate, that could be while rows outside the sample were left, as when an ended vat's topics still have readers.
Deleting those then made a negative counter, which stayed. Seed 67200246 of the random runs found it, in the build of that hour. A count of rows now never falls below zero, and `EstimatedRowsTest` holds that.
