# One step took several pages of the gate, and hundreds of its frames

Found by: the random runs (`sim --abandon --spread`).

**How it showed.** One step read 3,914 rows, where [2,500 are allowed](../design/bounded-steps.md).

**Cause.** A page of 256 parked frames counted as one of a step's 4,096 pieces of work. So did the release of a frame, which reads about five rows.

**Fix.** A page ends its step, and a step releases 256 frames at most.

**Test.** `BacklogsTest.relayedCallsAreStrandedInStepsThatAreAsLongAsANodes`.
