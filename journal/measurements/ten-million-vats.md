# Ten million vats, and more rows than memory

**Question.** Do ten million vats keep every answer right through a kill and a drain? And how far is each of the seven aims for size from being met, against 0.5.0?

## Ten million vats

    vatline bench sizes --only accounts --scale 10 --node-option=-XX:ActiveProcessorCount=2

Nine nodes in one region had three replicas and heaps of 2 GiB. They and the load shared six cores, and at times compilers and tests used those too. It is one run of 37 minutes, made before
the changes under [what was gained](#what-was-gained). So its answers count, and its times are only bounds.

Three clients made 3,000 deposits a second, in accounts drawn by Zipf 0.99. Deposits in one account that overlap go through one reference, so each has one right answer. No vat called another.

| Part | Took | Answers, all right | p50; p99; worst, ms |
|---|---|---|---|
| Opening the accounts | 827 s, at 12,100 a second | 10,000,000 | |
| Calm, after 10 s to warm up | 10 s | 30,001 | 22; 98; 154 |
| A leader is killed, and started 10 s later | Healthy 8 s after its start | 56,445 | 51; 1,012; 1,380 |
| A node is drained, and 1,110,741 vats move | 965 s, at 1,150 a second | 2,896,736 | 75; 753; 7,842 |
| Reading every account | 390 s | 10,000,000 | |

The promise tables were then empty. The largest node had 2.3 GiB resident, and 743 MiB on disk. Leaders changed 19 times in 80 s of the drain, while a test suite had the same cores at a higher priority.
The worst deposit was probably then, but its time was not recorded. The profile of the emptied kernel was the same as among 200,000 vats, so nothing in a move was seen to grow with the kernel.

## The seven aims

These are three alternate runs of 69739fe7 and of this release, on a quiet machine with 32 cores. Each cluster had three nodes, three replicas, heaps of 2 GiB, and ten or eleven cores with its load. Three ran side by side on
one disk. Each release made its own data once, and its nodes were started again for each run. The host kept the new build's runs waiting for 8, 79 and 36 s of processor time, and 0.5.0's for 3, 25 and 9.
One driver served both releases, with the loads of `bench sizes --only cold,retire`. No answer was wrong.

| Measure | Size | 0.5.0 | Now | Aim |
|---|---|---|---|---|
| Cached reads a second | 400 MB | 28,885, 27,486, 25,486 | 33,249, 32,365, 26,074 | |
| | 4 GB | 10,680, 10,011, 8,520 | 26,143, 22,521, 16,201 | |
| Their ratio | | 0.37, 0.36, 0.33 | 0.79, 0.70, 0.62 | 0.8: **missed**. 40 GB was not measured. |
| Cold reads a second | 4 GB | 2,463, 2,450, 2,463 | 18,855, 18,822, 14,958 | Ten times: **missed**, at 6.1 to 7.7 |
| A neighbour's p99 meanwhile, ms | | 15, 15, 14 | 26, 17, 21 | 30: met |
| Vats retired a second, from the 15th to the 25th | 667,000 of 2,000,000 | 80, 80, 80 | 3,620, 3,641, 3,295 | 5,000: **missed** |
| A neighbour's p99 meanwhile, ms | | 8, 42, 8 | 16, 23, 18 | |
| Vats that the balancer moved in 30 s† | 30,000 busy of 90,000 | 728, 728, 759 | 11,687, 13,609, 14,143 | 5,000 a second: **missed** |
| `bench move --size 128 --moves 1`, MiB a second | 128 MiB | 13.8, 11.7, 13.7 | 13.7, 13.5, 13.4 | 100: **missed** |
| Its pause, ms | | 68, 70, 85 | 62, 83, 56 | 100: met |
| `vats --prefix` of one name, s | 2,000,000 | 6.5, 6.5, 6.1 | 2.2, 2.4, 2.5 | 2: **missed** |
| `vats --by cpu --quick`, s | | 3.7, 2.9, 3.3 | 2.1, 2.5, 2.0 | 2: **missed** |
| `inspect`, s | | 3.5, 3.5, 3.4 | 2.1, 2.0, 2.2 | 2: **missed** |
| `cycles`, s | 2,000,000 | 28.9, 29.1, 29.8 | 3.4, 4.5, 4.0 | In proportion to what could be in a cycle: **in part** |
| Rows that the search had read at its last report | | 11.1, 10.5, 12.0 million | 454, 524, 409 | |
| A WebSocket past the cap | 20,000 file handles, 1 GiB | A failed handshake, after about 9,992 | 503, after 8,976 | 503: met |

† On six cores of a busy machine.

## Why each was missed

| Aim | Cause |
|---|---|
| Cached reads | RocksDB's cache of 256 MiB holds over half of the small kernel and a sixteenth of the large one, whose other blocks are read from the system and checked again. That was not profiled, and the fall from run to run is not explained. Forty gigabytes on three replicas did not fit on the disk. |
| Cold reads | The kernel's loop is full, and the disk is not: it gives 32 threads 66,000 to 98,000 reads a second. Ten times 0.5.0's rate is 24,600, which is about the cached rate. A cold call also runs as a scout, and RocksDB takes about 12 µs to say that its row is not cached. |
| Small vats | The source's loop is 84% busy, and its profile is flat. The host's turns are 35% of it, the moves' own work 29%, writing rows 11%, and the network 12%. Only a batch in the directory and in the frames would remove much, and that is a change to the protocol. |
| The balancer | It moves vats in the same way, from a loop that its callers fill already. It also spreads each order over time, and about 20,000 were all that had to leave. Those shares were not measured. |
| A large vat | A move sends one page of 32 KiB in 2 ms, which is 16 MiB a second at most. [Eight pages](../design/moving-many-vats.md#second-reading) gave 25 to 31, and doubled the pause. Each byte is logged at both ends on three replicas, so 100 MiB a second is 600 of synced writes, on a disk that took 278 MB a second in pieces of 256 KiB. |
| The commands | `vatline --version` alone takes 1.1 s, and connecting comes on top. They read no row for each vat now. `vats --by size` still does, and was not timed. |
| Cycles | Each kernel still [reads and drops two rows for each vat](../design/searching-many-vats.md#the-search-for-cycles). |

The cap on WebSockets came from the file handles in this run, so it does not show the cap that follows the heap.

## What was gained

These are single runs on six cores of a busy machine. The shares are of the kernel's loop, from a profiler.

| Change | Before | After |
|---|---|---|
| Short scans are answered from the rows that were read ahead, since vats leave in the order of their names | Looking for a vat's table rows was 11% | 2.5% |
| Moves stay in memory with their times, and a deleted export is matched with its own vat alone | Looking through a thousand waiting moves at each seal was about 19% | About 4% |
| A move that a kernel asked for starts in the turn that finds its vat | That turn was 3.4% | 1.6%, inside the other |
| Those three together | About 415 µs of the loop for a vat | 250 to 290 |
| [Fetched rows are kept](../design/cold-reads.md#waiting) for their turns, and a thread takes three reads where it took one | Asking RocksDB again was about 30%, and waking threads 8%. 12,800 cold calls a second at 1.5 GB, with the profiler. | 19,900, without it |

Two things went wrong.

- The moves were first kept in memory as *needed* rows, which come on top of a cache at 256 bytes each. A move's row can be larger, and eviction then never ended. The random runs, whose caches are tiny, hung on it.
- Giving a thread the square root of half the waiting reads left a turn with 100 rows only 25 of its 32 fetches. `DiskWaitsTest` caught that.

A vat's counters could say that it has no table rows, and save that scan altogether. It was not built, since a wrong count would then lose rows.

## Second reading

A model that wrote none of these changes read them and tried to break them. It found no fault, and changed no code.

| Attempt | Result |
|---|---|
| 69 fresh seeds of `sim --moves`: 30 plain, 12 with `--gathered`, 15 with `--abandon`, and 12 with that and `--spread` | No violation, through 2,515 faults |
| The kernel's `RandomRunsTest`, whole | It passes. Both its tests of moves fail if `ChangedRows` drops the deleted exports that it now matches by their states. |
| Two threads fetch rows of a real checkpoint while a third writes, and reads and short scans are compared with a map | 477,367 reads through 180 writes were right. One was wrong by the seventh write, once `FetchedRows` kept a fetch that overlapped a write. |
| Three real nodes in three regions, spread and running ahead. A kernel with 15,000 of 90,000 accounts retires under 1,000 deposits a second, while three leaders are killed. | 62,399 deposits and every total were right |
| The same in one region of a cluster that 0.5.0 made, with one or two nodes of this release. The source's usual leader was 0.5.0 in two runs, and this release in one. | 137,916 deposits and every total were right, through eight kills |
| `bench sizes --only cold --scale 0.3`, with heaps of 400 MiB | No answer was wrong |

In the last three, this release's nodes were altered to take the disk for slow always. How many turns then waited was not counted, and the cold reads had no kill. The simulator's checkpoints are not RocksDB's, so its runs reach neither `FetchedRows` nor `ReadAhead`.

One test was changed. `SizesIT` runs the same cases on its shared cluster as before, and the new case on a cluster of its own, so it is as strict.
