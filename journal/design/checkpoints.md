# The store under the log

The overlay was later packed, and most rows [stopped passing through RocksDB](resident-rows.md).

## One overlay, rolled back

A leader must read its uncommitted writes. The plain design has a map for those above a map for committed ones, so each
write is hashed twice. We keep one map, and a deposed leader throws it away and replays the log since the checkpoint,
which is the same code as a restart. Deposition is rare and the replay is bounded. The two-map design was not built.

A space is kept in order only once somebody scans it, so followers only hash. In a profile of `bench calls` with one
replica the whole log was about a sixth of the Java samples, most of it that hash table.

## Ingested tables

A checkpoint is sorted, built as table files and ingested, with its position under the empty key. RocksDB's write-ahead
log and memory tables are never used, so a database for each replica costs almost nothing beyond the shared cache, and
a snapshot can be received into a folder of its own. With one replica and a 512 MiB heap, 10 GiB of 64 KiB rows went in
at 307 MiB a second, and the replica restarted in 148 ms. Three million rows of 40 bytes left 36 MiB of heap in use.

Two guesses about RocksDB were wrong.

- **Reads of new rows took 119 µs.** The table writer drops its file from the page cache as it goes, and the Java
  binding cannot turn that off. Reading each table of small rows back once brought that to 21 µs.
- **`suggestCompactRange` did nothing.** After a queue of 2 GB was drained, 314 MB stayed on disk under 25 KB of
  deletions. We first blamed our trigger, and then the number of levels, and changed both to no effect. Listing the
  files before and after the call showed that none moved. A real compaction on its own thread leaves 27 MB, most of it
  RocksDB's library and the log.

A miss that reaches RocksDB costs 2.5 to 7 µs on a busy machine, so the checkpoint records which spaces it has any rows
in, and the others are never asked.

## Rebuilding a replica, then losing the leader

With 2 GiB of rows and 62 MiB a second of writes, failover just after a rebuild took 8.8 s. The rebuilt replica called
itself a follower while it was still a gigabyte behind, and the other follower had trimmed the log that it needed, so
the new leader had to send a second snapshot before it could commit. Having followers keep what the slowest needs
removed the second snapshot and left 8.5 s: the gigabyte still had to cross. The real fault was the status. A replica
now reports that it is catching up until it is near the leader, and failover from there took 1.3 s. Until then the
group has two whole replicas, and losing one of them costs the time to finish catching up.

## The log alone, in the first release

`./vatline bench log` measures one group with no kernel above it. Its replicas share one process and talk over TLS on
loopback, and CPU is that of all of them. These runs used a 512 MiB heap and the serial collector, on a 32-core virtual
machine with 0.2 ms syncs that was busy with other work. A commit is four rows of 100 bytes.

| Options | Commits a second | CPU µs a commit | Packets | Syncs | p50 ms | p99 ms |
|---|---|---|---|---|---|---|
| `--replicas 1` | 500 | 209 | 0 | 0.97 | 0.36 | 6.5 |
| `--replicas 3` | 500 | 562 | 2.10 | 2.02 | 0.60 | 5.2 |
| `--replicas 1 --rate 0 --in-flight 1` | 3,831 | 121 | 0 | 1.00 | 0.23 | 0.6 |
| `--replicas 3 --rate 0 --in-flight 1` | 2,388 | 374 | 2.02 | 2.00 | 0.39 | 0.8 |
| `--replicas 1 --rate 0` | 91,640 | 7 | 0 | 0.03 | 0.58 | 2.5 |
| `--replicas 3 --rate 0` | 39,681 | 31 | 0.11 | 0.10 | 1.26 | 7.3 |

Failover took 0.91 to 0.95 s in those runs. With large state:

| Options | Result |
|---|---|
| `--replicas 1 --rate 0 --in-flight 16 --row-bytes 65536 --keys 163840 --seconds 40` | 10 GiB of rows, written at 307 MiB a second in 709 MiB resident; restart in 148 ms |
| `--row-bytes 32768 --keys 65536 --seconds 24 --rebuild` | 2 GiB of rows and 62 MiB a second of writes. An erased follower was rebuilt in 38 s, while the p99 of commits rose from 61 to 106 ms. Failover then took 1.3 s. |

RocksDB's memory is outside the heap, and compacting very large rows takes much of it: a replica that wrote only rows of
64 MiB reached 1.4 GiB resident.

## The bounds

Changed rows stay in the overlay until it is full or 40 MiB of log has passed. Each checkpoint comes at a random 60 to 100% of those
limits, so that replicas do not all write at once. The overlay is saved in the background, and the log before it is deleted.
A row that is inserted and deleted between two checkpoints is never saved.

Saved rows of up to 4 KiB stay in memory, packed, on every replica. RocksDB stores these **resident** rows only in large batches, which
are read when a replica opens. When they outgrow their memory, the largest key spaces **spill**: their rows become RocksDB's own, as larger
rows always do. Reading such a row, or a missing one in its space, waits for RocksDB on the kernel's thread.

| For each replica | Bound | Past it |
|---|---|---|
| Overlay | A sixteenth of the heap shared among the node's replicas, from 1 to 64 MiB; twice that during a checkpoint | The kernel waits for the checkpoint; a follower stops acknowledging |
| Resident rows | Half as much again; up to three times that during a checkpoint. With 2 GiB and three replicas, that is about 150,000 waiting promises. | A spill |
| Log replayed at a restart | At most about 40 MiB or 81,920 entries; twice that if a checkpoint was under way | A checkpoint |
| Sent to a follower and not acknowledged | 4 MiB | The leader waits |
| Log kept for a follower that is down | 128 MiB or 262,144 entries on the leader, a quarter of that on followers | It gets a snapshot |
| Log kept for a follower that is catching up | 8 GiB or 1,048,576 entries | It gets another snapshot |
| RocksDB's cache, for the whole node | 64 MiB, indexes and filters included | Reads go to the file system |

RocksDB's memory is outside the heap. Compacting rows of 64 MiB can take over a gigabyte of it.

A snapshot is the leader's checkpoint, read and written 8 MiB at a time while commits go on. The follower needs room for
it beside its old checkpoint, and switches to it in one step. Deleted rows leave the disk within about a minute once
they are a quarter of the checkpoint, or half of the resident rows.

A change to a program's table first reads the old row if its object has ever saved a reference in a row. A `put` also does if the object has ever removed a row.

## The bounds after packed pages and rarer checkpoints

| For each replica | Bound | Past it |
|---|---|---|
| Overlay | Its share of a sixteenth of the heap, from 1 to 64 MiB. | The kernel waits for the checkpoint. |
| Resident rows | Twice the overlay's bound. A waiting promise takes about 180 bytes. | The largest tables go to RocksDB. |
| Log replayed at a restart | About ten times the resident rows, from 40 to 120 MiB | A checkpoint |
| Log kept for a follower | 128 MiB while it is down, 8 GiB while it catches up | It gets a snapshot. |

The first three can double during a checkpoint.

## Compaction by levels

Merging runs of like size wrote less, but one merge could need room for a whole kernel. So disks that were two thirds used [filled](../bugs/compaction-filled-disks.md).
Refusing a merge that cannot fit was not built, since a disk over half full could then never free its deleted rows. Compaction is now by levels, in tables of 4 MiB.

| 960 MiB in 120 writes that each span all keys | Most room beyond the rows, MiB | Written, GB | Processor time, s |
|---|---|---|---|
| Runs of like size | 436 | 3.0 | 14 |
| Levels of fixed sizes | 123 | 8.5 | 28 |
| **Levels sized from the last**, which keep fewer overwritten rows | 232 | 8.1 | 29 |

That is one run of each on a busy machine. The first two opened each other's folders and read every row.
