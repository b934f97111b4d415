# Keeping live rows in memory

**Problem.** At the whole peak on 30 machines a kernel has 100,000 waiting promises, with eight rows each, and replaces them every two
minutes. Each row was written to RocksDB on three replicas, compacted, read back on the leader's loop, and deleted. Of 128 µs for a call,
28 were those reads and 18 were checkpoints. Objects' fields were 40% of the log.

Figures are from `bench chain --load peak --scale 20 --vats-per-node 1000` on three local nodes with three replicas and 2 GiB heaps, on six cores
of a busy virtual machine. Profiles were taken with async-profiler, and shares are given as µs for a call.

[Packed pages](packed-pages.md) have since replaced the runs and the slabs of pages that are described here.

## Where a waiting promise lives

| Option | Why not |
|---|---|
| Larger caches of decoded rows | Ends the reads but not the checkpoints. A decoded row is three to five objects that every collection copies, and a new leader starts cold. |
| Checkpoints so far apart that births and deaths cancel | A kernel logs 5 MB a second. To cancel three promises in four, a restart would replay eight minutes, or 2.4 GB. |
| One hash table that is changed in place | A checkpoint must copy it on the loop, a deposed leader must read it again, and alarms need order. |
| Files of our own beside RocksDB | Snapshots, scrubbing, damage and full disks would all need a second path. |
| **Sorted, packed pages that each checkpoint rebuilds, stored as a few large rows** | Chosen. |

Only the last was built. The pages never change, so a backup's view and a rollback need no new code. They are stored as batches in the log's own
format, in one write with the checkpoint's mark, so every disk fault takes the path that it took before. A checkpoint writes only the changes,
and all rows again when the runs are twice the live rows. Old data has no runs, and opens as it is.

Memory is bounded by spilling the largest spaces whole. That needs no record of each row's use, and a backlog or a large table is the largest space.
A replica that is restarted with too small a heap spills as it opens.

## Three steps

| µs for a call | Before | Resident rows | Patches and prefetching |
|---|---|---|---|
| Reads of the store | 28.1 | 6.8 | 3.8 |
| Checkpoints and compaction | 17.7 | 6.3 | 7.9 |
| Writes on the leader and both followers | 5.6 | 15.3 | 11.1 |
| Syncs and sockets | 33.4 | 36.0 | 45.0 |
| All | 128 | 111 | 110 |
| Commits for each call | 0.073 | 0.088 | 0.126 |
| Bytes sent for each call | 1,407 | 1,333 | 835 |

**A quicker loop commits more often**, and each commit costs about 300 µs over its replicas. So the total hides half of the gain. When a busy disk held commits to 0.007
for each call, the same three nodes took 68 µs.

- **Everything is a cache miss.** One packed hash table replaced the overlay's lists and maps, and I expected it to be nearly free. Its two
  dependent misses for each of 36 writes cost more than the lists had. Writes now go in groups of 64, whose misses overlap.
- **A binary search of the pages took 5 µs**, for sixteen misses. Pages' first keys now lie in one array of numbers, and each page has a list of hashes.
- **A patch** keeps the bytes that stay in place, and the common end. It is made below the kernel, against the overlay's copy, so it also shortens
  vats' and counts' rows and knows nothing of their forms. The log shrank by 45%.
- Five of 2,000 random runs then recovered rows that no leader had. A cell handed out its array without a copy when the value happened to fill
  it, and that array was a scratch buffer. Ownership is now a flag.

## The collector

Each checkpoint's new pages were at first arrays of their own, and a young collection copied 79 MB on average. In arrays of a whole region it
copied 32 MB. I expected G1 to free those at once, but dead pages in the old generation still pointed at them, and their allocation started a marking every
six seconds. So these slabs are now used again. That did not shorten the median pause (15 ms before, with huge pages, and after, without): the rest is decoded rows, and the cards that point to them.

These runs had nine nodes 40 ms apart at scale 20, with 2 GiB heaps and two collector threads each, on an otherwise idle machine of 32 cores. They shared one disk, and every p50 was
517 to 525 ms.

| Options | p99 ms | Pauses: median and p90 | Paused ms a second | µs for a call | Resident MiB |
|---|---|---|---|---|---|
| None | 595, 630 | 16 and 24 to 26 | 12, 14 | 116, 122 | 1,380, 1,120 |
| `MaxGCPauseMillis=10` | 664, 563 | 9 and 13 to 16 | 26, 20 | 120, 117 | 1,880, 1,740 |
| That, with huge pages and a fixed, touched heap | 574 | 9 and 13 | 17 | 116 | 2,280 |
| ZGC with a fixed, touched heap | 561 | None | 0 | 126 | 2,260 |

The default stays G1 with no goal for pauses. A goal doubles the time paused, and its gain was within the noise. ZGC cannot use the ahead-of-time cache, and three
idle nodes took twice as long to serve. Huge pages took about 15% off the store's and the runtime's time on three nodes, but an idle node then had 145 to 156 MiB,
against 134 to 138.

## What is left

The profile is flat, and mostly waits for memory. On nine nodes a call still allocates 21 kB. A third of that is the log's bytes, which are copied fourteen times between
the leader's batch and the three files.

- **A spilled row is still read on the loop**, and a space that has spilled once asks RocksDB about every new key from then on.
- **A backlog is still slower.** `bench calls --kernels 1` took 31 µs for a call with 500,000 in flight, and 16 with 4,096, since rows no longer cancel within a batch.
- **Followers that apply their entries 256 KiB at a time** were built, but the one comparison had large batches anyway and showed nothing (6.1 and 6.3 µs). It was not kept.
- **A restart is slower**, since resident rows are read first. Side by side on a very busy machine, `bench sizes --only restart` first answered after 5.5 and 5.9 s,
  against 4.6 and 5.4, and at five times the size after 4.9 s, against 3.0.
- One record for a promise and its continuation was not built. It would save about one of a call's twelve writes.
- The kernel still caches decoded rows and programs' recent rows, and sweeps of RocksDB are still cached. The last two now matter only after a spill.
