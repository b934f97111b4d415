# A listed failure stays behind when its vat moves, and is lost with that kernel

Found by: an independent check of the record of failures, on real nodes. It is still open.

**How it showed.** Three ignored calls to a service failed. Their callers and the service then left that region, which was lost and abandoned. `failures` had none of the three.
The calls had run and been refused, so what is lost is the operator's notice. It could not have been retried.

**Cause.** A move finds a failure through the message that is kept for its retry. One with no message belongs to the kernel where nobody was left to hear it, and one row counts all that are alike, whoever called.
That covers a service's failures, returned failures and refused sends.

**Why it is open.** Neither of these was built:

| Way | Obstacle |
|---|---|
| Give the row to the caller | An ignored call has no reply, the operator's watch names only a kernel, and `Unseen` and `Verdict` name no vat. The frames would have to change. |
| Give it to the vat where it arose | The row may be in another kernel, and has that vat only as text in its origin. A move would need a new index, or an empty saved message, which quotas and `vats` would count. |

**Test.** `MovedFailuresTest.oneWithNoCallOutlivesThatKernelToo` is expected to fail. Its neighbours show that the move alone loses nothing, and that a failure which keeps its call survives.
