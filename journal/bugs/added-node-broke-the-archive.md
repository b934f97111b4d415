# An added node made a gap in the archive

**Found by** an independent test of 0.6.0, on real processes, in 3 of 3 runs.

**How it showed.** A node was added, and a vat in its kernel at once saved 96 MiB. The archiver found that kernel's first commits gone, gave up its chain, and copied the whole cluster again.

**The cause.** The archiver reads a new kernel from its birth, and looked at the map only every ten seconds. Until then no replica kept its log for it.

| Option | Verdict |
|---|---|
| Copy only that kernel again | A cut names one full copy, so 0.6.0 could not read such an archive. |
| Have every new replica keep its log for a while | Clusters with no archive would pay for it. |
| Have the node ask for the hold at its tick | Tried. The simulator's small logs were trimmed within that second. |
| **Ask before the first trim, whether the node knows of an archive** | Chosen. The hold has the usual limits, and ends when the archiver comes. It also covers a replica that restarts. |

A new node knows of the archive only once it is told. So the archiver now looks at the map every two seconds, and tells new nodes at once.

**Later.** A kernel still outran it if all of its replicas were on nodes that had not been told, as in a new region. A node now assumes an archive for five minutes after it is added.
So a cluster with no archive keeps up to 128 MiB more for each replica on such a node, for ten minutes at most, unless its disk is nearly full. Putting the archive in the map would have cost nothing, but needs a new form of the map.

**Tests.** `ArchiverChangesTest.aNewKernelThatIsBusyBeforeTheArchiverLooksLeavesNoGap` and `aBusyKernelOnNodesThatTheArchiverHasNotMetLeavesNoGap`.
