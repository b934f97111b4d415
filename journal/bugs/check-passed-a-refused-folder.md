# `node --check` passed folders that the node refuses

**How it showed.** It passed another node's folder, a plain file, and a folder from before an edit of `[cluster]`.

Found by: an independent test of the operator's tools, by a model, on real nodes.

**Cause.** Only opening the folder compared its owner.

**Fix.** The check and a start both call `NodeProcess.checkData`, which compares the owner too, also while a node runs.

**Test.** `NodeCheckTest`.
