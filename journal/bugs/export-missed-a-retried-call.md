# An export left out a call that an operator had retried

**How it showed.** A failed call was retried while its object was parked. It had yet to run, but was in neither `calls` nor `steps`.

Found by: an independent tester (a model), on real nodes.

**Cause.** A failed call is kept as a saved message, and stays one when it is retried. The export skipped all of those.

**Fix.** It lists one that is among its vat's notices, or that waits at a paced or parked object. Having no listed failure would not be enough: nor has a call whose caller has yet to look at its result.

**Cost.** None.

**Test.** `ExportTest.aFailedCallIsListedOnce*`.
