# A listed failure stays behind when its vat moves, and is lost with that kernel

Found by: an independent check of the record of failures, on real nodes.

**How it showed.** Three ignored calls to a service failed. Their callers and the service then left that region, which was lost and abandoned. `failures` had none of the three.
The calls had run and been refused, so what is lost is the operator's notice. It could not have been retried.

**Cause.** A move finds a failure through the message that is kept for its retry. One with no message belongs to the kernel where nobody was left to hear it, and one row counts all that are alike, whoever called.
That covers a service's failures, returned failures and refused sends.

**Why 0.5.0 left it open.**

| Way | Obstacle |
|---|---|
| Give the row to the caller | An ignored call has no reply, the operator's watch names only a kernel, and `Unseen` and `Verdict` name no vat. The frames would have to change. |
| Give it to the vat where it arose | The row may be in another kernel, and has that vat only as text in its origin. A move would need a new index, or an empty saved message, which quotas and `vats` would count. |

**Fix.** From cluster version 6 such a failure belongs to the vat that took the call, or to the caller if the call reached none. That needed a little of both ways.

- The operator's watch has that vat as its ticket, and `Unseen` and `Observe` name it. A failure that comes after the vat has left follows it in a `Failed` frame, and is listed where it is if that way is lost.
- An index by vat and hash finds the row that counts alike failures. A cache would have made a row for each failure once more than 256 vats failed in turn.
- A stopped vat's rows are handed over with its waiting calls. Adding a space to a move's walk was rejected, since a move stores its place in that walk by position.

**Cost.** One row for each vat and kind of failure, where there was one for each kind, and one row of the index. Both stay until the failure is dismissed, even if the vat ends, since they are the operator's notice.

**What has no vat** stays with its kernel: a failure of a session, a host or an ended vat, a call from another kernel that reached no object, results of several vats that were let go on one unresolved promise, and all that was listed before the raise.

**Tests.** `MovedFailuresTest`. `aFailureWithNoCallOutlivesThatKernelToo` now passes.
