# The cost of a commit

At the target load a node commits about 500 times a second with nothing to batch, so the cost is packets, syncs and
wake-ups. Three choices were built both ways. Commit `ced6cdd` has all of them behind the properties `trial.spare`,
`trial.fixed` and `trial.replay`.

The figures are from `vatline bench log`: three replicas in one process, TLS on loopback, real syncs, four rows of 100
bytes a commit. CPU is that of all three. The 32-core machine was busy with other work, so the variants in each table
ran side by side, and tails are noisy. Runs of ten seconds mostly measured the compiler, and once showed the cheapest
variant as the dearest. The first table is from 80 s after 40 s of warming.

## Both followers at once, or one in batches

| At 500 commits a second | CPU µs a commit | Packets | Syncs | p50 ms | p99 ms |
|---|---|---|---|---|---|
| Both at once | 846 | 3.98 | 2.95 | 0.71 | 4.5 |
| The second every 10 ms | 630 | 2.39 | 2.18 | 0.69 | 4.6 |
| The second every 50 ms | 605 | 2.07 | 2.01 | 0.73 | 5.3 |

Batches of 50 ms won, by 28% of the CPU. Their risk is that a pause in the first follower holds commits for 50 ms. So
the second is sent everything at once when a commit has waited twice as long as usual plus 2 ms, and whichever has
synced more becomes the first. In the simulator, losing the first follower delays a commit by at most 15 ms.

## A fixed wait before each sync, or none

| Load | | Commits a second | CPU µs a commit | Syncs a commit | p50 ms |
|---|---|---|---|---|---|
| 500 a second | No wait | 500 | 846 | 2.95 | 0.71 |
| | 1 ms | 500 | 845 | 2.81 | 1.74 |
| 5,000 a second | No wait | 5,000 | 312 | 1.52 | 0.67 |
| | 1 ms | 5,000 | 177 | 0.36 | 1.61 |
| One at a time | No wait | 1,884 | | | 0.46 |
| | 1 ms | 491 | | | 1.84 |
| 64 in flight | No wait | 42,298 | 56 | 0.10 | 1.32 |
| | 1 ms | 25,592 | 56 | 0.04 | 2.34 |

With no wait, a sync carries what arrived during the one before, which adapts to the disk and the load. The wait saves
CPU only at middling rates, and adds 10 ms to every ten-hop chain. It was removed.

## Followers that apply as they go, or replay at takeover

| 18 s of load, 40 rows a commit | | CPU µs a commit | Failover |
|---|---|---|---|
| 5,000 a second over 1,000 rows | Apply | 376 | 908 ms |
| | Replay | 352 | 1,350 ms |
| 2,000 a second, all new rows (137 MiB) | Apply | 903 | 925 ms |
| | Replay | 779 | 3,223 ms |

Replay saves 6 to 14% of the CPU, and misses the failover target after 18 seconds of history. Such a follower also has
no checkpoint, so it can never trim its log. It was removed.

## The result

Each replica has one write and sync under way at a time, off the kernel's thread, and it carries everything that came
during the previous one. There is no timer, so a lone commit waits for nothing else. The kernel runs ahead by up to 256
batches or 8 MiB.

The follower that a majority does not need gets its entries every 50 ms, or at once if commits stall. A commit among
three replicas therefore costs about two packets and two syncs. Below 100 commits a second both followers get each entry at once, and the
quicker one completes the commit. Followers learn what has committed from the next packet.

A kernel with one replica makes a small write on its own thread, if that has nothing else to do and recent syncs took under a millisecond.
With more replicas it never does, because heartbeats must go on while a disk stalls.

An array of 16 KiB or more in a message, a result or an object's fields is a **blob**: a row of its own, with a count of
the rows that mention it. A kernel therefore logs it once, however often it moves between queues, places and c-lists. Each
link that it crosses logs it once more, in the sender's outbox. Rows of programs' tables hold their values themselves.

A busy log keeps [the segments that a checkpoint frees](../measurements/a-chains-waits.md#slow-syncs), and writes its next ones over them, which halves the time
of a large sync. A file is called `reused.draft` while it gets its new header.
