# A survey filled the heap of `abandon`

Found by: a review of the manual against the number of waiting promises that is promised.

**How it showed.** The command needed 1.5 GiB for 500,000 waiting promises.

**Cause.** It held the rows of up to eight kernels, and a dozen boxed entries for each promise. Some of those were a recount's sums, which a survey never reads.

**Fix.** Those sums are not kept. The rows, and what is kept for each promise, object and reference, are in pages that overflow to a mapped temporary file, as in the search for cycles.
If the disk has no room they go to the heap, since this command should not be refused. Only the names that need a repair are sorted, so repairs come in the same order as before.
The heap still holds the repairs, the frames in flight, and the calls and entries that are kept after a failure. See [the measurements](../design/abandoning.md#measured).

**Test.** `LimitsOfAbandoningTest.aSurveyNeeds*`.
