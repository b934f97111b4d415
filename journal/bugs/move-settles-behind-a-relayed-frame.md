# A move does not settle behind another vat's call that was relayed to a silent kernel

**How it showed.** One vat's call was relayed to a kernel that was cut off. Another vat then left the caller's kernel. It ran at its new home, but its move did not settle until the heal. Until then it keeps the references that it lets go, and cannot move again.

Found by: a model that read the code.

**Cause.** A move settles when all that its source had sent by the cut has passed. Frames do not say which vat sent them.

**Fix.** It waits only for the frames that [its vat's entries name](../design/busy-neighbours.md#moves).

**Test.** `StuckFramesTest.aMoveSettles*`.
