# A failure went unlisted if its caller was ended while it waited

**How it showed.** A vat made a call, only waited for its result, and was ended. The call failed, and neither the vat nor the operator heard.

**Cause.** Such a result has no place, so nothing could be told that nobody would look. Its answer was dropped, like that to a held result, whose place lists the failure.

**Fix.** The watcher of such a result is marked as sole, and so is a failure that answers it. A kernel that drops one for an ended vat lists it. A row for each abandoned wait would
have had to follow moves, merges and lost kernels.

**Cost.** A bit in a watcher, in a byte that it already had. The failure cannot be retried. It is listed also if the vat had given up waiting before it was ended.

**Test.** `IgnoredResultsTest`, and `FormatsTest` for the older watcher.

Found by: a model that reviewed cedfcb98's code and the faults that its documents admitted.
