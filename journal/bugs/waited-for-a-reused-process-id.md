# A wait for a process that had ended could last for ever

**How it showed.** The audit had judged all of its settings, and then hung as it stopped a cluster. It was waiting for a node that had exited minutes before.

Found by: a run of the audit, on a busy machine.

**Cause.** The JDK's `Process.onExit()` waits for whatever has the process's id, also if that process has long ended. A thread of another node had been given the id.
A local cluster waited in the same way whenever it killed a node that was already dead, so a test or a benchmark could have hung too.

**Fix.** All such waits use `Process.waitFor()`, which goes by the child's own record.

**Cost.** None.

**Test.** `ArchitectureTest.nothingWaitsForAChildProcess*`, which forbids the call. A test cannot make the system use an id again.
