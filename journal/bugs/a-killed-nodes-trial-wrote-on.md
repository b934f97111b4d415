# A killed node's trial of its folder wrote on

**How it showed.** Once, on a crowded machine, a test cluster's `nodes` folder was not empty when it was deleted, though all nodes had been killed. That failed a whole run of CI.
At first no writer was found, and the error was only made a warning.

Found by: a run of CI. The cause was found by a model that listed every place where the product starts a process.

**Cause.** Each node starts a second process, which writes a trial checkpoint in the data folder. It outlives a node that is killed in its first second. It made its folder with all missing parents,
so it brought back a data folder that had just been deleted. Worse, all trials used one folder: if the node was started again at once, or twice by mistake, one trial deleted the other's files, and a healthy node
could exit with "cannot hold a checkpoint".

**Fix.** A trial has a folder that is named for its process, deletes only those whose process has ended, and never makes the data folder. A local cluster that kills or stops a node also waits for its trial.
The warning stays, since a temporary folder that cannot be deleted is no reason to fail.

**Cost.** `cluster kill` and `cluster stop` wait for about a second more if the node has only just started.

**Tests.** `CheckpointTrialTest` and `EarlyKillIT`. Each fails without the fix. The first failure could not be repeated at will, so that this was its writer is an inference: no other process writes there.
