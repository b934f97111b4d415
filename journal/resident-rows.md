# Keeping live rows in memory

**Problem.** At the whole peak on 30 machines a kernel has 100,000 waiting promises, with eight rows each, and replaces them every two
minutes. Each row was written to RocksDB on three replicas, compacted, read back on the leader's loop, and deleted. Of 128 µs for a call,
28 were those reads and 18 were checkpoints. Objects' fields were 40% of the log.

Figures are from `bench chain --load peak --scale 20 --vats-per-node 1000` on three local nodes with three replicas and 2 GiB heaps, on six cores
of a busy virtual machine. Profiles were taken with async-profiler, and shares are given as µs for a call.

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

**A quicker loop commits more often**, and each commit costs about 300 µs over its replicas. So the total hid half of the gain, until
sealing was paced by the load.

- **Everything is a cache miss.** One packed hash table replaced the overlay's lists and maps, and I expected it to be nearly free. Its two
  dependent misses for each of 36 writes cost more than the lists had. Writes now go in groups of 64, whose misses overlap.
- **A binary search of the pages took 5 µs**, for sixteen misses. Pages' first keys now lie in one array of numbers, and each page has a list of hashes.
- **A patch** keeps the bytes that stay in place, and the common end. It is made below the kernel, against the overlay's copy, so it also shortens
  vats' and counts' rows and knows nothing of their forms. The log shrank by 45%.
- Five of 2,000 random runs then recovered rows that no leader had. A cell handed out its array without a copy when the value happened to fill
  it, and that array was a scratch buffer. Ownership is now a flag.

