# A killed compaction could keep a disk full

**How it showed.** It was suspected from the code. The script on real nodes never left a disk quite full.

Found by: an independent test of storage.

**Cause.** RocksDB deletes unfinished tables only once it has opened, and opening needs room for a new list of tables.

**Fix.** Opening first makes the present list durable, in place, and deletes the tables that are not on it.

**Test.** `RocksCheckpointTest.theTablesOfAKilledCompactionGoBeforeAnyNewFileIsNeeded`.
