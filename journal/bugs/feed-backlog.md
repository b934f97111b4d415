# A feed with a backlog could never be read

**How it showed.** After its consumer's outage, every read of 500 entries passed the turn's memory or a value's million items. Nothing could be acknowledged, since no position had been seen.

**Cause.** A read always took 500 rows or 4 MiB.

**Fix.** A read ends before the entry that would take it past 128 KiB, and always has one. An entry that is alone is smaller than its row, and is [read on its own budget](saved-but-unreadable.md).

**Cost.** Entries of more than about 260 bytes come in more reads.

**Tests.** `FeedsTest.aBacklogOfLargeEntriesCanBeRead`.

Found by: an independent review of cedfcb98, by models.
