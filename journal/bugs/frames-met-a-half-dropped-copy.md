# A move's frames met the copy that their target was dropping

**How it showed.** A late packet had kept most of a handover at the target's gate. The source was abandoned just as those frames began to pass. The target then threw at the next copied rows,
or kept 31 of 100 waiting calls for a vat that it did not have.

Found by: a model that read the code.

**Cause.** The gate releases parked frames over many batches, and the target began to drop the copy in the first.

**Fix.** It drops the copy only once no parked frame follows one of the source's that has passed. A move's frames each follow the one before, so any that are left wait for a lost frame, and will be stranded.
If the cut is among those that pass, the vat survives. Dropping the frames instead would have lost it, and needed a rule for each kind of frame.

**Cost.** While it drops such a copy, each page first reads which of the source's positions are awaited.

**Test.** `UnsettledMovesTest.whatIsLeavingTheGateWhenItsSourceIsAbandoned*`. No random run has met it.
