# A call overtook earlier ones on a promise that `abandon` had broken

**How it showed.** In one of the first 300 runs of `sim --abandon`, a vat's call on a promise ran before one that it had sent earlier.

**Cause.** A repair fails a promise for a holder whose answer cannot reach it, while the promise lives on with that holder's calls in its queue. An entry normally stays until its calls have arrived,
but a failed one went at once, since its calls were taken to be rejected. The vat was later given the promise again with its value, and sent straight to that.

**Fix.** Such a repair **pins** the entry. If it is shared and has calls, it stays, broken, though its holder lets go. A survey unpins it once none of those calls is left.
Watching the promise anew would break fewer promises, but does not help when calls wait beyond a lost place.

**Cost.** An entry whose calls still wait at the last survey stays until `abandon` is run again. An entry's row may end with one more flag, and rows without it read as before.

**Test.** `BrokenForOneHolderTest`. A random run now surveys once more before it counts the tables, and fails if that finds anything that somebody waits for.

Found by: the seeded runs in the simulator.
