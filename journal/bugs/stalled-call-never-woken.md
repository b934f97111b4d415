# An object took no call again, though nothing was parked

**How it showed.** A call through `p` waited behind Bob's parked step. Ann, in the same vat, held `p` unresolved, and her step that had timed out on it was parked too. After both were retried, Bob never ran.

**Cause.** His call waited for her step. When that had run, the stall to wake was found from `p`'s outcome, and `p` had none yet.

**Fix.** A stalled call first settles the promises that it came through, and waits only for steps on those that lead to its object.

**Cost.** None.

**Test.** `StalledCallTest`.

Found by: an independent review of cedfcb98, by models.
