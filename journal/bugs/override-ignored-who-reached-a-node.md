# An override went ahead though the missing node could be reached

**How it showed.** An operator who reached both sides of a cut overrode each in turn. Both confirmed calls, and one side's were lost.

Found by: a review of the project's known faults.

**Cause.** Only the node that took the command looked for the missing ones.

**Fix.** The command dials each silent holder itself, and the node has up to six others in each region try. If any gets an answer, the override is refused. A node that [nothing reaches](../design/losses-with-no-fix.md#an-override-of-a-node-that-nothing-reaches) still looks dead.
Where a machine is silent, and does not refuse connections, each group's override takes about nine seconds longer.

**Tests.** `LostCommitsTest.anOperatorWhoReachesBothSides*` and `anOverrideIsRefusedIfAnyOther*`.
