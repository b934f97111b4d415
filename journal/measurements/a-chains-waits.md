# What a dense chain waits for

**The question.** [The fixes of 0.7.0](cost-of-the-fixes-in-0.7.md) seemed to have lengthened the tail. And a hop takes 11 to 15 ms, for a program that takes 0.05.

## The method

A trial build stamped every seal, packet, sync, release, checkpoint and traced turn of all nodes on one clock, and matched packets by their last bytes. So each timed chain has a complete timeline, whose parts add up to its time over the limit.
That is 520 ms for `far` and 160 for `near`. The load was on one quiet 32-core virtual machine with one disk:

```sh
./vatline bench chain --load peak --warm-up 30 --seconds 25 --rate 40 --node-option=-XX:ActiveProcessorCount=2 \
  --nodes 15 --scale 20 --vats-per-node 1000 --node-option=-Xmx3g --spread --run-ahead --keyed --explain
```

Each run has 1,000 chains, of which 97% or more could be followed. In four of the first six runs, a thread also sampled the loop's stack.

## No fix is to blame

| p50 and p99, ms | 0.6.0 | 2e2346e94 |
|---|---|---|
| `far` | 652, 720; 685, 800 | 666, 821; 695, 804 |
| `near` | 314, 571 | 294, 616 |

The slowest chains of both builds waited for the same two things, [slow syncs](#slow-syncs) and [a kernel that was behind](../design/short-backlogs.md). Both come a few times in a run, by chance.
Of the suspects, only one shows: an answer now takes 3 to 4 ms from its commit to its client, where it took 1, since it waits for its leader's disk. Shorter head starts took 36 ms off `near`'s packets.

## The timeline

These are milliseconds for a whole chain, at 2e2346e94. "Typical" is the mean of the middle half, and "slowest" that of the slowest 3%. `far` has ten hops between regions. `near` has two, and about seven between neighbours.

| Step | `far`, typical, two runs | Slowest | `near`, typical | Slowest |
|---|---|---|---|---|
| From the scheduled start until the session takes the request, with the confirming of the time | 6, 7 | 6, 13 | 7 | 6 |
| **Each hop:** from its turn until the next seal | **45, 56** | 54, 70 | **61** | 63 |
| Its packet misses that seal, for a peer's gap | 3, 1 | 1, 4 | 0 | 11 |
| The seal, until the batch is proposed | 10, 13 | 13, 14 | 14 | 19 |
| *Between regions:* the leader's sync, until it sends the release | 17, 20 | **39, 46** | 4 | 6 |
| The release's way to the follower, less 40 ms | 15, 18 | 21, 22 | 3 | 4 |
| What is left of the follower's sync | 10, 11 | **47, 38** | 2 | 3 |
| Its neighbours' notices, which wait for their syncs | 6, 9 | **44**, 13 | 1 | 9 |
| From the follower to the receiving kernel | 10, 12 | 14, 13 | 2 | 4 |
| *Within a region:* from the seal to the receiving kernel | | | 9 | 12 |
| From the packet's arrival until the turn | 5, 7 | 10, 10 | 10 | **271** |
| **The answer:** until its session's next seal | 6, 7 | 7, 11 | 6 | 6 |
| Until that is final, less 80 ms | 9, 11 | 10, 13 | 10 | 17 |
| Until the client has it | 3, 4 | 5, 11 | 4 | 7 |
| All | 146, 175 | | 134 | |

A node paused about every 11 s, for 20 ms and at most 32. Few of the slowest chains met a pause. No kernel waited for room in its log.

## Slow syncs

A usual sync took 0.8 ms, one in a thousand 28 to 40, and the worst 90. A `far` chain waits for twenty, and for those of its neighbours' followers too.

On three nodes, the syncs of **all** logs stalled together for 13 to 33 ms, and did so within a tenth of a second **after** a checkpoint had ended. That is when the log is trimmed. A checkpoint frees up to 120 MiB, two segments were kept for reuse, and
the rest were deleted. The disk was mounted with `discard`, as many virtual machines' are. I had expected the checkpoint's own writes, but those seldom showed.

A busy log now keeps as many segments as pass between two checkpoints. They were in use a moment before, and new segments take them first, so the disk's peak is the same.
A log that goes quiet gives them up, as before. Once under an eighth of the disk is free, they take about a quarter of that at most. Each use of a file has its own salt, so its old frames are never read.

| Three nodes, one run each, on a disk that others also used | Checkpoints | Those that a sync of over 12 ms followed within 150 ms |
|---|---|---|
| Two spare segments | 21 | 18 |
| Eight, which is the most that the rule gives | 12 | 1 |

Fifteen dense nodes then ran with two spares and with eight, [in turn](../design/short-backlogs.md#measured). The second build also had that page's rule, which touches no disk. Each run had 25 to 36 checkpoints.

| Three runs each | Syncs of over 12 ms | One sync in a thousand, ms | The worst |
|---|---|---|---|
| Two | 1,395, 647, 1,195 | 42, 24, 41 | 76, 36, 81 |
| Eight | 773, 163, 232 | 25, 15, 16 | 40, 39, 38 |

**Most of the slow syncs that are left also follow a checkpoint,** but within 40 ms, and so not by the log's tick. RocksDB's compaction, or its deleting of tables, is the likely cause. That was not traced.

| Option | Verdict |
|---|---|
| Delete one segment at a time, or cut each down in steps | Not built. The blocks would still be given back and taken again, and each new segment be filled with zeros. |
| Always keep eight | A log with few rows has a checkpoint every 40 MiB, and would keep 128 MiB for good after a follower's absence. |
| **Keep what one checkpoint frees** | Chosen. `LogGrowthTest` holds that a busy log deletes nothing. |

## What stands in the way

The aims for p99 are 650 ms for `far` and 320 for `near`. **Both are missed,** and `far`'s median is already past its aim.

A packet that arrives does leave with the next seal: on a quiet host, peers' gaps cost a typical chain 0 to 3 ms. The largest wait is half a batch at each hop, and [shorter batches](missed-safe-aims.md#where-a-dense-near-chains-time-goes) cost processor time.
Chains are half of all calls, so a seal for chains alone would be needed as often as any other. These were weighed by the timeline, and not built.

| Idea | The most that it could gain |
|---|---|
| Write early packets before the seal encodes its rows | About 8 ms of `near`, for a seal in two parts |
| A follower passes packets on before it has synced, as early ones | About 25 ms of `far`. A lost leader would then make other regions start over too. |
| All kernels seal at the same moments | Nothing. A hop between neighbours would take a whole batch, where it takes half of one and 2.5 ms. |
