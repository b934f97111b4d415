# An overtaken `end` took the answer of the `end` that cancelled a paused creation

**Showed.** An `end` was overtaken by a creation that waited in a pause, and stayed in the name's queue. A later `end` cancelled that vat.
The first then succeeded, and the second failed with `NoSuchVat`, in 2 of 2 runs on real nodes. No release has this.

**Cause.** The first `end` in the queue is told of a cancellation, and the vat's stamp had gone with its name.

**Fix.** The stamp stays until an `end` has been told, so the usual comparison refuses the first. Copying the stamp into `QueuedEnd` would do too, but adds a saved field and a second comparison.

**Test.** `NamesAndOrderTest.anOvertakenEndDoesNotTakeTheAnswerOfTheEndThatCancelsAPausedCreation`.

Found by: an independent test.
