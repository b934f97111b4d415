# A slowed object took no call again after one of its steps had been parked

Found by: an independent tester (a model), on real nodes.

**How it showed.** A loop of steps flooded a promise, and one step was parked and retried. The loop went on, but no call to the object ever ran, not even the one that would have resolved the promise.

**Cause.** A stall waited for its object's pacing to end. The loop's steps ran all the same, and kept the object in debt.

**Fix.** Whenever its debt allows a turn, a slowed object takes it from its stall, which is older than all else that waits for it.

**Cost.** None.

**Test.** `PacedStallTest`.
