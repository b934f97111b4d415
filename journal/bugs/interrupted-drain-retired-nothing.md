# An interrupted `nodes drain` never retired its surplus kernels

Found by: an independent test of the operator's tools.

**How it showed.** The command was killed just after its first change. Repeated once the node had gone, it reported success, and three nodes kept four open kernels.

**Cause.** It drains, and then retires. For a node that had been removed, it found no surplus.

**Fix.** A removed node's region has its surplus counted too, so repeating the command finishes it. A single amendment would have had to wait for cluster version 5.

**Test.** `DrainsAfterALossTest.aDrainThatWasInterrupted*`.
