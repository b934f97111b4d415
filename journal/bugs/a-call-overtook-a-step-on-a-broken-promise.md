# A call overtook a parked step on a promise that had broken for one holder

**How it showed.** A run of `sim --abandon` broke "resolution first". A repair had failed `p` for Ann alone, and her step on it was parked. For others `p` then resolved to Bob, in her vat, and a call through `p` reached him before her step had run.

**Cause.** A call waited only for steps on promises that [lead to its object](stalled-call-never-woken.md), because the stall to wake was found from the promise's outcome. Ann's outcome was a failure.

**The first guess** was that the oracle should excuse this, since the vat's table had an outcome. But a program learns an outcome in its step. Without the parking that step comes first, and it may be what tells Bob to refuse such calls.

| Option | Verdict |
|---|---|
| Wake all the vat's stalls after the last step on any failed promise | Quadratic in the likeliest case, where one bug in handling `Abandoned` parks many objects. |
| Note the waiting object in a new kind of row | A move saves its place among the kinds by their index, so moves that a release saved would need converting. |
| Note it beside the promise's count of steps | Chosen. |

The first fix missed a call whose [long path had been pruned](paths-of-promises-that-nobody-holds.md), and no longer named `p`. Such a call now follows every stalled step on a promise that a loss has broken. If several objects come to wait so, all the vat's stalls are woken.

**Cost.** One row while such a call waits. After a loss, a call through more than 32 promises can wait for a parked step that it need not follow.

**Test.** `ParkedOnABrokenPromiseTest`.
