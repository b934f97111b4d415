# An effect outlived its cause when a kernel that ran ahead was abandoned

**How it showed.** A sent to B early, and B to C. A's leader was lost with that batch, and B was lost for good before it heard so. Once B was abandoned, C kept a call that no saved turn had made.

**Cause.** Nobody can say whether an abandoned kernel's last batches were final, and they may have been acted on, so they all counted as final. C knew only of B's batch, and not what that needed.

**Fix.** An early packet lists its **causes**: the last undecided batch of each kernel and term that it depends on, however indirectly. The receiver stores them in the row that undoes its batch.
Only a leader whose need is on a kernel that is gone asks for their fates, and it undoes the batch if one is dead. Such a batch was never final anywhere, so nothing that was confirmed is taken back.
Counting those needs as dead instead would undo answers that a follower had released.

**Cost.** A few bytes for each busy neighbour, in each early packet and each row for undoing. The effect on speed was not measured.

**Test.** `RunAheadTest.whatAnAbandonedKernelPassedOnIsUndoneIfItsCauseIsDead`.

Found by: a model that reviewed the changes since cedfcb98.
