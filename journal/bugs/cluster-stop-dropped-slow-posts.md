# `cluster stop` dropped slow posts

Found by: a model that read the code.

**How it showed.** A node that is stopped waits for its posts, but `cluster stop` and `cluster restart` killed it after ten seconds.

**Cause.** That limit dates from when a node waited five seconds at most.

**Fix.** If the node has logged that it waits for posts, the command says so and waits too. A node that is stuck otherwise is still killed.

**Test.** `ServiceAttemptsIT.clusterStopWaits*`.
