# An `init` that timed out left no note

**How it showed.** `init --wait 1` founded a cluster and gave up waiting. The same machine later founded it again on empty folders.

Found by: an independent test on real nodes.

**Cause.** [The note](init-founded-a-cluster-twice.md) was saved only once the cluster served.

**Fix.** It is saved as soon as the nodes agree to found, since they then go on without the command. A founding that a restart cuts short before its first election now needs `--again`.

**Tests.** `OperationsIT`.

**Since 0.6.0** there is no note. [A node's key and the cluster's id](../design/founding.md#the-first-token-and-the-clusters-id) replace it.
