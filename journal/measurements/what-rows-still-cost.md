# What rows and turns still cost

**Problem.** A call at the dense peak took 91 to 96 µs over all replicas, where the aim is 60. Half of that is the kernel and its store, whose profile was already flat.
This round looked there for one large gain, and **found none. Small ones came to 4%.**

| Percent of three spread nodes at `--scale 20 --vats-per-node 1000`, on a busy machine | |
|---|---|
| Turns, with their effects and reads | 42 |
| Flushing rows, of which the leader's own layer is half | 10.5 |
| Followers' applying | 7.5 |
| Checkpoints and compaction | 4.3 |
| Frames, in and out | 4.6 |
| The collector | 2 |

So rows, followers and checkpoints take 22%. A log of inputs was to be tried if they took a third, and was not built. It would need exact replay across releases, and would still checkpoint.

## Method

Single runs on a shared machine differ by a fifth, and twice showed gains of 10 to 28% that were not there. Two ways were steadier:

- **In step.** Four JVMs ran `SimulatedPeak`, waited for each other after each simulated second, and changed cores four times a second. The figure is the processor time of the kernels and their stores, good to about 3%.
- **Side by side.** Four builds each ran six spread nodes at the peak's density, all at once on 32 cores, with a profiler on every node. Of three runs, the first was overloaded by its host, and is left out.
  The other two were disturbed too, so only their processor times and counts are used.

## What was kept

| Side by side, for a call | Before | After |
|---|---|---|
| Cores a node | 0.903, 0.871 | 0.868, 0.838 |
| Bytes sent | 843, 986 | 747, 821 |
| Followers' applying, µs | 5.6, 5.6 | 4.9, 5.1 |
| The leader's layer | 5.7, 5.7 | 5.4, 4.8 |
| Checkpoints | 5.5, 3.9 | 3.2, 4.2 |
| Reads | 4.4, 4.6 | 4.1, 4.2 |

That build still fetched rows ahead in a flush and encoded frames early, which gained nothing and have gone. Each change by itself is near the noise, so these are counts, or its own part of a profile:

| Change | Gain |
|---|---|
| The log has a key as the bits in which it differs from the last. A note of saved sizes has only the counters that most turns change. | Keys were 27% of the log, and notes 12%. Together, 11% fewer bytes are sent, and checkpoints are rarer. |
| A new `Cell` for each write, and all of a row's cache lines fetched ahead | About 0.5 µs on followers. Storing a reference in an old object costs G1 a fence. |
| A deletion searches the ordered keys only if its key is among them | About 0.4 µs on the leader |
| Recent rows of tables lie in one array | 0.07 fewer reads a call, and nothing for the collector to copy |
| A checkpoint sorts by the bits that vary, not the bytes | A tenth of its time |
| A checkpoint's pages are not read back | 0.9 to 2% of a `once` |
| Listing a session's labels no longer puts its keys in order | 2% of a `once`, while a kernel has few sessions |
| Five buckets for a cached row, not two | Not measured alone |

## What failed

| Idea | Result |
|---|---|
| Fetching ahead all that the next turns and a flush will read (`7f187d9e`) | A read from memory took 200 ns alone and 12 among others, so I expected a tenth. In step it gave 1 to 6%. On real nodes the kernel and its store took 64.9 and 61.7 µs with it, 64.0 and 63.2 with the older `Lookahead`, and 63.4 and 61.5 with no look at mail. So **`Lookahead` was deleted**. `bench calls --kernels 1` took 31.8 µs with it and 32.2 without. |
| No fetching ahead in the layers either | Followers took 4.7 µs in step, not 2.8. Those loops are a few instructions each, and stay. |
| Encoding a frame as it is sent (`fe6be839`) | The seal lost 1 µs, and the turns gained it. |
| The JVM's usual inlining | 47.2 µs against 47.0, with four times the compiling |
| No concurrent refinement; other ways to prefetch for allocation | No gain |
| Less garbage | Adding 10 kB to each call cost 3.6 µs. The kernel and its turns make 11 kB, in over a hundred places. |
| The parallel collector | 43.5 µs against 47.0, for want of G1's barriers. Not chosen: a full collection could cost a node its leads. |
| Followers that apply 2 MiB at a time, not 64 KiB | Replaying a recorded log, 220 to 290 ns a write against 280 to 330 |

## What was weighed, and not built

| Design | Estimate |
|---|---|
| Followers store the log, and apply only net changes that the leader sends now and then | In a recorded log, 44% of the writes are left after a second, 28% after five and 24% after ten. Most of those are promises that wait for minutes, and fences. After the leader's work and the added bytes that gains 3 to 4%, and five seconds would add 80 ms to a takeover. |
| Followers apply nothing, and take the leader's checkpoints | About 10%, but a takeover would replay up to 40 s of log, in 0.6 to 1.5 s. The aim for a killed leader is 0.3 s. |
| Only one follower applies | About 5%. The other may have the longer log, and must then lead, with that delay. |
| The log names a row by its place in the leader's layer | About 5%. All replicas would have to checkpoint at the same entries, and none could stand in for a busy one. |
| Followers apply on another thread | Takes about a tenth off the loop, and nothing off the machine. |
| One wait queue for each object; fewer searches | As in [the rows of a call](../design/rows-of-a-call.md): the queues are off the path, and the repeated searches are cheap. |
| A `once` with no step that waits for its result | About 6% of a `once`. That step also decides who has seen a failure. |

Rows that die between two checkpoints already reach neither those nor RocksDB.

## Aims that are still missed

A call still takes 6.3 writes and 39 searches. `bench calls` did not change. With eight at once, on four cores each, it made 69,000 to 97,000 calls a second before and 62,000 to 98,000 after,
and with three replicas 58,000 to 74,000 and 65,000 to 72,000. With one replica, syncs and their threads take 18% of it.
A `once` took 38 µs before and after, without the two changes above that are its own. Its cost still rises with the keys, since each checkpoint packs their pages again.

In one run each on four busy cores, `overload surge` found a capacity of 72,000 before the surge and 101,000 after. The first release found 56,000 and 113,000.
