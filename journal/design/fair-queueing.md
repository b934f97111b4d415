# One discipline for the processor

**The problem.** [The first fair queue](flow-control.md) was deficit round robin with new flows first. That rule cannot tell a bystander from a hundred vats that wake
together, so it had grown rules about who woke whom and about 32 light slices in a row. `hog burst` then passed or took 667 ms by chance, and a test's bound had been
loosened from 4 frames to 122.

## The rule

Each flow is charged what it uses, and the one whose charges would be lowest after its next slice goes first. That slice is taken to be as large as the flow's largest
lately.

This is weighted fair queueing, with a guess in place of a packet's length. Ordering by the charges alone would not do: a vat of `burst` uses 4 ms a second, and so does a
bystander. Only the size of their pieces differs. The same guess says which flows are heavy, so wakers, the count of light slices and the three lists have gone.

| Wrong guess | What happened | Now |
|---|---|---|
| The guess can fade with time. | After four calm seconds the vats of `burst` looked light, and filled twelve commits of 4 MiB: 94 ms over the usual p99. | It halves only in a second in which the flow has run. |
| A slice can cost nothing. | A vat that changed only rows that were already changed ran 7,000 turns in a row. | A slice costs at least a sixteenth of a quantum. The bound of 4 frames then held. |
| A seal is intake. | A step lasts twice as long as the intake before it, so steps and seals lengthened each other. The median call in `promises` was 112 ms. | It is not: 101 to 104 ms. Steps that were always brief gave the same. |
| When a link has too many runs, all flows can share one queue. | Flows now alternate more finely, and reach that limit. A bystander in `promises` waited behind 5 MB: 565 ms over. | Past 512 runs the heavy flows share a queue of their own: 104 ms. |

A link's queues take turns by the same rule. Whether a flow gets a queue there still depends on its being 16 KiB ahead of an equal share, since a queue for every flow
would mean a bundle for every frame. FQ-CoDel's test, a backlog of its own, was not tried.

Light flows have [since](light-among-many.md) been given an average in place of the largest slice, and a little for free.

**What it cannot do.** Vats that have always been light and then burst together are a surprise once, and a bystander may wait behind all of them.

## Measured

Bystanders' p99 over the usual, in ms, with this and [large values in parts](large-values.md). "Before" is from machines of their own. The other columns are from eight cores of a
machine whose load average was 90 to 350, and whose disk was shared. The usual p99 there was 92 to 106 ms.

| Hog | Before | Two runs | With its data in memory | What is left |
|---|---|---|---|---|
| `compute` | 20, 23 | 50, 28 | | |
| `bulk` | 34, 35 | 26, 19 | | |
| `rows` | 30, 39 | 38, 49 | | |
| `ring` | 35, 38 | 42, 39 | | |
| `hot` | 44, **62** | 32, 34 | | |
| `burst` | **475**, **667** | 27, 37 | | |
| `turns` | **590**, **641** | 107, **2,850** | 115 | Its largest turns take 60 to 100 ms. In the second run the whole machine waited for its disk, and a third gave 106. |
| `promises` | **211**, **245** | **92**, **106** | **104** | Turns of 10 to 25 ms and collections of 15 to 50, in each of three passes. With ZGC it was 78. |
| `deaf` | **400**, **1,086** | **74**, **86** | **66** | The loops wait for a processor when 64 clients wake. |
| `large` | **446**, **752** | **174**, **441** | **54** | Syncs of 20 to 60 ms, beside checkpoints. |
| `crowd` | **132**, **456** | **130**, **510** | | The benchmark's 200 clients start on the nodes' cores. With them at the lowest priority it was 22. |

Beside the first release, a held flood of 2 GiB filled at 88 MB/s against 86, and drained at 100 against 63. One of 1 GiB filled at 92 against 96, and drained at 106 against 76. Before
a portion's seal counted toward the rest after it, three such pairs filled 7 to 11% slower than the first release.
