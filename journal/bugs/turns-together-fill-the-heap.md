# Turns on several threads could together fill the heap

Found by: a model that read the code.

**How it showed.** Twelve threads each ran a turn that kept 24 MB, within its limit, and a JVM of 256 MiB ran out.

**Cause.** Each turn may allocate an eighth of the heap, however many run at once.

**Options.** Dividing the limit among the threads would fail turns that work today. Waiting inside a turn keeps its memory, and counts against its time.

**Fix.** A node adds up what its running turns have allocated. If that passes a quarter of the heap, and would leave under half of it free, the turn that asks for more gives way. It is undone and runs again, one such turn at a time. So does a turn that finds the heap full while others hold some.

**Cost.** Such a turn runs twice, its first log lines are marked as undone, and its thread waits in the queue. On the class path, static fields are reset as after any aborted turn. With 512 MiB for each thread, the sum never gets that far.

**Test.** `CrowdTest`.

## RocksDB's memory

It levels off. With rows of 16 MiB, the largest, a process that only wrote checkpoints grew by at most 610 MB with three replicas, 680 MB with nine, and 710 MB with three that each held over a gigabyte. Those are single runs, by the peak of its resident memory.
All replicas share a few compaction threads, each of which holds a row or two of every run that it merges. Large rows were later [stored in pieces](../design/rocksdb-memory.md).
