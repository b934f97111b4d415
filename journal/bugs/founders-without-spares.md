# Founders that could not write spares founded a new, empty cluster

**How it showed.** With a read-only configuration folder and no `VATLINE_SPARES`, nodes only logged a warning. If they later all started before their volumes were mounted, they [founded a second cluster](empty-folders-founded-a-new-cluster.md).

Found by: a model that tried to break earlier fixes.

**Cause.** Finding no spares was taken for a first start, even where none could have been written.

**Fix.** A node that has no record of its cluster's beginning first writes a trial file to its spares. If that fails, its replica of the map founds nothing, and so no kernel is founded. It still refills from the others.
The map's only replica has nobody to refill from, and nobody to let `status` in, so its node exits and says why.

**Cost.** A new cluster needs spares that can be written. Running clusters and restores do not. A cluster that ran without spares is still founded again if they become writable just when all its folders are empty.

**Tests.** `ForgottenPastTest.norIsOneThatCannotWriteSpares` (since renamed or removed) and the three after it, and `SparesTest` (since renamed or removed).

**Later.** [`vatline init`](../design/founding.md) replaced the spares and these tests.
