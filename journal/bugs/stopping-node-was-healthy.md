# `status` said healthy while a node was stopping

Found by: an independent test of the operator's tools, on real nodes.

**How it showed.** A node had been told to stop, and waited for a slow post. `status` exited with 0, so the operator stopped a second node, and every kernel stopped.

**Cause.** A stop used to take a moment, so no report mentioned it. It now lasts as long as the node's posts.

**Fix.** Each of its replicas reports that as its problem, which the last release's `status` and the readiness check also show.

**Test.** `StoppingNodeTest`.
