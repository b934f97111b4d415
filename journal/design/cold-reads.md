# Reads that miss the cache

**Problem.** A turn read its rows on the kernel's thread. With 4 GB of rows out of the system's cache, a kernel made 1,300 calls a second with 512 in
flight, on a disk that gave 6,000 reads a second to one thread and 55,000 to 32. About 70% of the thread was in RocksDB, and a neighbour's p99 was
34 to 88 ms. Even cached reads fell from 36,500 a second at 400 MB to 10,700 at 4 GB. These were single runs of 0.5.0 on seven busy cores.

## Tables, cache and open files

The second fall was in opening files. Every table had 4 MiB, 512 stayed open, and there were 1,076. With 4,096 open, reads went back to 22,800.

| Change | Why so |
|---|---|
| Each deeper level's tables are four times as large | The first levels keep 4 MiB, so a small kernel's compactions need [little room](checkpoints.md). At 1.5 GB a replica has 123 files. |
| Open files are a fortieth of the process's limit, and at least 512 | That is for each database. A node has about ten, and its sockets may take three quarters of the limit. |
| The cache is an eighth of the heap, and at least 64 MiB | The machine's memory would be wrong for several nodes on one machine. A node with 512 MiB is as before. |

## Waiting

| Option | Why not, or why |
|---|---|
| Suspend the turn at its read | It is the only way in which a turn runs once whatever it reads. But a turn owns its thread's meter and log, and the names that it makes must be consecutive, so no other turn can run inside it. It would need a thread for each waiting vat, in a kernel that has none. |
| Undo the turn, fetch the row, and run it again | Right, and nearly free to build, since a turn that lacks heap already waits in its stall. Alone it gives one read for each vat, and a turn with n rows runs n times. |
| Let the real turn go on with absent rows | One run fewer. But a turn that was given false rows must then be told from one that was not, everywhere. |
| **Undo the turn, and scout it and the calls behind it** | Chosen. A real turn sees only true rows. A scout is marked from its start, so the runtime drops its log, gives it 25 ms, and refuses code that has caches. |
| Declared keys, or `getAll` | Programs that exist would gain nothing. |

Only the chosen one was built.

**A fetch returns nothing to the kernel.** The turn then reads as always. A fetched value there would be a second copy, which each write, checkpoint and rollback would have to correct.
As it is, every answer of `RowFetcher` is a hint, so the random runs can give random ones.

At first a fetch only brought blocks into RocksDB's cache. Asking for them again, once to know that they were there and once to read them, was three tenths of the loop. So the checkpoint keeps up to 4 MiB of
`FetchedRows`. They lie beneath every layer, where only the checkpoint's own write changes a row. That write drops them all, and a fetch that overlaps it keeps nothing.

**Only while the disk is slow.** RocksDB can say whether a block is in its own cache, but not whether it is in the system's. A read from there takes about
8 µs, which is less than handing it to a thread. So `ReadTimes` adds up the waits of the last 256 reads, and turns wait only while their mean is over 15 µs.
Otherwise a turn costs one more test of a field.

**No new row.** A waiting vat has the alarm that a paused one has, and its message is in its stall. So it works at cluster version 5, and a new leader or a move needs no rule.

**Bounds.** A message waits three times at most, so it runs seven times at most. A vat scouts 2 to 128 calls: twice as many after a scouting that found rows, and half as many
after one that did not, as when each call's key depends on the call before. No scout starts after 2 ms.

## Figures

These are three alternate runs of 0.5.0 and f793b6f9, so they include that release's other changes. Sixteen vats had 1.5 GB of rows in one kernel, and got 512 calls at once, each for one row
at random. Three nodes and the load had eleven cores, and shared their disk with two other benchmarks. *Cold* means that the files were dropped from the system's cache ten times a second.
`bench sizes --only cold` has the same load.

| | 0.5.0 | f793b6f9 | Aim |
|---|---|---|---|
| Cold calls a second | 3,462, 3,973, 3,904 | 13,449, 10,492, 13,869 | Ten times 0.5.0's |
| A neighbour's p99 meanwhile, ms | 16, 14, 13 | 21, 20, 44 | 30 |
| Cached calls a second | 20,798, 25,940, 24,516 | 30,943, 20,498, 31,472 | |
| A neighbour's p99 meanwhile, ms | 19, 17, 19 | 31, 32, 34 | |

The gain is 3.4 times, and the aim is missed. This disk gave one thread 8,500 reads a second, so 0.5.0 was nearly three times as fast as in the first study, and ten times that is more than the cached rate. Cold calls are
now at about half the cached rate, and a sixth of what the disk gives 32 threads. The likely cause is the loop, which runs each call twice and asks RocksDB three times for its row. That was not profiled.
[Later figures](../measurements/ten-million-vats.md#the-seven-aims) are at 4 GB, with fetched rows kept.

## Checks

A fifth of the simulator's seeds, and 500 seeds of bare kernels with crashes, moves, parked turns and scarce memory, get random answers from the fetcher.
The oracle's programs complain when a row is not what they put there.

## What still blocks a kernel

- A turn's fourth and later rows, if each is found through the one before.
- The kernel's own rows: a vat's row, its object's export and fields, and a name at its shard. The first two are read as a packet is taken, where nothing can wait without holding up a link.
- On a machine that is short of processor time, reads seem slow when they are only interrupted, so turns wait and run again for no gain.
- Hosts' and services' turns, which keep state in memory, and trusted programs' turns.
- Steps are not scouted ahead, so a vat with many ready steps makes one read at a time.

## Second reading

This was an independent reading, by a model. It found no way for a scout's acts, logs, history or counts to be kept. A scout does use up names, as any undone turn does.
A waiting message takes the way of one that lacks heap, so its order needs no rule of its own. No existing test had been changed. Three things were wrong.

| Finding | Now |
|---|---|
| A scout could put a row that only seemed absent into a library's cache, where a real turn then found it. And a scout that passed its 25 ms inside a library had the program's classes loaded again. | No code with caches is scouted. So a program with libraries, as any in Kotlin is, waits for one row at a time. |
| A trusted turn was undone for its rows like any other. So what it did to a file or a socket could happen four times with no fault. | It reads as in 0.5.0. |
| `ReadTimes` forgot a wait only through later reads. A rare read is long on any disk, so a checkpoint that was hardly read would come to seem slow, and stay so. | It also forgets 10 ms of waits in each second between reads. |

**A starved machine.** Three spread nodes made 15,000 calls a second between vats, on four cores of a machine with four times as many runnable threads as cores. Each node read its checkpoints two to four times in ten seconds,
and nearly all of those reads were long. No turn waited, since the rows were in memory. At the end each node made 2,000 reads, of which 12% were long. The disk then did seem slow, and one turn waited on each node.
So interruptions are still taken for a disk, but that costs a second run only where a row is missing from RocksDB's cache.

**The neighbour beside cached reads** was not slower when the load ran alone. With 500 MB, in three alternate runs, its p99 was 19, 21 and 18 ms in 0.5.0, and 20, 19 and 20 ms now. The calls a second were
30,775, 23,799 and 37,576, against 34,662, 36,093 and 35,438. The figures above were taken beside a retirement that did 26 times as much work as in 0.5.0. They were not taken again at 1.5 GB.

The lines that an undone turn logs count toward its vat's limit for that second.
