# What grows in the soak

**Problem.** `bench overload soak` runs nine nodes for an hour under faults. It fails if the median of their tables, heaps or disks grows by over 10% from the second quarter to the last.
In the third release the disk grew by 9.8%, and the heap by 5.4%. Nobody knew whether either was a leak.

**In short.** Two more hours both failed the check of the whole disk, at 14.2% and 11.7%. Nearly all of that is the logs, of which no file outlived 20 minutes. Logs now [keep only what is needed](#the-cure).

**Method.** Beside a run of 7c2ede78, every file's size was recorded each 15 s. Each two minutes, the rows in every kernel's checkpoint were counted by table, and the heap's objects by class.
Memory is the mean of the three nodes that are never killed. The nodes had four cores, which builds and tests shared.

**That run failed: its disk grew by 14.2%.** None of 682,189 outcomes was wrong, through 176 faults, and nothing was left at rest.

## The disk

| All nodes, MiB | Second quarter | Last quarter | Range after the first quarter |
|---|---|---|---|
| Kernels' logs | 596 | 688 | 410 to 791 |
| Checkpoints' tables, which have all the rows | 21.5 | 22.2 | 18.4 to 24.3 |
| The map's logs, which had yet to reach a checkpoint | 0.5 | 1.0 | 0.3 to 1.0 |
| All other files | 2.0 | 2.1 | 1.8 to 2.2 |

**It is the logs, which swing but leave no file behind.** Their means for each five minutes were 320, 747, 701, 615, 562, 605, 630, 671, 504, 601, 676 and 741 MiB. Their peak, 887 MiB, was in the first quarter.
Each replica wrote 190 to 440 MiB in the hour, and the largest log of each quarter was 64, 59, 64 and 64 MiB. The oldest segment in each was 15, 16, 14 and 16 minutes old.

They swing for three reasons:

- A log is trimmed by whole segments of 16 MiB, and at this load a segment lasts two to five minutes. Two more are kept to be used again.
- A follower keeps some log in case it comes to lead, and so does a leader while a follower is behind.
- A replica that a fault has wiped starts again with no log, and takes five to ten minutes to be as long as the others. So the total depends on how long ago the last few disks were lost.

A quarter of an hour holds too few of those swings to average them out. Earlier hours grew by [0%](first-release-figures.md), [14% and 1%](flow-control.md#the-one-hour-soak), and [9.8%](promise-check.md).
So that check can fail with no leak. It could also pass while the rows tripled.

| Option | Why not, or why |
|---|---|
| Raise the limit, or judge logs only by their stated bound | It would catch less. |
| Smaller segments | A busy log would make files more often, for the sake of a test. The wiped disks would still show. Not tried. |
| **Keep the check, and also judge the disk without its logs** | Chosen. That one fails at about 2 MiB of growth, where the other needs 60. |

If only the whole disk fails, look for a replica whose log does not fall back after a checkpoint.

## The rows

**One table did only grow: the audit log.** The soak dismisses its failures, and each dismissal is an entry. That went from 5,900 rows and 0.7 MiB to 14,300 and 1.7 MiB, with nothing to stop it for ten years.
It now has [a bound on its size](audit-log.md#trimming), which this load would take days to reach. All other tables together went from 28,565 rows to 28,779, and stayed at 5.7 MiB.
Among them, each kernel's row of the latest 256 decisions was still filling.

## The memory

| A node | Second quarter | Last quarter | Why |
|---|---|---|---|
| The log's entries in the heap, MiB | 2.8 | 3.5 | They follow the log's length, and had been 3.6 at the end of the first quarter. |
| Byte arrays, MiB | 9.05 | 9.24 | They include the resident rows, and so the audit log. |
| The rest of the live heap, MiB | 9.99 | 10.12 | |
| Outside the heap, MiB | 128 | 144 | See below. |
| Open files | 150 | 151 | |
| Threads | 45 | 45 | |

The soak does not judge memory outside the heap, and that rose by a steady half a MiB each minute. The first guess was compiled code, but that and the classes grew by only 1 MiB in 17 minutes, while `malloc` gave out 10 more.
Counting `malloc`'s blocks by size found 34, and later 45, of 458 KiB. That is the size of the program's jar. Each compaction writes the jar into a new table, and the block that was read from the old one stays in RocksDB's cache until
that is full. So it should end at the cache's 64 MiB, which an hour does not reach. That the blocks are the cache's is inferred from their size.

## A second hour

This was of 2b5e3e76, which has the audit log's bound and [large rows in pieces](rocksdb-memory.md). Neither was expected to change the logs. It had the same seed, 1, and the same four shared cores.

**It failed the same check, and no other.** None of 679,609 outcomes was wrong, through 194 faults, and nothing was left at rest.

| The soak's own figures | Second quarter | Last quarter | Growth |
|---|---|---|---|
| Table entries | 25,166 | 25,224 | 0.2% |
| A node's live heap, MiB | 22.8 | 24.4 | 6.7%, of which over half is the log's entries |
| All disks without their logs, MiB | 24.4 | 25.0 | 2.7% |
| All disks, MiB | 673 | 751 | **11.7%** |

The logs' means for each five minutes were 323, 738, 679, 630, 551, 701, 666, 556, 557, 649, 725 and 699 MiB. The largest log of each quarter was 65, 64, 64 and 64 MiB, and the oldest segment 15, 18, 16 and 19 minutes old.

That curve is much like the first hour's, so the failure is not mere chance, as we had thought. One seed gives the same faults in the same order, and both last quarters had fewer that lose data: 15 against 18, and 15 against 20.
The two earlier hours that were flat both had seed 7. But rebuilt replicas are not the whole cause. They account for most of the first hour's rise and none of the second's:

| Median of the logs in each quarter, MiB | First hour | Second hour |
|---|---|---|
| Six nodes that have faults | 383, 302, 318, 360 | 376, 332, 290, 328 |
| Three that are spared | 264, 296, 302, 330 | 270, 297, 286, 379 |

A spared replica's files went between one and four segments, and more of them were at three or four near the end. A busy log uses a trimmed segment again in place of deleting it, so its files stay at their recent peak for a while.
An hour is only three or four lives of a segment. A run of several hours, or at a higher rate, would show whether the total levels off. None was made.

Memory outside the heap went from 120 to 130 MiB. The blocks that multiplied now had the size of a piece, 132 KiB, so they are RocksDB's.

## The cure

The swings were a fault of the system. Checkpoints come every half minute at this load, yet a log kept a quarter of an hour, since each of its bounds was in bytes and sized for a busy kernel.

| What was kept | Now |
|---|---|
| 32 MiB on every follower, in case a member was away | The leader knows whether one is. It then names its own log's start in the field that tells followers what is needed. |
| A whole segment of 16 MiB | A segment of 1 MiB ends after 30 s. That makes no more files on a busy log, which was the objection to smaller ones. |
| Up to two spare segments | Only a log that fills its segments keeps spares. |
| Cached blocks of deleted tables | RocksDB's `uncache_aggressiveness` drops them. |

While a member is away, a follower now keeps up to 128 MiB, as its leader does. Under a leader of 0.4.0 it keeps nothing for one that has been silent for ten seconds, so a change of leader then may cost a snapshot.
The soak also judges the spared nodes' resident memory, by the same 10%.

The hour then passed at 317409f9, with seed 1: 197 faults, and 683,952 outcomes checked. Disks held 107 MB early and 103 MB late, and at most 501 MB. That was before compaction went by levels.
