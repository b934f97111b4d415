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

A quarter of an hour holds too few of those swings to average them out. Earlier hours grew by [0%](first-release-figures.md), [14% and 1%](../design/flow-control.md#the-one-hour-soak), and [9.8%](promise-check.md).
So that check can fail with no leak. It could also pass while the rows tripled.

| Option | Why not, or why |
|---|---|
| Raise the limit, or judge logs only by their stated bound | It would catch less. |
| Smaller segments | A busy log would make files more often, for the sake of a test. The wiped disks would still show. Not tried. |
| **Keep the check, and also judge the disk without its logs** | Chosen. That one fails at about 2 MiB of growth, where the other needs 60. |

If only the whole disk fails, look for a replica whose log does not fall back after a checkpoint.

## The rows

**One table did only grow: the audit log.** The soak dismisses its failures, and each dismissal is an entry. That went from 5,900 rows and 0.7 MiB to 14,300 and 1.7 MiB, with nothing to stop it for ten years.
It now has [a bound on its size](../design/audit-log.md#trimming), which this load would take days to reach. All other tables together went from 28,565 rows to 28,779, and stayed at 5.7 MiB.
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

This was of 2b5e3e76, which has the audit log's bound and [large rows in pieces](../design/rocksdb-memory.md). Neither was expected to change the logs. It had the same seed, 1, and the same four shared cores.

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

## The hour of 0.6.0

This was of 5aeaba948, with seed 1, on four cores that builds and tests shared. None of 680,329 outcomes was wrong, through 172 faults, and nothing was left at rest. **It failed two checks of growth.**

| The soak's own figures | Second quarter | Last quarter | Growth |
|---|---|---|---|
| Table entries | 25,059 | 25,412 | 1.4% |
| A node's live heap, MB | 24.6 | 27.2 | **10.5%** |
| A node's resident memory, MB | 682 | 685 | 0.4% |
| All disks, MB | 120 | 128 | 6.3% |
| All disks without their logs, MB | 30.4 | 34.8 | **14.7%** |

The heap rose steadily from the fifteenth minute. At the end, 16 MB of one node's heap were byte arrays, and it had 16,000 entries of logs. No other class stood out.

The first guess was the audit log's copies of dismissals, since the word `dismiss` multiplied in the heaps. That was the right log, and the wrong entries.

### What grew

A run of 13 minutes had the same seed and rate, and 146,574 right outcomes through 33 faults. Near its end, the rows in one checkpoint of each kernel were counted by table. Three heaps were dumped three times, and their bytes were counted by owner.

| Rows of all nine kernels, one replica each | Rows | KB |
|---|---|---|
| Audit entries, but for dismissals. Those that were looked at were all ends of vats. | 3,030 | 369 |
| Their copies | 7,120 | 890 |
| Entries of dismissals | 324 | 97 |
| Their copies | 756 | 227 |
| Programs and schemas, which do not change | 10 | 5,140 |
| All the others | 21,321 | 1,221 |

**Nine entries in ten are ends of vats.** [This page](#the-rows) had put them all down to dismissals. Kernels hold 2.3 copies of each entry, and the keepers hold another. The last hour that passed was from before there were [any copies](../design/audit-log.md#second-copies).
0.5.0 made them too, and no hour of it is recorded.

The quarters that the soak compares are half an hour apart, which is about 2.4 times this run's work:

| | Expected from the audit log | Seen in the hour |
|---|---|---|
| A spared node's heap | 1.3 MB of resident rows, and 1.1 MB more at a keeper | 2.6 MB |
| Nine disks | 11 MB of rows. [Earlier](#the-rows), 3 MiB of them took 0.7 MiB of tables, which makes 2.6 MB. | 4.5 MB |

So it accounts for the heap, and for over half of the disk. The rest of the disk was not traced. Each checkpoint adds a table of 60 to 150 KB until a compaction, so that figure swings: its peak was 39.5 MB.
The other rows are mostly promises, whose number the soak found flat. Thirteen minutes cannot show whether any small table grows.

One cache magnifies this. `RecentRows` doubles once it has pushed out a sixty-fourth of its size, and two entries seldom fit in one of its sets. On one node it went from 0.5 to 4 MiB, which is its bound, though no kernel had over 0.5 MB of these rows.

| What | Its bound | Reached at this load |
|---|---|---|
| Copies, for each holder and action | 16 MiB, and then the oldest go | In half a day at the keepers |
| Entries of dismissals, in each kernel | 16 MiB in 90 days, and then that holder is refused | In days or weeks |
| Entries of ends, in each kernel | 1 GiB in 90 days, likewise | Never, since 90 days come to 0.8 GiB, and older entries then go |
| Rows in a replica's heap | Twice its overlay, and then they are only on disk | |

**Nothing was changed, and the hour still fails.** The entries are promised for 90 days, and their copies against the loss of a region. Leaving them out of the soak's figures would weaken its check.
Two things would shrink them, and neither was built: an entry spends 45 of its 122 bytes on the names of its fields, and `RecentRows` could pass over rows that are only written.
