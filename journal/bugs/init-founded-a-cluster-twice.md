# `init` founded a second cluster on unmounted volumes

**How it showed.** `init` was repeated while no founder's volume was mounted. The new cluster's calls were lost when the volumes returned.

Found by: a review of the project's known faults.

**Cause.** Such nodes look new, and the command remembered nothing.

**Fix.** It notes the first token's digest in its state folder when it founds a cluster, or finds one running. With that note it asks for no founding, unless given `--again`.
A note beside the token's file would travel with it, but a token may come from the environment or a read-only mount. [Without the note](../design/losses-with-no-fix.md#founding-on-nodes-that-have-lost-everything), nothing can tell.

**Tests.** `OperationsIT`.

**Since 0.6.0** there is no note. [A node's key and the cluster's id](../design/founding.md#the-first-token-and-the-clusters-id) replace it.
