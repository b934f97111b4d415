# A quota went by a sample of rows, and left keys out

Found by: the random runs, and a reading of the journal.

**How it showed.** A vat saved 16 MB under a quota of 1 MiB, or was stopped early. A new quota was passed on nodes that had yet to hear of it.

**Cause.** One row in 16 stood for all. `quota` returned once the map had the change.

**Fix.** From version 5 on, a vat with a quota is weighed, 128 rows at a time between its turns, and is then counted exactly, with its keys. `quota` waits for every node.

**Cost.** Such a vat reads each row before it writes it.

**Test.** `UnboundedStorageTest.aLargeRow*`, `FullVatTest.keysCount*` and `aVatThatHadManyRows*`. The random runs start their tenants as soon as the command would return.
