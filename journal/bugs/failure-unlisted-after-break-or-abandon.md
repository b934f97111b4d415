# A failure was listed nowhere after `break` or `abandon`

Found by: an independent tester (a model), on real nodes.

| How it showed | Cause | Fix |
|---|---|---|
| A survivor's call or step failed, and its caller had been in an abandoned kernel. `failures` had nothing. | The answer was dropped with all other frames for that kernel. | A dropped answer to a call's maker is listed if it is a failure. One that had already been sent is marked as perhaps seen. |
| An operator broke a step's result, and the step then failed. | That was a late resolution of a settled promise, which is dropped. | The first use of a resolver whose promise is broken lists its failure. If it gives another promise, the operator watches that. |

**Cost.** After a loss, `failures` has a row for each kind of failure that lost callers were owed, `Stranded` among them. These rows have no call to retry. A program's own rejection of a broken promise is listed too.

**Test.** `UnheardFailuresTest`.
