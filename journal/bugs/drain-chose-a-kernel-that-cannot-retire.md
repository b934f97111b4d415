# After `abandon`, a drain waited for a kernel that could not be retired

**How it showed.** A vat had moved out of a kernel that was later abandoned. `nodes drain` chose its present kernel as the one too many. The node left, but the retirement never ended, so the command timed out and `status` stayed unhealthy.

Found by: a model that read the code.

**Cause.** A vat whose first kernel is lost cannot move, and the choice looked only at the map.

**Fix.** Once a kernel has been abandoned, the command asks each kernel that it would choose for such a vat, and passes over one that has any or is silent (`SurplusKernels`).

**Cost.** One question for each. A region keeps a kernel too many if all have such vats.

**Not a bug.** A healthy node's drain waits while another member of its kernels is silent. Letting it go would leave two copies in place of three. `status` names both nodes, and the drain ends when the silent one is back, or is drained too.

**Tests.** `DrainsAfterALossTest`, and `SpreadRetirementTest.aHealthyNodeIsRemovedOnceASilentFellowIsBackOrReplaced`.
