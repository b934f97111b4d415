# A lane renewed its way past its own lost calls

**How it showed.** A service's calls to its own queue went through its former kernel, as they do after a move by release 0.4.0. That kernel was abandoned with two calls of one reference. The third was then made without them.

Found by: a model that read the code. The test puts the old entry in place itself.

**Cause.** All of a service's objects share one reference to its queue. Each renews it before use, or one loss would stop the service for good. A renewal gives up the lost calls of every lane.
The [first fix](a-service-skipped-calls-after-a-loss.md) kept such calls in their kernel, but only after a move by this release.

**Fix.** A lane asks its kernel whether the queue is at hand: the call needs no other kernel, and follows nothing that is under way. If not, it asks the queue for a receipt in the same turn, and sends its next call through that promise.
No renewal can come between a call and its receipt, so a lost call breaks the receipt. That reference then fails with `Stranded`, and all others go on. This waits for cluster version 5.

| Other option | Why not |
|---|---|
| Number each reference's calls | The queue would keep a row for each, and is not told when one is let go. |
| Break every older reference after a loss | Callers that lost nothing would be refused. |

**Cost.** Each call reads one more absent row, and its queue's entry.

**Test.** `StrayLanesTest`.
