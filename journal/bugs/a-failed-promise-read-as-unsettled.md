# A step found a `Promise.failed` unsettled

Found by: an independent test of ordinary programs, on real nodes.

**How it showed.** `after(sent).settle(cents, sent)` ran while `sent`, which came from `Promise.failed`, read as unsettled. A refund was skipped. So it was with every other kind of wait, and with such a promise in a field, a row, a call or a result.

**Cause.** No step waits for such a promise, since it reads as settled. But writing it makes a new promise and rejects that, and its maker heard of the rejection only by mail, after the step.

**Fix.** The kernel settles a promise that a turn rejects as it makes it, before it applies the turn's sends and saves (`BornFailed`). So it is saved and travels as settled. No format changes. To await its name would have mended only the waits, and not calls, results or `later()`.

**Cost.** Its text now counts toward the size of a message, as any settled promise's does.

**Test.** `FailedPromisesTest`.
