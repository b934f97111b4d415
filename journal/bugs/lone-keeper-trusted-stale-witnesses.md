# A lone keeper was cleared by nodes that had been down

**How it showed.** With one replica, the map's node started on an old folder beside a node that had been down during its last commits. Its kernels served old balances, since the node that remembered started later.

Found by: an independent test on real nodes.

**Cause.** It waited for half of the other nodes. That meets a witness only if most were told, and its kernels commit however few are up.

**Fix.** It waits for every other member, or an override. A witness also keeps the further of two echoes.

Stopping those kernels while most nodes are down was the other way, but a partition would then stop a kernel that had not even restarted.
The cost is that they wait after a restart of their node while any other is down. That is just the history in which the absent node may be the only witness.

**Tests.** `ForgottenPastTest.theOnlyKeeperIsNotClearedByNodesThatWereDownWhileItCommitted` and `anOldMapIsNotClearedWithoutTheNodeThatWasUpUntilAnOperatorOverridesIt`.
