# Bounding RocksDB's memory

**Problem.** A node's databases share one cache of 64 MiB, yet a process that wrote rows of 16 MiB [grew by 700 MB](../bugs/turns-together-fill-the-heap.md#rocksdbs-memory) outside its heap.

**Cause.** A compaction or a scan holds one block of every table that it reads, whether or not the cache has room. A block is at least one row. So three compactions of a dozen tables each held dozens of rows of 16 MiB.

| Option | Why not, or why |
|---|---|
| A write-buffer budget for the node | It is the usual advice, and would bound nothing here. Checkpoints are [ingested as tables](checkpoints.md#ingested-tables), so the write buffers are always empty. |
| A strict limit on the cache | A read that finds it full fails, and a kernel cannot go on without its row. Compactions read past the cache anyway. |
| One compaction at a time, and writes that wait while there are many tables | Still over 200 MB, and it adds stalls. |
| RocksDB's blob files | An ingested table keeps its values until its first compaction, which is the one that takes the memory. |
| **Store a large row in pieces** | Chosen. No value in RocksDB is over 132 KiB. |

Only the last was built. The others were judged on paper.

**The bound** is now the cache, plus one block of about that size for each table that is being read, by at most three compactions and by the open scans. The number of tables has no cap, since a cap would have to stall writes.
With nothing but writes, a folder never had more than 53 files. A large row that an earlier release stored stays whole until it is next written.

## Figures

One process wrote checkpoints as fast as it could, on a thread for each replica, with incompressible values. Growth is the peak of its resident memory beyond a heap that was touched beforehand.
The machine was busy, so times are processor times. Each row is one run of each version, but for the small rows, which had three.

| Rows | Growth, MiB | Processor time to write, s | A read, ms | A scan of one row, ms |
|---|---|---|---|---|
| 16 MiB, three replicas of 640 MiB, random keys | 624 → 30 | 25.5 → 10.1 | 8.3 → 10.7 | 33.5 → 9.0 |
| 16 MiB, nine replicas of 320 MiB, random keys | 825 → 44 | 16.5 → 7.4 | 8.7 → 8.4 | 12.4 → 5.8 |
| 16 MiB, one replica of 640 MiB, a queue | 49 → 11 | 3.7 → 2.5 | 10.6 → 5.9 | 7.5 → 4.6 |
| 64 KiB, the same | 70 → 71 | 2.5 → 2.1 | 0.043 → 0.044 | 0.039 → 0.034 |
| 100 bytes, two million | 14 to 19 → 16 to 20 | 2.9 to 3.4 → 2.9 to 4.2 | 0.011 to 0.015 → 0.008 to 0.013 | 0.016 to 0.020 → 0.016 to 0.023 |

With a heap of 512 MiB, `bench log --replicas 1 --rate 15 --row-bytes 1048576 --keys 10240 --seconds 116` kept its pace of 60 MiB a second, held 10 GiB, and restarted in 0.7 s.
An idle node is not affected, since it has not loaded RocksDB. Three had 141 to 146 MiB resident.

## What needed care

- **A row's pieces cannot follow its key**, since any suffix could be another row's. They are [after all other rows](file-formats.md#checkpoint-format-4), and are read in one snapshot with the first.
- **An ingestion need not be atomic for a snapshot.** RocksDB gives no sequence number to a table that overlaps nothing, unless a snapshot exists, and every later snapshot then sees that table. So the writer holds a snapshot of its own.
- **A write must delete the pieces of the row that it replaces.** A lookup for each key would slow every spill. The sizes of the rows in pieces are in key order, so a write walks through them beside its own keys.

**Test.** `RowPiecesTest`. The simulator does not run RocksDB. The audit's `large` setting does.
