# What grows in the soak

**Problem.** `bench overload soak` runs nine nodes for an hour under faults. It fails if the median of their tables, heaps or disks grows by over 10% from the second quarter to the last.
In the third release the disk grew by 9.8%, and the heap by 5.4%. Nobody knew whether either was a leak.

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

**It is the logs, and they do not leak.** Their means for each five minutes were 320, 747, 701, 615, 562, 605, 630, 671, 504, 601, 676 and 741 MiB. Their peak, 887 MiB, was in the first quarter.
Each replica wrote 190 to 440 MiB in the hour, and the largest log of each quarter was 64, 59, 64 and 64 MiB.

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
